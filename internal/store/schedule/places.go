package schedule

import (
	"time"

	"github.com/kestrel-perps/kestrel/internal/order"
)

// A stop goes back to rest when the price rebounds, and when its carrier is skipped or lost. If it soon fires again, it gets its old
// place in the queue. Only the leader remembers those. See journal/one-members-trouble.md.

// A place is kept for at least placeLasts, unless mostPlaces others are left meanwhile.
const placeLasts, mostPlaces = time.Minute, 1 << 17

// places has when the stops fell due that have lately left a queue in which others waited.
type places struct {
	newer, older map[order.ID]time.Duration
	// since is when newer was begun.
	since time.Duration
}

func (p *places) age(now time.Duration) {
	switch age := now - p.since; {
	case age >= 2*placeLasts:
		*p = places{since: now}
	case age >= placeLasts || len(p.newer) >= mostPlaces:
		*p = places{older: p.newer, since: now}
	}
}

// keep takes a ticket that has left its queue.
func (p *places) keep(t *Ticket, now time.Duration) {
	if t.order.Spec.Trigger == nil || t.line().tickets == 0 {
		return
	}
	if p.age(now); p.newer == nil {
		p.newer = map[order.ID]time.Duration{}
	}
	p.newer[t.order.ID] = t.due
}

// of returns the place of an order that joins the queue. A stop that went to rest for a failure of its own gets a new one.
func (p *places) of(old, o *order.Order, now Clock) time.Duration {
	if old.HasSlot() && o.DueAt != 0 { // Its next try keeps its place.
		return now.Monotonic - max(now.Wall.Sub(o.DueAt), 0)
	}
	p.age(now.Monotonic)
	due, kept := p.newer[o.ID]
	if !kept {
		due, kept = p.older[o.ID]
	}
	if !kept || restedForItself(o) {
		return now.Monotonic
	}
	return due
}

func restedForItself(o *order.Order) bool {
	if o.LastCheck != nil {
		return o.LastCheck.RestUntil != 0
	}
	last := len(o.Tries) - 1
	return last >= 0 && (o.Tries[last].CountsAsNoop() || o.Tries[last].CountsAsRevert())
}
