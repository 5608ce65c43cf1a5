package dispatch_test

import (
	"slices"
	"strings"
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/internal/lab/testutil/knownbug"
	"github.com/kestrel-perps/kestrel/internal/order"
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
