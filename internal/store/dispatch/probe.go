package dispatch

import (
	"time"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// testTime, and two blocks, is how long a no-op that tests the chain has to get mined.
const testTime = 5 * time.Second

// ownTest is the slot that last had that leave, at a time.
type ownTest struct {
	lane  *laneState
	nonce order.Nonce
	at    time.Duration
}

// probe has a lane with nothing to do send a no-op for one that is stuck, which shows whether the chain takes anything. If none can, and nodes
// refuse the stuck lane's call, its own no-op may be the test. Only one test is out at a time, so a halt costs one.
func (l *Leader) probe(stuck *laneState, wantsOwn bool) {
	test := &stuck.chain.test
	running := test.lane != nil && test.lane != stuck && l.now.Monotonic-test.at <= testTime+2*stuck.chain.profile.BlockTime
	if wantsOwn && running && l.passed(test) {
		stuck.allowTest()
		return
	}
	var free *laneState
	noopOut := false
	for _, ln := range stuck.chain.lanes {
		first := l.ledger.At(order.Slot{Lane: ln.id, Nonce: ln.state.Mined})
		if first != nil && first.FillsFence() && !l.leftOut(ln, first) {
			return
		}
		noopOut = noopOut || first != nil && first.Newest().Kind == order.Noop
		if free == nil && ln.open() && ln.queue.Health == wire.Healthy && l.ledger.MayProbe(ln.id) {
			free = ln
		}
	}
	switch {
	case free != nil:
		free.askForProbe()
	case wantsOwn && !running && !noopOut:
		*test = ownTest{lane: stuck, nonce: stuck.state.Mined, at: l.now.Monotonic}
		stuck.allowTest()
	}
}

func (ln *laneState) askForProbe() {
	m := ln.header()
	m.Probe = true
	ln.holder.Send(&wire.Message{LaneState: m})
}

func (ln *laneState) allowTest() {
	m := ln.header()
	m.OwnTest = true
	ln.holder.Send(&wire.Message{LaneState: m})
}

// leftOut reports whether a probe is late for a cause that may be its own lane's: blocks come without it, or nodes do not answer for it.
func (l *Leader) leftOut(ln *laneState, probe *order.Order) bool {
	c, signed := ln.chain, &probe.Attempts[0]
	late := l.now.Wall.Sub(signed.At) > testTime+2*c.profile.BlockTime
	return late && (c.state.Cursor.Number > signed.Checked.Number+1 || ln.queue.Health == wire.ChainUnreachable)
}

// passed reports whether a test's no-op is mined. The chain then takes transactions, and other lanes need not wait their turn.
func (l *Leader) passed(test *ownTest) bool {
	o := l.ledger.At(order.Slot{Lane: test.lane.id, Nonce: test.nonce})
	return test.lane.state.Mined > test.nonce && o != nil && o.Newest().Kind == order.Noop
}
