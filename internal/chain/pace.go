package chain

import "time"

// Timestamps are whole seconds, so a block time is measured over at least PaceSpan, and over paceBlocks.
const (
	PaceSpan   = 10 * time.Second
	paceBlocks = 5
	// paceSlack is the factor by which a block time may be off before it counts as another.
	paceSlack = 1.5
)

// Pace returns the block time that so many blocks in so many seconds show, or zero if they are too few, or the chain's blocks may not come steadily.
func (p *Profile) Pace(blocks, seconds uint64) time.Duration {
	span, steady := time.Duration(min(seconds, 1<<32))*time.Second, p.EmptyBlocks || p.Idling == NeverIdles
	if !steady || blocks < paceBlocks || span < PaceSpan {
		return 0
	}
	return max(span/time.Duration(blocks), time.Millisecond)
}

// SamePace reports whether two block times are about equal.
func SamePace(a, b time.Duration) bool { return float64(max(a, b)) < paceSlack*float64(min(a, b)) }
