package dispatch_test

import (
	"cmp"
	"slices"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/internal/node/pki"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/store/dispatch"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

func TestWhatHasLeftTheConfigurationIsNoTroubleUnlessOrdersRestOnIt(t *testing.T) {
	retired, deleted := order.LaneID{ChainID: lane.ChainID, Signer: common.Address{7}}, order.LaneID{ChainID: 2, Signer: lane.Signer}
	s := &shard{now: dispatch.Clock{Monotonic: time.Second, Wall: 1}, otherLanes: []order.LaneID{retired, deleted}}
	s.restart(t)
	stop := restingStop("stop", 1)
	stop.ChainID = deleted.ChainID
	s.answer(t, wire.Request{Submit: []wire.Submission{{Spec: stop}}})
	s.save()
	s.otherLanes = nil
	s.restart(t)
	view := s.Overview()
	for _, l := range view.Lanes {
		if l.Lane.ID != lane && l.NeedsMending() {
			t.Errorf("%v is %s", l.Lane.ID, l.Health)
		}
	}
	for _, c := range view.Chains {
		if c.Retired != (c.Chain.ID == deleted.ChainID) {
			t.Errorf("chain %d: retired is %t", c.Chain.ID, c.Retired)
		}
	}
	s.expectForbidden(t, "chain 2 has left the configuration")
	s.answer(t, wire.Request{Cancel: []string{"stop"}})
	s.expectForbidden(t, "")
}

func TestARetiredKeyIsWatchedInTheBlocksOfANewFork(t *testing.T) {
	retired := order.LaneID{ChainID: lane.ChainID, Signer: common.Address{7}}
	s := &shard{now: dispatch.Clock{Monotonic: time.Second, Wall: 1}, otherLanes: []order.LaneID{retired}}
	s.restart(t)
	s.save()
	s.otherLanes = nil
	s.restart(t)
	watched := func(b wire.Block) bool {
		seen := story()[0]
		seen.Observation.Blocks, seen.Observation.At, seen.Observation.Final = []wire.Block{b}, b.Ref, &b.Ref
		seen.Observation.Agreed, seen.Observation.Nonces, seen.Observation.Epoch = nil, nil, s.ledger.Chain(1).Epoch
		s.receive(t, seen)
		var told *wire.ChainState
		for _, m := range s.executor.heard {
			told = cmp.Or(m.ChainState, told)
		}
		return slices.Contains(told.Signers, retired.Signer)
	}
	s.Reported(pki.Identity{Name: "store", Role: pki.Store}, &wire.Report{Wall: s.now.Wall, Config: &wire.Configuration{
		Placement: wire.Placement{Shards: 1, Keys: []wire.KeyPlace{{Address: lane.Signer}}}, Chains: []wire.ChainRules{{ID: 1}},
	}}, s.now)
	fork := block(3)
	fork.Ref.Hash[1]++
	if watched(block(2)) || watched(block(3)) || !watched(fork) {
		t.Errorf("the chain is %+v", s.ledger.Chain(1))
	}
}

// Bug 473.
func TestARestartReadsOnlyTheKeysThatItsStateHadNotRetired(t *testing.T) {
	retired := order.LaneID{ChainID: lane.ChainID, Signer: common.Address{7}}
	for _, retiredBefore := range []bool{true, false} {
		s := &shard{now: dispatch.Clock{Monotonic: time.Second, Wall: 1}, otherLanes: []order.LaneID{retired}}
		restart := func(cold bool) {
			s.save()
			s.otherLanes, s.cold = nil, cold
			s.restart(t)
			s.Reported(pki.Identity{Name: "store", Role: pki.Store}, &wire.Report{Wall: s.now.Wall, Config: &wire.Configuration{
				Placement: wire.Placement{Shards: 1, Keys: []wire.KeyPlace{{Address: lane.Signer}}}, Chains: []wire.ChainRules{{ID: 1}},
			}}, s.now)
			s.pass(t, 100*time.Millisecond)
		}
		s.restart(t)
		s.receive(t, story()[0])
		if retiredBefore {
			restart(false)
		}
		for _, cold := range []bool{true, false, true} { // An election, and then another power cut.
			restart(cold)
			seen := story()[0]
			seen.Observation.Epoch, seen.Observation.Accounts, seen.Observation.Compared = s.ledger.Chain(1).Epoch, nil, false
			s.receive(t, seen)
			var told *wire.ChainState
			for _, m := range s.executor.heard {
				told = cmp.Or(m.ChainState, told)
			}
			if !s.ledger.Restarted(1) || !s.ledger.RetiredForGood(retired) {
				t.Fatalf("the restart stands: %t, and the key has its tombstone: %t", s.ledger.Restarted(1), s.ledger.RetiredForGood(retired))
			}
			if watched := slices.Contains(told.Signers, retired.Signer); watched == retiredBefore {
				t.Errorf("retired before the restart: %t, and watched: %t", retiredBefore, watched)
			}
		}
	}
}
