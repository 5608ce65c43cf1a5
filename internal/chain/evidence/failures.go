// Package evidence decides when a failed check counts against its order. The leader asks for an order
// that is unsigned, and a lane for one that is signed.
package evidence

import (
	"fmt"
	"math"
	"time"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

const (
	// chainClockError is how far a chain's timestamps may be ahead of the true time.
	chainClockError = time.Second
	// maxRetry is the longest wait for the next check, unless blocks take longer.
	maxRetry = time.Second
)

// Strength says whether a failed check counts against its order, or else what it lacks.
type Strength uint8

// The strengths, in the order in which a failure passes through them.
const (
	// Lone has been seen on one block only.
	Lone Strength = iota + 1
	// Old is on a block that may have been made before the order fell due.
	Old
	// Frozen rests on appended bytes whose source may be at fault, and has yet to wait for others.
	Frozen
	// Unconfirmed rests on one endpoint or one address, and needs a cross-check.
	Unconfirmed
	// Senders is a revert that the same call does not give from another address.
	Senders
	// Own counts.
	Own
)

// Due is when an order fell due. No block that its client had seen is from after then.
type Due struct {
	At time.Duration
	// Latest bounds the true time at At. It is zero while the stores disagree.
	Latest order.Time
	// Named means that the client named the newest block that it had seen, which no check goes below.
	Named bool
}

// DueAt returns when an order fell due, from the monotonic time then and both clocks now.
func DueAt(spec *order.Spec, at, now time.Duration, wall order.Interval) Due {
	due := Due{At: at, Named: spec.MinBlock != 0 && spec.NotBefore == 0}
	if wall != order.AnyTime {
		due.Latest = wall.Latest.Add(at - now)
	}
	return due
}

// precedes reports whether a check's block is known to be no older than any that the client had seen.
// Without empty blocks no timestamp need ever show it, but a head stays current only for MaxHeadAge.
func (d Due) precedes(v *wire.Verdict, began time.Duration) bool {
	stamped := d.Latest != 0 && v.Made > uint64(d.Latest.Add(chainClockError).Std().Unix())
	return d.Named || stamped || began >= d.At+v.MaxHeadAge+chainClockError
}

// Failures follows one order's failed checks until one counts. The zero value has seen none.
// Times are on the owner's monotonic clock.
type Failures struct {
	Strength Strength
	// The order should be checked again at RetryAt, or when the chain reaches RetryBlock if that is set.
	RetryAt    time.Duration
	RetryBlock uint64
	// Since is when the part that failed last began to fail.
	Since time.Duration
	// runs has each part that has failed, and has not been seen to hold since.
	runs    []run
	fetches fetches
}

// run is when a part first failed, and on which block.
type run struct {
	part  part
	since time.Duration
	block uint64
}

// part is a precondition's index, the trigger or the call. A check names the first that fails.
type part int

const (
	trigger part = math.MaxInt32 - 1 + iota
	call
)

func partOf(failure *order.Failure) (p part) {
	if failure.Reason != order.PreconditionFailed {
		return call
	}
	if _, err := fmt.Sscanf(failure.Detail, "preconditions[%d]", &p); err != nil {
		return trigger
	}
	return p
}

// runOf notes a failure, which shows that the parts before it held, and returns the run that it belongs to.
func (f *Failures) runOf(v *wire.Verdict, began time.Duration) run {
	failed := partOf(&v.Failure)
	for len(f.runs) > 0 && f.runs[0].part < failed {
		f.runs = f.runs[1:]
	}
	if len(f.runs) == 0 || f.runs[0].part != failed {
		f.runs = append([]run{{failed, began, v.Block}}, f.runs...)
	}
	return f.runs[0]
}

// Weigh is the one rule for when a failed check counts: the same part has failed again on a later block, that block
// was made after the order fell due, it has waited for other appended bytes, and a cross-check has confirmed it.
// Where no block comes, the same one a block time later is a later one. began is no later than the start of the check.
func (f *Failures) Weigh(v *wire.Verdict, due Due, began, now time.Duration) Strength {
	first := f.runOf(v, began)
	switch f.Since = first.since; {
	case v.Block <= first.block && began < f.Since+v.BlockTime:
		f.Strength = Lone
	case !due.precedes(v, began):
		f.Strength = Old
	case f.fetches.frozen:
		f.Strength = Frozen
	case v.Support == wire.Refuted:
		f.Strength = Senders
	case v.Support == wire.Confirmed:
		f.Strength = Own
	case f.Strength != Senders: // Only another cross-check can end that.
		f.Strength = Unconfirmed
	}
	// Checks thin out as time passes, since nearly every one now fails in the end.
	wait := min(now-f.Since, maxRetry)
	if f.Strength >= Unconfirmed {
		wait = maxRetry
	}
	f.RetryAt, f.RetryBlock = now+max(wait, v.BlockTime), 0
	if wait <= v.BlockTime {
		f.RetryBlock = v.Block + 1
	}
	return f.Strength
}

// Interrupt takes a check that showed nothing of the order. A failure must then be repeated afresh, but its wait for other bytes goes on.
func (f *Failures) Interrupt() { *f = Failures{fetches: fetches{wait: f.fetches.wait}} }

// Waits reports whether another check would come too soon.
func (f *Failures) Waits(head uint64, now time.Duration) bool {
	return now < f.RetryAt && (f.RetryBlock == 0 || head < f.RetryBlock)
}
