package ledger

import (
	"github.com/tidwall/btree"

	"github.com/kestrel-perps/kestrel/internal/order"
)

// A rest after skips or delays only spaces an order's tries, so it needs no agreed time. From ownRestsFrom the leader's clock ends it
// while the time is disputed, and one that a wrong clock has dated ahead ends at once. See journal/bug-995-a-rest-while-the-time-is-disputed.md.

const ownRestsFrom = 9

// rests indexes the orders that wait for nothing else, by when their rests began and when they end.
type rests struct{ began, ends *btree.BTreeG[timer] }

// restOf returns the check after which an order, which may be nil, rests so. Otherwise it returns nil.
func restOf(o *order.Order) *order.LastCheck {
	if o == nil || !o.Scheduled || o.LastCheck == nil || o.LastCheck.RestUntil == 0 || len(o.Tries) == 0 || o.Failure != nil || o.Hold != 0 || o.Dependency.Waits() {
		return nil
	}
	hasStarted := o.Spec.NotBefore == 0 || o.Tries[len(o.Tries)-1].Revision == o.Spec.Revision
	if !hasStarted || !resident(o) || lacksRest(o) {
		return nil
	}
	return o.LastCheck
}

func (r *rests) keep(o *order.Order, kept bool) {
	check := restOf(o)
	if check == nil {
		return
	}
	if r.began == nil {
		r.began, r.ends = NewTree(timer.before), NewTree(timer.before)
	}
	keep(r.began, timer{check.At, o.ID}, kept)
	keep(r.ends, timer{check.RestUntil, o.ID}, kept)
}

// over returns an order whose rest is over although its timer has not run, or zero.
func (r *rests) over(now order.Time, disputed bool) order.ID {
	if r.began == nil || r.began.Len() == 0 {
		return 0
	}
	if last, _ := r.began.Max(); now < last.at.Add(-maxRest) {
		return last.id
	}
	if next, _ := r.ends.Min(); disputed && next.at <= now {
		return next.id
	}
	return 0
}

func (l *Ledger) endRests() {
	for left := timersPerApply; left > 0 && l.version >= ownRestsFrom && !l.sweeping(holding); left-- {
		id := l.rests.over(l.now, l.time == order.AnyTime)
		if id == 0 {
			return
		}
		l.update(l.order(id), func(o *order.Order) { o.State, o.Scheduled = startState(o.Spec), false })
	}
}

// HasRestsToEnd reports whether a command with this time would end any.
func (l *Ledger) HasRestsToEnd(now order.Time, margin order.Margin) bool {
	return l.Version() >= ownRestsFrom && l.rests.over(now, margin.Disputed) != 0
}
