package check

import (
	"time"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

const (
	// chainClockError is how far a chain's timestamps may be ahead of the true time.
	chainClockError = time.Second
	// maxRetry is the longest wait for the next check, unless blocks take longer.
	maxRetry = time.Second
)

// Standing says whether a failed check counts against its order, or else what it lacks.
type Standing uint8

// The standings, in the order in which a failure passes through them.
const (
	// Lone has been seen on one block only.
	Lone Standing = iota + 1
	// Old is on a block that may have been made before the order fell due.
	Old
	// Unconfirmed rests on one endpoint or one address, and needs a hearing.
	Unconfirmed
	// Senders is a revert that the same call does not give from another address.
	Senders
	// Own counts.
	Own
)

// Evidence is one failed check.
type Evidence struct {
	wire.Support
	// Block was checked, and has the timestamp Made, in Unix seconds.
	Block, Made uint64
	// At is no later than the start of the check.
	At time.Duration
}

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
func (d Due) precedes(e Evidence, profile *chain.Profile) bool {
	stamped := d.Latest != 0 && e.Made > uint64(d.Latest.Add(chainClockError).Std().Unix())
	return d.Named || stamped || e.At >= d.At+profile.MaxHeadAge+chainClockError
}

// Doubt follows one order's failed checks until one counts. The zero Doubt has seen none.
// Times are on the owner's monotonic clock.
type Doubt struct {
	Standing Standing
	// The order should be checked again at RetryAt, or when the chain reaches RetryBlock if that is set.
	RetryAt    time.Duration
	RetryBlock uint64
	first      Evidence
}

// Since returns when the first failed check began.
func (d *Doubt) Since() time.Duration { return d.first.At }

// Weigh is the one rule for when a failed check counts: it has repeated on a later block, that block
// was made after the order fell due, and a hearing has confirmed it. Where no block comes, the same one
// a block time later is a later one.
func (d *Doubt) Weigh(e Evidence, due Due, profile *chain.Profile, now time.Duration) Standing {
	if d.Standing == 0 {
		d.first = e
	}
	switch {
	case e.Block <= d.first.Block && e.At < d.first.At+profile.BlockTime:
		d.Standing = Lone
	case !due.precedes(e, profile):
		d.Standing = Old
	case e.Support == wire.Refuted:
		d.Standing = Senders
	case e.Support == wire.Confirmed:
		d.Standing = Own
	case d.Standing != Senders: // Only another hearing can end that.
		d.Standing = Unconfirmed
	}
	// Checks thin out as the doubt ages, since nearly every one now fails in the end.
	wait := min(now-d.first.At, maxRetry)
	if d.Standing >= Unconfirmed {
		wait = maxRetry
	}
	d.RetryAt, d.RetryBlock = now+max(wait, profile.BlockTime), 0
	if wait <= profile.BlockTime {
		d.RetryBlock = e.Block + 1
	}
	return d.Standing
}

// Waits reports whether another check would come too soon.
func (d *Doubt) Waits(head uint64, now time.Duration) bool {
	return now < d.RetryAt && (d.RetryBlock == 0 || head < d.RetryBlock)
}
