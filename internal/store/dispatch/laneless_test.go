package dispatch_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/internal/lab/testutil/knownbug"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/store/ledger"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

func TestARecoveryNamesAKeyThatOnlyAKeystoreHas(t *testing.T) {
	for name, c := range map[string]struct {
		starts []order.Slot
		stored common.Address
		named  bool
	}{
		"no witness knows the lanes":        {stored: common.Address{0xee}, named: true},
		"a witness may have left before it": {stored: common.Address{0xee}, starts: []order.Slot{{Lane: lane}}, named: true},
		"it has a lane":                     {stored: lane.Signer},
	} {
		s := startedShard(t)
		s.wentBack(t, wire.Commit{TermID: 9, Index: 900, Starts: c.starts})
		s.report(node{s.signer, &wire.Configuration{Placement: wire.Placement{Shards: 1}, Unlisted: []common.Address{c.stored}}})
		view := s.answer(t, wire.Request{Recover: &wire.Recover{}}).Recovery
		if slices.ContainsFunc(view.Lanes, func(ln wire.LaneRecovery) bool { return ln.Lane != lane && ln.Unwatched != "" }) != c.named {
			t.Errorf("%s: the recovery is %+v", name, view)
		}
	}
}

// The lost history ran at version 4, so its commits name no lanes. It added a key that no file lists any more, and no keystore has.
func TestOpenBug114ARecoveryNamesAKeyThatNoWitnessWasToldOf(t *testing.T) {
	knownbug.Expect(t, 114)
	s := startedShard(t)
	s.wentBack(t, wire.Commit{TermID: 9, Index: 900})
	view := s.answer(t, wire.Request{Recover: &wire.Recover{}}).Recovery
	if !slices.ContainsFunc(view.Lanes, func(ln wire.LaneRecovery) bool { return ln.Lane != lane && ln.Unwatched != "" }) {
		t.Errorf("its orders would run again, since the recovery is %+v", view)
	}
}

func TestNoRecoveryEndsWithoutAFlagWhileNoKeystoreIsKnown(t *testing.T) {
	s := startedShard(t)
	s.wentBack(t, wire.Commit{TermID: 9, Index: 900})
	wantsSigner := func(step wire.Recover) bool {
		return strings.Contains(s.answer(t, wire.Request{Recover: &step}).Recovery.Refused, "start a signer")
	}
	if !wantsSigner(wire.Recover{Resume: true}) || wantsSigner(wire.Recover{Resume: true, AcceptUnwatched: true}) {
		t.Error("with no signer, only a plain resume must be refused for that")
	}
	s.report(node{s.signer, &wire.Configuration{Placement: wire.Placement{Shards: 1}}})
	if wantsSigner(wire.Recover{Resume: true}) {
		t.Error("the refusal outlasted its cause")
	}
}

// The first slice may have run from that lane, unlisted. The transaction is then the second's, which would run again.
func TestNoMatchIsInTurnBesideAnUnwatchedLane(t *testing.T) {
	stray := common.Address{0xee}
	keystore := func(s *shard, unlisted ...common.Address) {
		s.report(node{s.signer, &wire.Configuration{Placement: wire.Placement{Shards: 1}, Unlisted: unlisted}})
	}
	for name, prepare := range map[string]func(*shard){
		"none":                 func(s *shard) { keystore(s) },
		"a keystore's key":     func(s *shard) { keystore(s, stray) },
		"no keystore is known": func(*shard) {},
		"a lane has not started": func(s *shard) {
			s.otherLanes = []order.LaneID{{ChainID: 1, Signer: stray}}
			s.ledger.Apply(s.ledger.Applied()+1, &ledger.Command{Ops: []ledger.Op{{AddLanes: s.otherLanes}}})
			s.wentBack(t, wire.Commit{TermID: 9, Index: 900})
			keystore(s)
		},
	} {
		s := startedShard(t)
		s.wentBack(t, wire.Commit{TermID: 9, Index: 900})
		prepare(s)
		tx := wire.OutsideTx{Hash: common.Hash{0xee}, Call: order.Call{To: common.Address{2}}}
		ran := block(3, wire.Receipt{Signer: lane.Signer, Hash: tx.Hash, Tx: tx.Summary(lane.Signer)})
		ran.Time = 100
		submit := func(key string, due time.Duration) ledger.Submission {
			return ledger.Submission{Spec: &order.Spec{Key: key, ChainID: 1, Call: tx.Call, NotBefore: order.Time(0).Add(due)}}
		}
		s.ledger.Apply(s.ledger.Applied()+1, &ledger.Command{Ops: []ledger.Op{
			{Submit: []ledger.Submission{submit("first", time.Second), submit("second", time.Minute)}},
			{Observation: &wire.Observation{ChainID: 1, Epoch: s.ledger.Chain(1).Epoch, Blocks: []wire.Block{ran}}},
		}})
		got := s.answer(t, wire.Request{Recover: &wire.Recover{List: &wire.ListOutside{}}}).Recovery.Suggestions
		if len(got) != 1 || got[0].InTurn != (name == "none") {
			t.Errorf("%s: %+v", name, got)
		}
	}
}
