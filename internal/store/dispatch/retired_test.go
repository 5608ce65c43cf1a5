package dispatch_test

import (
	"cmp"
	"slices"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/holiman/uint256"

	"github.com/kestrel-perps/kestrel/internal/chain"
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

// Bug 473. A follower leaps over an outage's blocks only if the chain has the nonces that it is told.
func TestARestartExpectsTheNonceThatARetiredKeysOwnerHadReached(t *testing.T) {
	retired := order.LaneID{ChainID: lane.ChainID, Signer: common.Address{7}}
	s := &shard{now: dispatch.Clock{Monotonic: time.Second, Wall: 1}, otherLanes: []order.LaneID{retired}}
	told := func() (last *wire.ChainState) {
		for _, m := range s.executor.heard {
			last = cmp.Or(m.ChainState, last)
		}
		return last
	}
	follow := func(nonce order.Nonce) {
		b := block(max(s.ledger.Chain(1).Cursor.Number+1, 2))
		seen := &wire.Observation{ChainID: 1, Epoch: s.ledger.Chain(1).Epoch, Blocks: []wire.Block{b}, At: b.Ref, Final: &b.Ref, Compared: true}
		for _, signer := range told().Signers {
			seen.Accounts = append(seen.Accounts, wire.Account{Signer: signer, Quiet: true})
		}
		if slices.Contains(told().Doubted, retired.Signer) {
			seen.Nonces = &wire.Nonces{At: b.Ref, Slots: []order.Slot{{Lane: retired, Nonce: nonce}}}
		}
		s.receive(t, &wire.Message{Observation: seen})
	}
	restart := func() {
		s.save()
		s.restart(t)
		s.Reported(pki.Identity{Name: "store", Role: pki.Store}, &wire.Report{Wall: s.now.Wall, Config: &wire.Configuration{
			Placement: wire.Placement{Shards: 1, Keys: []wire.KeyPlace{{Address: lane.Signer}}}, Chains: []wire.ChainRules{{ID: 1}},
		}}, s.now)
	}
	s.restart(t)
	follow(0)
	s.otherLanes = nil
	restart()
	for _, nonce := range []order.Nonce{0, 3} {
		for range 3 {
			follow(nonce)
		}
		if len(told().Doubted) > 0 {
			t.Error("its nonce is read at every block")
		}
		s.pass(t, time.Minute)
	}
	s.cold = true
	restart()
	s.receive(t, &wire.Message{Observation: &wire.Observation{
		ChainID: 1, Epoch: s.ledger.Chain(1).Epoch, Blocks: []wire.Block{block(s.ledger.Chain(1).Cursor.Number + 1)},
	}})
	var want wire.Fingerprint
	chain.AddAccount(&want, lane.Signer, 0, new(uint256.Int))
	chain.AddAccount(&want, retired.Signer, 3, new(uint256.Int))
	if got := told(); got.Accounts.Nonces != want.Nonces || !slices.Contains(got.Signers, retired.Signer) {
		t.Errorf("the follower is told %+v", got)
	}
}
