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

// verdict is a run of checks in which two endpoints have shown a stop's trigger false.
type verdict struct {
	// failure is what the last of them barred the call with. That ended at a time, and was on a block.
	failure *order.Failure
	at      time.Duration
	block   uint64
	// graceUntil is when the run is too long to be a passing matter.
	graceUntil time.Duration
}

// reaches reports whether the run has gone on until now, or until a block. A call that nodes hold is not checked, so its run may end unseen.
func (d *verdict) reaches(block uint64, now time.Duration) bool {
	return d.failure != nil && (block <= d.block || now-d.at <= actsWithin)
}

// Confirm says that two endpoints bear out the false trigger that has just barred the call, on a block.
func (s *Slot) Confirm(block uint64, now, graceUntil time.Duration) {
	if s.verdict.reaches(above(block, 1), now) {
		graceUntil = s.verdict.graceUntil
	}
	s.verdict = verdict{failure: s.Barred, at: now, block: block, graceUntil: max(graceUntil, s.GraceUntil)}
}

func (s *Slot) hasVerdict(v *View) bool {
	return s.Barred != nil && s.Barred == s.verdict.failure && s.hasUnfired(v)
}

// isKeptBack reports whether no node holds a call, and a verdict that has outlasted its grace keeps it from being sent.
func (s *Slot) isKeptBack(v *View) bool {
	lasts := s.verdict.reaches(v.Head.Number, v.Now) && v.Now >= s.verdict.graceUntil
	return s.hasVerdict(v) && lasts && s.State(v) == Unsent && s.isMissing(v)
}

// isMissing reports whether a pending nonce shows that nodes lack the slot's call. It says nothing of one behind a gap,
// which only a sequencer is sure to drop. Nothing shows what a private pool holds.
func (s *Slot) isMissing(v *View) bool {
	return v.ShowsPool && (s.Order.Nonce == v.Pending || s.Order.Nonce > v.Pending && !v.Profile.Replacement)
}
