package ledger

import "github.com/kestrel-perps/kestrel/internal/order"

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
	case !resident(o) || o.Failure != nil:
		return timer{}
	case o.Early:
		return timer{o.Spec.NotBefore, o.ID}
	case o.Deadline != 0:
		return timer{o.Deadline + 1, o.ID}
	}
	return timer{}
}

func (l *Ledger) runTimers() {
	for range timersPerApply {
		next, ok := l.timers.Min()
		if !ok || next.at > l.now {
			return
		}
		if o := l.order(next.id); o.ExpiredAt(l.now) {
			l.stop(o, o.Expiry())
		} else {
			l.update(o, func(o *order.Order) { o.State, o.Early = startState(o.Spec), false })
		}
	}
}

// Due reports whether a command at time now would have work to do, even without operations.
func (l *Ledger) Due(now order.Time) bool {
	if next, ok := l.timers.Min(); ok && next.at <= now {
		return true
	}
	return l.unsettled
}
