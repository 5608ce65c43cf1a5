package dispatch

import (
	"time"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// testTime, and two blocks, is how long a lane that may test the chain with its call's no-op has to get that mined.
const testTime = 5 * time.Second

// ownTest is the slot that last had that leave, at a time.
type ownTest struct {
	lane  *laneState
	nonce order.Nonce
	at    time.Duration
}

// probe has a lane with nothing to do send a no-op for one that is stuck, which shows whether the chain takes anything. If none can, and nodes
// refuse the stuck lane's call, its own no-op may be the test. Only one test is out at a time, so an outage costs one.
func (l *Leader) probe(stuck *laneState, wantsOwn bool) {
	var free *laneState
	noopOut := false
	for _, ln := range stuck.chain.lanes {
		first := l.ledger.At(order.Slot{Lane: ln.id, Nonce: ln.state.Mined})
		if first != nil && first.FillsFence() {
			return
		}
		noopOut = noopOut || first != nil && first.Newest().Kind == order.Noop
		if free == nil && ln.open() && ln.queue.Health == wire.Healthy && l.ledger.MayProbe(ln.id) {
			free = ln
		}
	}
	switch {
	case free != nil:
		m := free.header()
		m.Probe = true
		free.holder.Send(&wire.Message{LaneState: m})
	case wantsOwn && l.mayTest(stuck, noopOut):
		m := stuck.header()
		m.OwnTest = true
		stuck.holder.Send(&wire.Message{LaneState: m})
	}
}

// mayTest lets one lane be the test. If its no-op is soon mined, the chain takes transactions, and the others need not wait their turn.
func (l *Leader) mayTest(stuck *laneState, noopOut bool) bool {
	c := stuck.chain
	test := &c.test
	if test.lane != nil && test.lane != stuck && l.now.Monotonic-test.at <= testTime+2*c.profile.BlockTime {
		o := l.ledger.At(order.Slot{Lane: test.lane.id, Nonce: test.nonce})
		return test.lane.state.Mined > test.nonce && o != nil && o.Newest().Kind == order.Noop
	}
	if !noopOut {
		*test = ownTest{lane: stuck, nonce: stuck.state.Mined, at: l.now.Monotonic}
	}
	return !noopOut
}
