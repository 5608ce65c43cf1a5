package ledger

import (
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// TooLate and AlreadyExpired settle a revision's fate, though an unanswered copy of it may still be on its way. Their causes can pass:
// a try becomes void, or the time is disputed. So an open order remembers them. See journal/bug-433-too-late-was-not-final.md.

// noteRefusal takes the answer to a submission, and returns it with the order as it now is.
func (l *Ledger) noteRefusal(s Submission, result wire.Result) wire.Result {
	if l.version < 7 || result.Status != wire.TooLate && result.Status != wire.AlreadyExpired {
		return result
	}
	o := l.Order(s.Spec.Key)
	if o == nil || o.Ended() {
		return result
	}
	if result.Status == wire.TooLate && l.awaitsUnfencedTry(o, s.Spec) {
		if s.Refusal == wire.Forbidden {
			return wire.Result{Status: wire.Forbidden}
		}
		return wire.Result{Status: wire.Recovering}
	}
	refused := o.RefusedSoFar()
	if result.Status == wire.AlreadyExpired {
		refused.Expiry = max(refused.Expiry, s.Spec.ExpiresAt)
	} else if !l.mayLackRevision(o) {
		refused.Revision = max(refused.Revision, s.Spec.Revision)
	}
	if refused == o.RefusedSoFar() {
		return result
	}
	if s.Refusal == wire.Forbidden { // It may not change the order, and so gets no answer that must be remembered.
		return wire.Result{Status: wire.Forbidden}
	}
	o = l.update(o, func(o *order.Order) { o.Refused = &refused })
	if result.Status == wire.TooLate {
		result.Order = order.Redact(o)
	}
	return result
}

// awaitsUnfencedTry reports whether a revision's fate hangs on a try that has outlasted a recovery. If that turns out void, the revision is saved.
func (l *Ledger) awaitsUnfencedTry(o *order.Order, spec *order.Spec) bool {
	return o.HasSlot() && l.holdAfterTry(o) != 0 && !wasTooLate(o, spec) && !hadItsOnlyTry(o)
}

// mayLackRevision reports whether a lost history may have accepted a revision of an open order. Only its replay frees that order.
func (l *Ledger) mayLackRevision(o *order.Order) bool {
	return o.Hold != 0 || o.HasSlot() && l.holdAfterTry(o) != 0
}

// wasTooLate reports whether an order has refused this revision, or a higher one.
func wasTooLate(saved *order.Order, spec *order.Spec) bool {
	return saved.NewestSpec().Revision < spec.Revision && spec.Revision <= saved.RefusedSoFar().Revision
}

// hadExpired reports whether an order has refused this revision's expiry, or a later one.
func hadExpired(saved *order.Order, spec *order.Spec) bool {
	return saved.NewestSpec().Revision < spec.Revision && spec.ExpiresAt != 0 && spec.ExpiresAt <= saved.RefusedSoFar().Expiry
}

// hasExpired reports whether a submission's time has passed. saved may be nil.
func (l *Ledger) hasExpired(saved *order.Order, spec *order.Spec) bool {
	return saved != nil && hadExpired(saved, spec) || spec.ExpiresAt != 0 && l.time.Earliest > spec.ExpiresAt && !l.mayBeReplayed(saved, spec)
}
