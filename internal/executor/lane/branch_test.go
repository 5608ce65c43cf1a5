package lane

import (
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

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
