package ledger

import (
	"math"
	"strings"

	"github.com/kestrel-perps/kestrel/internal/order"
)

// Beginning a recovery, ending it and releasing its orders each change every unsigned order. A million would
// take seconds, in which the leader would lose its term. So from version 4 on, a sweep goes through them by ID
// over many commands. Until it has held an order, nothing else may end that order, free it or sign it.

// sweptPerApply is how many unsigned orders one command's sweeps look at.
const sweptPerApply = 4096

// sweepKind is what a sweep does. The values are stored on disk.
type sweepKind uint8

const (
	holding sweepKind = iota + 1
	endingDoubt
	releasing
)

// startSweep takes the first steps at once, which are all there are in a small shard.
func (l *Ledger) startSweep(kind sweepKind, prefix string) {
	l.recovery.Sweeps = append(l.recovery.Sweeps, sweep{Kind: kind, Prefix: prefix, Next: 1, Last: l.meta.LastOrder})
	l.runSweeps()
}

// sweeping reports whether a sweep of a kind is under way. Only releasing ever waits behind another.
func (l *Ledger) sweeping(kind sweepKind) bool {
	return len(l.recovery.Sweeps) > 0 && l.recovery.Sweeps[0].Kind == kind
}

// awaitsHold reports whether a recovery has yet to hold an order.
func (l *Ledger) awaitsHold(o *order.Order) bool {
	return l.sweeping(holding) && o != nil && o.State <= order.Queued && l.recovery.Sweeps[0].Next <= o.ID && o.ID <= l.recovery.Sweeps[0].Last
}

func (l *Ledger) runSweeps() {
	r, left := &l.recovery, sweptPerApply
	if l.version < 4 {
		left = math.MaxInt
	}
	for len(r.Sweeps) > 0 {
		s := &r.Sweeps[0]
		if !l.sweepUnsigned(&s.Next, s.Last, &left, l.stepOf(s)) {
			return
		}
		if s.Kind == endingDoubt {
			l.dropSettledClaims()
		}
		r.Sweeps = r.Sweeps[1:]
	}
}

// sweepUnsigned takes a step for as many unsigned orders as are left, from next to last, and reports whether that was all.
func (l *Ledger) sweepUnsigned(next *order.ID, last order.ID, left *int, step func(*order.Order)) (done bool) {
	for ; *next <= last; *next++ {
		// Which ended orders are in memory differs between replicas, so only unsigned ones count.
		if vacant := l.orders.byID.vacantTo(*next); vacant != 0 {
			*next = min(last, vacant)
		} else if e := l.orders.byID.get(*next); e != nil && e.order.State <= order.Queued {
			if *left--; *left < 0 {
				return false
			}
			step(e.order)
		}
	}
	return true
}

// stepOf returns what a sweep does to each unsigned order.
func (l *Ledger) stepOf(s *sweep) func(*order.Order) {
	switch s.Kind {
	case holding:
		return func(o *order.Order) { l.update(o, func(o *order.Order) { hold(o, order.InDoubt) }) }
	case endingDoubt:
		return func(o *order.Order) {
			if heldInDoubt(o) && !l.suspected(o.Spec) { // Somebody may have used a key since the recovery ended.
				l.endDoubt(o)
			}
		}
	default:
		return func(o *order.Order) {
			if o.Failure == nil && strings.HasPrefix(o.Spec.Key, s.Prefix) {
				l.release(o)
			}
		}
	}
}
