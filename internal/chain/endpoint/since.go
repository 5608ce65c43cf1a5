package endpoint

import (
	"slices"
	"time"
)

// A client may have seen a block that every honest endpoint still lacks, and a wrong one can hide what that changed.
// So a new order's conditions are read on no block that had been followed by another when the order came. See journal/blocks-since-an-order.md.

// Since returns the oldest block that a quorum has shown, and that no other had followed by a time. It reports false if there is none yet.
func (s *Set) Since(at time.Time) (number uint64, found bool) {
	if s.quorum() < 2 {
		return 0, true
	}
	// Where blocks come on demand, no time passes that would show a hidden one. Only those that an endpoint shows are waited for.
	onDemand := slices.ContainsFunc(s.all, s.mayIdle)
	for i := range s.recent {
		block := &s.recent[i]
		made := endOfSecond(block.Time).Add(-time.Second)
		if onDemand && (made.After(at) || block.BlockRef == s.head.BlockRef) || !onDemand && s.stoodFor(block, at.Sub(made)) {
			if s.vouched(block) {
				return block.Number, true
			}
		}
	}
	return 0, false
}

// stoodFor reports whether the next block was not yet due so long after a block's timestamp. Those that share a timestamp are a block time apart.
func (s *Set) stoodFor(block *sighting, span time.Duration) bool {
	if pace := s.profile.BlockTime; span < pace || span >= time.Second {
		return span < pace
	}
	before := uint64(span / s.profile.BlockTime)
	return slices.ContainsFunc(s.recent, func(earlier sighting) bool {
		return earlier.Time == block.Time && earlier.Number+before <= block.Number && s.vouched(&earlier)
	})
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
