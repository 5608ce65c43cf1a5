package subject

import (
	"slices"
	"time"

	"github.com/kestrel-perps/kestrel/internal/order"
)

const (
	// Gas is paid for freeReverts, and for freeSuccesses within successWindow, without a pause. Anyone can make a subject that wants more.
	freeReverts, freeSuccesses = 3, 8
	successWindow              = time.Hour
	firstPaidPause             = 15 * time.Second
	longestPaidPause           = time.Hour
	// A run that fails unsigned costs only a key and a check, so its pauses are short. They begin with a version's second failure.
	firstFailurePause   = time.Second
	longestFailurePause = 5 * time.Minute
	// One that expires after longLife has paced itself, and its subject should not go unarmed for that.
	longLife = 30 * time.Second
)

// countEnd takes a run that has ended.
func (r *Record) countEnd(run Run, o *order.Order) {
	r.Reverts += o.Reverts()
	switch {
	case o.State == order.Confirmed:
		r.Successes, r.Failures, r.Reverts = append(r.Successes, o.EndedAt), 0, 0
	case o.Failure.Reason == order.Reverted:
		r.Reverts++
	case o.Failure.Reason == order.Expired && o.EndedAt.Sub(o.AcceptedAt) >= longLife:
	case run.Version == r.Version:
		r.Failures++
	}
	r.EndedAt = max(r.EndedAt, o.EndedAt)
}

// pause returns when the next run may be made, and why not sooner. unfinal counts the open runs that have succeeded.
func (r *Record) pause(unfinal int, now order.Time) (until order.Time, why string) {
	r.Successes = slices.DeleteFunc(r.Successes, func(at order.Time) bool { return now.Sub(at) > successWindow })
	from := r.EndedAt
	if unfinal > 0 {
		from = max(from, r.SinceAt)
	}
	consider := func(from order.Time, steps int, first, longest time.Duration, cause string) {
		if steps < 0 {
			return
		}
		if end := from.Add(min(first<<min(steps, 20), longest)); end > until {
			until, why = end, cause
		}
	}
	consider(r.EndedAt, r.Failures-2, firstFailurePause, longestFailurePause, "its runs keep failing")
	consider(r.EndedAt, r.Reverts-freeReverts, firstPaidPause, longestPaidPause, "its runs keep reverting on chain")
	consider(from, len(r.Successes)+unfinal-freeSuccesses, firstPaidPause, longestPaidPause, "it has traded many times within an hour")
	return until, why
}
