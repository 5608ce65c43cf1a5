package schedule

import (
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/internal/order"
)

// Each try of an order goes plain or through a guard, as most nodes' files say when it is handed out. A batch has one route.

const (
	// routeRetry is how often an order looks again whose route is closed.
	routeRetry = time.Second
	// maxHidden is how many tags a batch may pass in its search for orders of its route.
	maxHidden = 512
)

// guardFor returns the guard through which an order goes now, or zero.
func (c *Chain) guardFor(spec *order.Spec) common.Address {
	if c.Policy == nil || !c.Policy.Carries(spec) {
		return common.Address{}
	}
	return c.Policy.Guard
}

func (t *Ticket) guarded() bool { return t.guard != common.Address{} }

// reroute gives a ticket the route that it has now.
func (t *Ticket) reroute() {
	t.countReady(-1)
	t.guard = t.chain.guardFor(t.order.Spec)
	if t.book == nil && (t.guarded() || t.order.Spec.Trigger != nil) {
		t.joinBook()
	}
	t.batched = t.guarded() && t.chain.Policy.Batches(t.order.Spec.Call)
	t.revertsWithoutGas = t.batched && t.chain.Policy.RevertsWithoutGas(t.order.Spec.Call)
	t.countReady(1)
}

// sparesTrial is as in a wire.Item. An order that has failed a check gets the whole trial, since its limit may have been the cause.
func (t *Ticket) sparesTrial() bool {
	return t.revertsWithoutGas && t.order.Spec.GasLimit == 0 && t.gasLimit == 0 && t.failedBehind == 0 && t.failures.Strength == 0
}

func (t *Ticket) countReady(times int) {
	if t.state == ready && t.batched {
		t.chain.carrying.ready += times
	}
}

// awaitsKeeper reports whether a ticket is guarded, and no lane could carry it. It must then not stand before plain orders.
func (s *Scheduler) awaitsKeeper(t *Ticket) bool {
	keeps := func(ln *Lane) bool { return !ln.bars(t) && (ln.working() || ln.falters() || s.free(ln)) }
	return t.guarded() && !slices.ContainsFunc(t.chain.lanes, keeps)
}

// wakeForKeeper gives such tickets their places again, before a lane that is back is offered anything else.
func (s *Scheduler) wakeForKeeper(c *Chain) {
	for range min(c.forKeeper.Len(), s.limits.Orders) {
		t := first(c.forKeeper)
		t.reroute()
		if s.awaitsKeeper(t) {
			return
		}
		s.enter(t, ready)
	}
}

// leave keeps a ticket for another batch, and reports whether those behind it may be offered. Once many have been left so,
// their whole tags are, since a flood on one route would otherwise leave the other only batches of one.
func (s *Scheduler) leave(f *filling, t *Ticket) bool {
	f.leftOne = true
	if t.state != ready || len(f.passed) < maxPassed {
		s.setApart(f, t)
		return true
	}
	if len(f.hidden) == maxHidden {
		return false
	}
	t.line().unlistStop(t.tag)
	_, hidden := t.line().turns.Delete(t.tag.place())
	f.hidden = append(f.hidden, t)
	return hidden
}

// unhide gives those tags their turns again.
func (f *filling) unhide() {
	for _, t := range f.hidden {
		if t.tag.ready > 0 {
			t.line().turns.Set(t.tag.place())
			t.line().listStop(t.tag)
		}
	}
	f.hidden = f.hidden[:0]
}
