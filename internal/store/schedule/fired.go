package schedule

import "time"

// An outage can leave minutes of backlog. Those orders are late whatever is done, but a stop that fires now can still get its price.
// So such stops get every second turn. No order passes an older one of its own tag. See journal/after-an-outage.md.

const (
	// A stop passes only orders that fell due justFired before it. One that fired as long before an outage's end is part of the backlog.
	justFired = 30 * time.Second
	// mostPasses is how many turns the backlog can earn for stops ahead of time. It is about a large carrier's.
	mostPasses = 64
)

// listStop follows a change of a tag's turn or first ticket, and unlistStop comes before it.
func (l *line) listStop(g *tag) {
	if g.listed = g.ready > 0 && g.first.order.Spec.Trigger != nil; g.listed {
		l.stops.Load(g.place())
	}
}

func (l *line) unlistStop(g *tag) {
	if g.listed {
		l.stops.Delete(g.place())
		g.listed = false
	}
}

// next returns the ticket that is to be offered, or nil.
func (l *line) next() *Ticket {
	front := l.front()
	if front == nil || l.passes == 0 {
		return front
	}
	for first, ok := l.stops.Min(); ok; first, ok = l.stops.Min() {
		switch stop := first.tag.first; {
		case stop.firedInOutage():
			l.unlistStop(first.tag)
		case stop.due-front.due >= justFired:
			return stop
		default:
			return front
		}
	}
	return front
}

func (t *Ticket) firedInOutage() bool { return t.due < t.chain.failing.mending.resumedAt-justFired }

// aheadOfStop returns how many tickets go before the first of a tag if it passes, and otherwise all that are ready.
func (l *line) aheadOfStop(t *Ticket) int {
	if !t.tag.listed || t.firedInOutage() || t.due-l.front().due < justFired {
		return l.ready
	}
	return 2*rankIn(l.stops, t.tag.place()) + 1
}

// took counts the orders that a batch has got by one turn, which a stop may have had by passing.
func (l *line) took(orders int, passing bool) {
	if passing {
		orders = -orders
	}
	l.passes = min(l.passes+orders, mostPasses)
}
