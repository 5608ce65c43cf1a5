package dispatch

import (
	"slices"
	"time"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// testTime, and two blocks, is how long a no-op that tests the chain has to get mined.
const testTime = 5 * time.Second

// ownTest is the slot that last had leave to be the test, at a time. taken means that a node took its no-op at once.
type ownTest struct {
	lane  *laneState
	nonce order.Nonce
	at    time.Duration
	taken bool
}

// probe has a lane with nothing to do send a no-op for one that is stuck, which shows whether the chain takes anything. If none can, and nodes
// refuse the stuck lane's call, its own no-op may be the test. Only one test is out at a time, so an outage costs one call.
func (l *Leader) probe(stuck *laneState, asks *wire.Ready) {
	test := &stuck.chain.test
	if asks.TestTaken {
		test.taken = test.taken || test.lane == stuck
		return
	}
	running := test.lane != nil && test.lane != stuck && l.now.Monotonic-test.at <= testTime+2*stuck.chain.profile.BlockTime
	if asks.WantsOwnTest && running && l.passed(test) {
		stuck.allowTest()
		return
	}
	var free *laneState
	for _, ln := range stuck.chain.lanes {
		if first := l.firstOpen(ln); first != nil && first.FillsFence() && !l.leftOut(ln, first) {
			return
		}
		if free == nil && ln.open() && ln.queue.Health == wire.Healthy && l.ledger.MayProbe(ln.id) {
			free = ln
		}
	}
	switch {
	case free != nil:
		free.askForProbe()
	case asks.WantsOwnTest && !running && !l.othersShowOutage(stuck, asks.NoBlocks):
		*test = ownTest{lane: stuck, nonce: stuck.state.Mined, at: l.now.Monotonic}
		stuck.allowTest()
	}
}

func (l *Leader) firstOpen(ln *laneState) *order.Order {
	return l.ledger.At(order.Slot{Lane: ln.id, Nonce: ln.state.Mined})
}

// othersShowOutage reports whether a test would only fail too. Without blocks, any other lane that waits shows a halt. With them, an
// earlier test shows an outage, and so do any two no-ops: one may be of an address that nodes have banned. None does once later calls are mined.
func (l *Leader) othersShowOutage(stuck *laneState, noBlocks bool) bool {
	noops, served := 0, slices.Max(stuck.chain.progress.served[:])
	for _, ln := range stuck.chain.lanes {
		switch first := l.firstOpen(ln); {
		case first == nil || ln == stuck:
		case noBlocks:
			return true
		case first.Newest().Kind != order.Noop || served > first.Newest().Checked.Number:
		case first.Failure != nil && first.Failure.Reason == order.Unincludable:
			return true
		default:
			noops++
		}
	}
	return noops > 1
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

// passed reports whether a test's no-op was taken at once, or is mined. The chain then takes transactions, and other lanes need not wait their turn.
func (l *Leader) passed(test *ownTest) bool {
	o := l.ledger.At(order.Slot{Lane: test.lane.id, Nonce: test.nonce})
	return test.taken || test.lane.state.Mined > test.nonce && o != nil && o.Newest().Kind == order.Noop
}
