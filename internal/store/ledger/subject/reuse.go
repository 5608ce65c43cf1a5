package subject

import (
	"slices"

	"github.com/kestrel-perps/kestrel/internal/order"
)

// All the tries of one order share a ticket, so the guard lets only one of them succeed. Another order of the subject must wait until they are final.
// So a subject keeps its run through reverts, no-ops and new versions, and only a success calls for the next. See journal/one-run-until-a-trade.md.

const (
	// KeepsRunsFrom is the version from which it does.
	KeepsRunsFrom = 9
	// GuardedRetries is a guarded run's retry_reverts, and the most that an order may have. Its subject's pauses are the real limit.
	GuardedRetries = 100
)

func keepsRuns(world World) bool { return world.LedgerVersion() >= KeepsRunsFrom }

// IsWithdrawable reports whether a run's tries can be stopped without the run.
func IsWithdrawable(o *order.Order, world World) bool {
	return keepsRuns(world) && (o.IsMember() || o.HasOpenTry())
}

// UnstoppedCarriers returns those that could still make a guarded run's call.
func UnstoppedCarriers(o *order.Order, world World) (carriers []*order.Order) {
	for try := range o.AllTries {
		if !try.Open || try.Inclusion.Outcome != 0 {
			continue
		}
		if carrier := world.Run(try.Seat.Carrier); carrier.Failure == nil || carrier.Failure.Reason.MayPass() {
			carriers = append(carriers, carrier)
		}
	}
	return carriers
}

func isCancelled(o *order.Order) bool {
	return o.Failure != nil && o.Failure.Reason == order.Cancelled && !succeeded(o)
}

// IsDoomed reports whether a run has failed its check, and is to end once the earlier orders of its subject are final.
func IsDoomed(o *order.Order) bool {
	return o.State == order.Queued && o.LastCheck != nil && o.LastCheck.Doom != nil
}

// isSpent reports whether an unsigned run needs a revision on the same terms: it only waits to fail, or dates from when runs had no retries.
func isSpent(o *order.Order) bool {
	return !o.HasSlot() && o.Hold == 0 && (o.Failure != nil || IsDoomed(o) || o.Spec.Guarded && o.Spec.RetryReverts == 0)
}

// hasPaidForAnother reports whether another version's tries have spent some of a run's max_fee. Once those are final, a new run has all of it.
func (run *Run) hasPaidForAnother(o *order.Order) bool {
	return !o.Spec.MaxFee.IsZero() && o.Hold == 0 && !o.HasUndoneTry() && slices.ContainsFunc(o.Tries, func(try order.Try) bool {
		return try.Revision < run.VersionFrom && !try.Spent().IsZero()
	})
}

// runFor returns the open run that is to make an answer's trade, or nil.
func (r *Record) runFor(on Occasion, world World) *Run {
	if !keepsRuns(world) {
		return r.RunOf(on.Version)
	}
	isOwn := func(run Run, o *order.Order) bool { // An earlier revision may have made another version's trade.
		return run.Version == on.Version && (!succeeded(o) || o.Spec.OCO == on.Spec.OCO)
	}
	isFree := func(o *order.Order) bool {
		return !o.HasSlot() && !isCancelled(o) && !o.HasUndoneTry() && (o.Hold == 0 || o.Hold == order.Unreplayed)
	}
	first := func(chosen func(Run, *order.Order) bool) order.ID {
		if i := slices.IndexFunc(r.Open, func(run Run) bool { return chosen(run, world.Run(run.ID)) }); i >= 0 {
			return r.Open[i].ID
		}
		return 0
	}
	// The oldest run with a try that is not final has the subject's turn, and any other would wait for it.
	if id := first(func(run Run, o *order.Order) bool { return signed(o) && (isOwn(run, o) || isFree(o)) }); id != 0 {
		return r.run(id)
	}
	if id := first(isOwn); id != 0 {
		return r.run(id)
	}
	// One that has been tried has spent some of its limits, and holds up no other.
	return r.run(first(func(_ Run, o *order.Order) bool { return isFree(o) && len(o.Tries) == 0 }))
}

// awaitMisses shows an armed subject as cooling while a try that took no effect bars any other until it is final, as a plain one does.
func (r *Record) awaitMisses(world World) {
	if keepsRuns(world) && r.State == order.Armed && slices.ContainsFunc(r.Open, func(run Run) bool {
		o := world.Run(run.ID)
		return o.State == order.Included && !succeeded(o)
	}) {
		r.show(order.Cooling, "its last try took no effect, and the next waits until that is final")
	}
}
