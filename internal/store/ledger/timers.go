package ledger

import (
	"math"

	"github.com/kestrel-perps/kestrel/internal/order"
)

// timersPerApply bounds a command's time when many orders fall due or expire together.
const timersPerApply = 4096

// timer is the next moment at which the clock changes an order.
type timer struct {
	at order.Time
	id order.ID
}

func (a timer) before(b timer) bool { return a.at < b.at || a.at == b.at && a.id < b.id }

func timerOf(o *order.Order) timer {
	switch {
	case !resident(o) || heldInDoubt(o) || o.Hold == order.Unreplayed:
		return timer{}
	case o.Failure != nil && (o.SignedIn == 0 || !outranks(order.Expired, o)):
		return timer{}
	case lacksDeadline(o):
		return timer{1, o.ID} // As soon as the time is agreed.
	case o.Scheduled && o.Hold == 0 && !o.Dependency.Waits():
		return timer{startsAt(o), o.ID}
	case o.Deadline != 0 && o.Deadline < math.MaxInt64:
		return timer{o.Deadline + 1, o.ID}
	}
	return timer{}
}

// lacksDeadline reports whether an order is owed the default deadline.
func lacksDeadline(o *order.Order) bool { return o.Deadline == 0 && getsDefaultDeadline(o) }

func getsDefaultDeadline(o *order.Order) bool {
	return o.Spec.ExpiresAt == 0 && o.Spec.Trigger == nil && !liftsDeadline(o.Dependency) && !o.IsCarrier()
}

// defaultDeadline returns zero while the time is disputed.
func (l *Ledger) defaultDeadline() order.Time {
	if l.time == order.AnyTime {
		return 0
	}
	return l.time.Latest.Add(defaultLifetime)
}

func (l *Ledger) runTimers() {
	l.endRests()
	for range timersPerApply {
		next, ok := l.timers.Min()
		if !ok || next.at > l.time.Earliest || l.sweeping(holding) {
			return
		}
		switch o := l.order(next.id); {
		case lacksDeadline(o):
			l.update(o, func(o *order.Order) { o.Deadline = l.defaultDeadline() })
		case o.ExpiredAt(l.time.Earliest):
			l.stop(o, o.Expiry())
		default:
			l.update(o, func(o *order.Order) { o.State, o.Scheduled = startState(o.Spec), false })
		}
	}
}

// HasWork reports whether a command whose earliest time is now would have work to do, even without operations.
func (l *Ledger) HasWork(now order.Time) bool {
	if next, ok := l.timers.Min(); ok && next.at <= now {
		return true
	}
	return l.unsettled || len(l.meta.Superseding) > 0 || len(l.recovery.Sweeps) > 0 || l.dependents.stale.Len() > 0 || l.watches.removing() != nil || l.firstLifted() >= 0
}
