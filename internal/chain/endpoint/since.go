package endpoint

import (
	"slices"
	"time"
)

// A client may have seen a block that every honest endpoint still lacks, and a wrong one can hide what that changed.
// So a new order's conditions are read on no block that had been followed by another when the order came. See journal/blocks-since-an-order.md.

// promptDelay is how long after the latest moment at which a block can have been made its first sighting still dates it.
const promptDelay = 50 * time.Millisecond

// Since returns the oldest block that a quorum has shown, and that no other had followed by a time. It reports false if there is none yet.
func (s *Set) Since(at time.Time) (number uint64, found bool) {
	if s.quorum() < 2 {
		return 0, true
	}
	// Where blocks come on demand, no time passes that would show a hidden one. Only those that an endpoint shows are waited for.
	onDemand := slices.ContainsFunc(s.all, s.mayIdle)
	for i := range s.recent {
		block := &s.recent[i]
		second := endOfSecond(block.Time).Add(-time.Second)
		if onDemand && (second.After(at) || block.BlockRef == s.head.BlockRef) || !onDemand && s.stoodAt(block, second, at) {
			if s.vouched(block) {
				return block.Number, true
			}
		}
	}
	return 0, false
}

// stoodAt reports whether the next block was not yet due at a time. A block's timestamp gives only the second that it was made in,
// and those that share one are a block time apart. It is dated by its first sighting, unless that shows the endpoints to be late,
// or any has shown a higher one, which may have come early. So a false head costs an order no more than the rounding.
func (s *Set) stoodAt(block *sighting, second, at time.Time) bool {
	pace := s.profile.BlockTime
	if at.Sub(second) >= pace+time.Second {
		return false
	}
	made := second.Add(time.Duration(s.placeInSecond(block)) * pace)
	latest := earlier(made.Add(pace), second.Add(time.Second))
	if block.shownAt.Before(latest.Add(promptDelay)) && !slices.ContainsFunc(s.recent, func(other sighting) bool { return other.Number > block.Number }) {
		made = later(made, earlier(block.shownAt, latest))
	}
	return at.Sub(made) < pace
}

// placeInSecond returns how many blocks are known to have come before one with its timestamp, up to as many as the profile fits in a second.
func (s *Set) placeInSecond(block *sighting) (before uint64) {
	for i := range s.recent {
		if other := &s.recent[i]; other.Time == block.Time && other.Number+before < block.Number && s.vouched(other) {
			before = block.Number - other.Number
		}
	}
	return min(before, uint64((time.Second-1)/max(s.profile.BlockTime, 1)))
}

// vouched reports whether a quorum has come as far as a block. Endpoints that are polled may never show the same ones.
func (s *Set) vouched(block *sighting) bool {
	count := 0
	for _, e := range s.all {
		if !e.wrong() && e.Has(block.BlockRef) && !e.contradicts(block.BlockRef) {
			count++
		}
	}
	return count >= s.quorum()
}
