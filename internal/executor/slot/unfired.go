package slot

import (
	"slices"
	"time"

	"github.com/kestrel-perps/kestrel/internal/order"
)

// A signed stop has fired, has unfired, or is not known to have done either, as while the follower is short of its block.
// Only the first may go whatever its trigger reads, and only the second may lose its try for what that reads.

const (
	// firedFor is how long a signed order's trigger is taken to hold.
	firedFor = time.Minute
	// firedMargin is for the check and the write, so that the signature too is within that time.
	firedMargin = 2 * time.Second
)

// HasFired reports whether the slot's call may be signed or sent again whatever its trigger reads now.
func (s *Slot) HasFired(v *View, now order.Interval) bool {
	const lasts = firedFor - firedMargin
	first := &s.Order.Attempts[0]
	// While the time is disputed, a signature is dated by the leader's own clock, which may be hours ahead. The chain's time is not,
	// but it stands still between blocks.
	byChain := first.Made == 0 || above(v.Head.Time, first.Made) < uint64(lasts/time.Second)
	byStores := first.At.Add(-firedMargin) <= now.Latest && now.Latest < first.At.Add(lasts)
	return !s.hasUnfired(v) && first.Checked.Number <= v.Progress.Cursor && byChain && byStores
}

// hasUnfired reports whether a reorg has removed the block that fired the stop, or its minute is surely over.
func (s *Slot) hasUnfired(v *View) bool {
	_, removed := slices.BinarySearch(v.Progress.Unfired, s.Order.Nonce)
	return removed || v.Now-s.signedAt >= firedFor-firedMargin
}

// Confirm says that two endpoints bear out the false trigger that has just barred the call.
func (s *Slot) Confirm() { s.verdict = s.Barred }

// hasVerdict reports whether that still bars a stop that has unfired. It has its patience all the same, since nothing can show that
// no pool holds it. See journal/bug-479-early-noop-after-a-passing-failure.md.
func (s *Slot) hasVerdict(v *View) bool {
	return s.Barred != nil && s.Barred == s.verdict && s.hasUnfired(v)
}
