package lane

import (
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/params"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// advance has the lane, and not yet the store, see the next block. With reorg, that is of another branch.
func (r *rig) advance(reorg bool) {
	if r.storeLags = true; reorg {
		r.branch++
		r.head.Hash = common.Hash{31: r.branch}
	}
	r.extend()
}

// dependents are the calls whose right to run rests on an earlier block. The stop's trigger has turned false since.
var dependents = map[string]func(r *rig){
	"a stop": func(r *rig) {
		oracle := common.Address{9}
		r.orders[0].Spec.Trigger = &order.Condition{Probe: order.Probe{To: oracle}, Op: order.Gt}
		r.alter = func(_ *chain.Query, a *chain.Answer) { a.Data = make([]byte, common.HashLength) }
		r.state.Progress = &wire.Progress{Cursor: r.head.Number}
		r.tell()
	},
	"an exit": func(r *rig) { r.orders[0].Spec.After, r.orders[0].Dependency = "entry", order.Provisional },
}

func TestADependentCallIsBumpedOnlyOnTheBranchThatTheStoreFollows(t *testing.T) {
	for name, depend := range dependents {
		for _, reorg := range []bool{false, true} {
			r := newRig(simulatedID)
			r.offer(1)
			depend(r)
			r.advance(reorg)
			r.head.BaseFee = r.orders[0].Newest().Fees.Cap + 1
			if r.run(time.Second); (len(r.orders[0].Attempts) == 1) != reorg {
				t.Errorf("%s: with reorg %v, it has %d attempts", name, reorg, len(r.orders[0].Attempts))
			}
			// The store follows, and finds that the reorg left its reason in place.
			r.storeLags = false
			if r.run(time.Second); len(r.orders[0].Attempts) == 1 || r.hasNoop(0) {
				t.Errorf("%s: with reorg %v, it ends with %+v", name, reorg, r.orders[0].Attempts)
			}
		}
	}
}

func TestADependentCallIsSentOnlyOnTheBranchThatTheStoreFollows(t *testing.T) {
	for name, depend := range dependents {
		for _, reorg := range []bool{false, true} {
			r := newRig(simulatedID)
			r.node = r.answering(chain.Unanswered)
			r.offer(1)
			depend(r)
			r.advance(reorg)
			r.node, r.sends = r.answering(chain.Acknowledged), 0
			if r.run(3 * time.Second); (r.sends == 0) != reorg {
				t.Errorf("%s: with reorg %v, it was sent %d times", name, reorg, r.sends)
			}
			r.storeLags = false
			if r.run(time.Second); r.sends == 0 {
				t.Errorf("%s: with reorg %v, it is never sent", name, reorg)
			}
		}
	}
}

func TestAnOrderIsSignedOnlyOnTheBranchOnWhichItsPrerequisiteSucceeded(t *testing.T) {
	for _, reorg := range []bool{false, true} {
		r := newRig(simulatedID)
		r.mines = everything
		r.offer(1)
		r.run(time.Second)
		entry, cursor := r.orders[0].Slot(), r.head.BlockRef
		entry.Lane = r.state.Lane.ID
		r.advance(reorg)
		exit := wire.Item{Order: 2, Spec: &order.Spec{ChainID: simulatedID, GasLimit: callGas, After: "entry"}, After: []order.Slot{entry}}
		r.Work(&wire.Work{Batch: 2, MinBlock: cursor.Number, Cursor: cursor, Items: []wire.Item{exit}}, r.clock)
		if r.run(10 * tick); (len(r.orders) == 1) != reorg {
			t.Errorf("with reorg %v, %d orders are signed", reorg, len(r.orders))
		}
	}
}

// skipping has the lane see every third head, and the store follow one that lies between.
func (r *rig) skipping(d time.Duration) {
	r.storeLags, r.blockAt = true, r.clock+time.Hour
	for end := r.clock + d; r.clock < end; r.run(r.cfg.Profile.BlockTime) {
		r.skip()
	}
}

func (r *rig) skip() {
	r.extend()
	r.state.Chain.Cursor = r.head.BlockRef
	r.extend()
	r.extend()
	r.tell()
}

// keepsHistory has the chain answer for earlier blocks as EIP-2935 does, with a hash on this branch.
func (r *rig) keepsHistory(branch byte) {
	alter := r.alter
	r.alter = func(q *chain.Query, a *chain.Answer) {
		if q.Call.To == params.HistoryStorageAddress {
			hash := common.Hash{q.Call.Data[31], q.Call.Data[30], branch}
			a.Data = hash[:]
		} else if alter != nil {
			alter(q, a)
		}
	}
}

func bumpedWhileSkipping(depend func(*rig), history func(*rig)) bool {
	r := newRig(simulatedID)
	r.offer(1)
	depend(r)
	history(r)
	r.storeLags = true
	r.skip()
	r.head.BaseFee = r.orders[0].Newest().Fees.Cap + 1
	r.skipping(2 * time.Second)
	return len(r.orders[0].Attempts) > 1
}

func TestALaneThatMissesHeadsAsksTheChainForTheLink(t *testing.T) {
	for branch := range byte(2) {
		for name, depend := range dependents {
			if bumped := bumpedWhileSkipping(depend, func(r *rig) { r.keepsHistory(branch) }); bumped != (branch == 0) {
				t.Errorf("%s: on branch %d, bumped is %v", name, branch, bumped)
			}
		}
		r := newRig(simulatedID)
		r.mines = everything
		r.offer(1)
		r.run(time.Second)
		r.keepsHistory(branch)
		r.storeLags = true
		r.skip()
		entry, cursor := order.Slot{Lane: r.state.Lane.ID}, r.state.Chain.Cursor
		exit := wire.Item{Order: 2, Spec: &order.Spec{ChainID: simulatedID, GasLimit: callGas, After: "entry"}, After: []order.Slot{entry}}
		r.Work(&wire.Work{Batch: 2, MinBlock: cursor.Number, Cursor: cursor, Items: []wire.Item{exit}}, r.clock)
		if r.run(10 * tick); (len(r.orders) == 2) != (branch == 0) {
			t.Errorf("on branch %d, %d orders are signed", branch, len(r.orders))
		}
	}
}

func TestWithoutHistoryAStopWhoseTriggerHoldsIsStillBumped(t *testing.T) {
	if !bumpedWhileSkipping(dependents["a stop"], func(r *rig) { r.orders[0].Spec.Trigger.Op = order.Eq }) {
		t.Error("it is not bumped")
	}
}

func TestALaneThatMissesHeadsLinksThemOnAChainWithoutHistory(t *testing.T) {
	for branch := range byte(2) {
		for name, depend := range dependents {
			if bumped := bumpedWhileSkipping(depend, func(r *rig) { r.runsBlockHash(branch) }); bumped != (branch == 0) {
				t.Errorf("%s: on branch %d, bumped is %v", name, branch, bumped)
			}
		}
	}
}

// runsBlockHash has the chain run BLOCKHASH, and give a hash on this branch.
func (r *rig) runsBlockHash(branch byte) {
	alter := r.alter
	r.alter = func(q *chain.Query, a *chain.Answer) {
		if q.Call.To == chain.Creation {
			a.Data = make([]byte, 2*common.HashLength)
			copy(a.Data[common.HashLength:], []byte{q.Call.Data[32], q.Call.Data[31], branch})
		} else if alter != nil {
			alter(q, a)
		}
	}
}
