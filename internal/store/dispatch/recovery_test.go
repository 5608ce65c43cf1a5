package dispatch_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/internal/node/pki"
	"github.com/kestrel-perps/kestrel/internal/node/witness"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/store/dispatch"
	"github.com/kestrel-perps/kestrel/internal/store/ledger"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// wentBack restarts the store, whose signer then tells of a commit that it lacks.
func (s *shard) wentBack(t *testing.T, lost wire.Commit) {
	s.save()
	s.witnesses = &witness.Panel{Expected: []string{"signer"}, Nonce: uint64(s.now.Monotonic), Finish: func(*wire.Commit) {}}
	s.restart(t)
	s.witnesses.Hear(pki.Identity{Name: "signer", Role: pki.Signer}, lost, s.now.Monotonic)
	for range 3 {
		s.pass(t, time.Second)
	}
}

func TestARecoveryReadsALaneThatOnlyAWitnessKnowsOf(t *testing.T) {
	newer := order.LaneID{ChainID: lane.ChainID, Signer: common.Address{0xee}}
	for name, lost := range map[string]wire.Commit{
		"it was in use":  {TermID: 9, Index: 900, Starts: []order.Slot{{Lane: newer}}},
		"it was retired": {TermID: 9, Index: 900, Reached: []order.Slot{{Lane: newer, Nonce: 5}}},
	} {
		s := startedShard(t)
		s.wentBack(t, lost)
		if !slices.ContainsFunc(s.ledger.Lanes(), func(ln *order.Lane) bool { return ln.ID == newer }) {
			t.Errorf("%s: the ledger lacks it", name)
		}
		view := s.answer(t, wire.Request{Recover: &wire.Recover{Resume: true}}).Recovery
		if !view.Active || !slices.ContainsFunc(view.Lanes, func(ln wire.LaneRecovery) bool { return ln.Lane == newer && ln.Unwatched != "" }) {
			t.Errorf("%s: the recovery is %+v", name, view)
		}
	}
}

// Its chain is newer than the kept state too.
func TestARecoveryDoesNotEndPastAKeyThatHasNoLane(t *testing.T) {
	newer := order.LaneID{ChainID: lane.ChainID + 1, Signer: common.Address{0xee}}
	for name, tell := range map[string]func(*shard){
		"a witness saw it": func(s *shard) { s.wentBack(t, wire.Commit{TermID: 9, Index: 900, Starts: []order.Slot{{Lane: newer}}}) },
		"it was retired": func(s *shard) {
			s.wentBack(t, wire.Commit{TermID: 9, Index: 900, Reached: []order.Slot{{Lane: newer, Nonce: 5}}})
		},
		"one node lists it": func(s *shard) {
			s.wentBack(t, wire.Commit{TermID: 9, Index: 900})
			n := s.join(pki.Identity{Name: "executor-2", Role: pki.Executor})
			n.file = &wire.Configuration{Placement: wire.Placement{Shards: 1, Keys: []wire.KeyPlace{{Address: newer.Signer}}}, Chains: []wire.ChainRules{{ID: newer.ChainID}}}
			s.report(n)
		},
	} {
		s := startedShard(t)
		tell(s)
		s.receive(t, &wire.Message{Request: &wire.Request{Recover: &wire.Recover{Resume: true}}})
		s.pass(t, time.Second)
		var view *wire.Recovery
		for _, m := range s.executor.heard {
			if m.Reply != nil {
				view = m.Reply.Recovery
			}
		}
		if !strings.Contains(view.Refused, newer.String()) || !slices.ContainsFunc(view.Lanes, func(ln wire.LaneRecovery) bool { return ln.Lane == newer && ln.Unwatched != "" }) {
			t.Errorf("%s: the recovery is %+v", name, view)
		}
	}
}

// The lost history was raised and added a key, as its witness knows. No file lists that key any more.
func TestARecoveryAtVersion4NamesAKeyThatNoFileLists(t *testing.T) {
	newer := order.LaneID{ChainID: lane.ChainID, Signer: common.Address{0xee}}
	s := &shard{now: dispatch.Clock{Monotonic: time.Second, Wall: 1}}
	s.atVersion3()
	s.ledger.Apply(s.ledger.Applied()+1, &ledger.Command{Ops: []ledger.Op{{Raise: 4}}})
	remembered := wire.Commit{TermID: 9, Index: 900, Starts: []order.Slot{{Lane: newer}}}
	for term := range 3 {
		s.wentBack(t, remembered)
		s.witnesses.Finish = func(shown *wire.Commit) { remembered = *shown }
		view := s.answer(t, wire.Request{Recover: &wire.Recover{}}).Recovery
		if !slices.ContainsFunc(view.Lanes, func(ln wire.LaneRecovery) bool { return ln.Lane == newer && ln.Unwatched != "" }) {
			t.Fatalf("in term %d its orders would run again, since the recovery is %+v", term, view)
		}
		if s.pass(t, time.Second); remembered.Generation == 0 {
			t.Fatal("the witness has been shown no later commit")
		}
		if term == 1 {
			s.ledger.Apply(s.ledger.Applied()+1, &ledger.Command{Ops: []ledger.Op{{Raise: 5}}})
		}
	}
}

// Nothing that is left knows of the pause.
func TestAPauseThatNoWitnessRemembersIsNotTradedThrough(t *testing.T) {
	s := startedShard(t)
	s.save()
	s.answer(t, wire.Request{Configure: &wire.Configure{Lane: order.WholeChain(lane.ChainID), Mode: order.Paused}})
	s.restart(t)
	s.answer(t, wire.Request{Recover: &wire.Recover{Begin: &wire.Rollback{}}})
	s.ledger.Apply(s.ledger.Applied()+1, &ledger.Command{Ops: []ledger.Op{{Recover: &wire.Recover{Resume: true, AcceptUnwatched: true}}}})
	if c := s.ledger.Chain(lane.ChainID); s.ledger.Recovering() || c.Mode != order.Paused {
		t.Errorf("the chain is %+v", c)
	}
}

func TestARecoveryOfAnOlderStateHearsNothingUntilItIsUpgraded(t *testing.T) {
	s := &shard{now: dispatch.Clock{Monotonic: time.Second, Wall: 1}}
	s.atVersion3()
	s.ledger.Apply(s.ledger.Applied()+1, &ledger.Command{Ops: []ledger.Op{{Raise: 5}}})
	s.wentBack(t, wire.Commit{TermID: 9, Index: 900})
	replay := wire.Request{Submit: []wire.Submission{{Spec: &order.Spec{Key: "lost", ChainID: lane.ChainID}}}}
	if got := s.answer(t, replay).Results[0].Status; got != wire.Recovering {
		t.Errorf("a replay gets status %d", got)
	}
	if view := s.answer(t, wire.Request{Recover: &wire.Recover{}}).Recovery; view.Next != wire.StepUpgrade {
		t.Errorf("the recovery is %+v", view)
	}
	if refused := s.answer(t, wire.Request{Recover: &wire.Recover{Fence: true}}).Recovery.Refused; !strings.Contains(refused, "kestrel upgrade") {
		t.Errorf("the fence is answered %q", refused)
	}
	s.ledger.Apply(s.ledger.Applied()+1, &ledger.Command{Ops: []ledger.Op{{Raise: 6, MarkSecret: &order.MarkSecret{1}}}})
	if s.answer(t, replay); s.ledger.Order("lost") == nil {
		t.Error("the upgraded shard has not saved the replay")
	}
}
