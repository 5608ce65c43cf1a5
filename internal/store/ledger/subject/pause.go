package subject

import (
	"cmp"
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
	r.Reverts += run.uncounted(o)
	switch {
	case o.State == order.Confirmed:
		r.Successes, r.Failures, r.Reverts = append(r.Successes, cmp.Or(run.TradedAt, o.EndedAt)), 0, 0
	case o.Failure.Reason == order.Reverted:
		r.Reverts++
	case o.Failure.Reason == order.Expired && o.EndedAt.Sub(o.AcceptedAt) >= longLife:
	case run.Version == r.Version:
		r.Failures++
	}
	r.EndedAt = max(r.EndedAt, o.EndedAt)
}

// uncounted returns how many of a run's reverts its record has yet to count.
func (run *Run) uncounted(o *order.Order) int { return max(o.Reverts()-run.Reverts, 0) }

// countReverts takes those of the open runs. So a run that retries is paced as a series of runs would be.
func (r *Record) countReverts(now order.Time, world World) {
	for i := 0; i < len(r.Open) && keepsRuns(world); i++ {
		run := &r.Open[i]
		if more := run.uncounted(world.Run(run.ID)); more > 0 {
			run.Reverts, r.Reverts, r.EndedAt = run.Reverts+more, r.Reverts+more, now
		}
	}
}

// noteTrades gives each success a time that neither its finality nor new terms can move.
func (r *Record) noteTrades(now order.Time, world World) {
	for i := 0; i < len(r.Open) && keepsRuns(world); i++ {
		if run := &r.Open[i]; succeeded(world.Run(run.ID)) {
			run.TradedAt = cmp.Or(run.TradedAt, now)
		} else {
			run.TradedAt = 0
		}
	}
}

// pausesFrom returns when the pause after many successes begins.
func (r *Record) pausesFrom(unfinal int, world World) (from order.Time) {
	switch {
	case keepsRuns(world):
		for _, at := range r.Successes {
			from = max(from, at)
		}
		for _, run := range r.Open {
			from = max(from, run.TradedAt)
		}
		return from
	case unfinal > 0:
		return max(r.EndedAt, r.SinceAt)
	}
	return r.EndedAt
}

// countWithdrawal takes a no-op as a revert. It is paid for too, and costs the carrier's other members their tries.
func (r *Record) countWithdrawal(now order.Time) { r.Reverts, r.EndedAt = r.Reverts+1, now }

// AfterWithdrawal returns the record once a run has been withdrawn without a new answer.
func (r *Record) AfterWithdrawal(now order.Time) *Record {
	fresh := *r
	fresh.countWithdrawal(now)
	return &fresh
}

// pauseEnd returns zero for fewer steps than none.
func pauseEnd(from order.Time, steps int, first, longest time.Duration) order.Time {
	if steps < 0 {
		return 0
	}
	return from.Add(min(first<<min(steps, 20), longest))
}

// pauseAfterFailures returns when the next try may be made, and why not sooner.
func (r *Record) pauseAfterFailures() (until order.Time, why string) {
	until = pauseEnd(r.EndedAt, r.Failures-2, firstFailurePause, longestFailurePause)
	if paid := pauseEnd(r.EndedAt, r.Reverts-freeReverts, firstPaidPause, longestPaidPause); paid > until {
		return paid, "its runs keep reverting on chain"
	}
	return until, "its runs keep failing"
}

// pause returns when the next run may be made, and why not sooner. unfinal counts the open runs that have succeeded.
func (r *Record) pause(unfinal int, now order.Time, world World) (until order.Time, why string) {
	r.Successes = slices.DeleteFunc(r.Successes, func(at order.Time) bool { return now.Sub(at) > successWindow })
	until, why = r.pauseAfterFailures()
	if end := pauseEnd(r.pausesFrom(unfinal, world), len(r.Successes)+unfinal-freeSuccesses, firstPaidPause, longestPaidPause); end > until {
		return end, "it has traded many times within an hour"
	}
	return until, why
}
