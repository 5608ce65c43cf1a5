package schedule

import (
	"cmp"
	"time"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// A chain may change its block time, and a preset be wrong. So the scheduler goes by the one that it sees, once steadySpans in a
// row have shown it. A halt, or a burst of blocks after one, shows in a single span.
const steadySpans = 3

type blockTimer struct {
	configured *chain.Profile
	// The present span began with a block at a time.
	block, time uint64
	// pace is what the last span showed, and alike how many in a row have shown about that.
	pace  time.Duration
	alike int
	// seen, unless zero, takes the place of the configured block time.
	seen time.Duration
	// So many blocks have had the newest timestamp, which is second, and the one before.
	second                   uint64
	thisSecond, secondBefore int
}

// hurries reports whether a second has just had more blocks than the block time allows. Nitro closes a full one early, and then
// makes twice as many. That is over long before a span would show it. See journal/second-guard.md.
func (b *blockTimer) hurries() bool {
	usual := cmp.Or(b.seen, b.configured.BlockTime)
	return usual < time.Second && time.Duration(max(b.thisSecond, b.secondBefore)-1)*usual >= time.Second
}

// see takes the next block, and returns the profile to go by.
func (b *blockTimer) see(load *wire.Load) *chain.Profile {
	if load.Time != b.second {
		b.second, b.thisSecond, b.secondBefore = load.Time, 0, b.thisSecond
	}
	b.thisSecond++
	if b.block == 0 || load.Block < b.block || load.Time < b.time {
		b.block, b.time = load.Block, load.Time
	}
	if pace := b.configured.Pace(load.Block-b.block, load.Time-b.time); pace != 0 {
		b.endSpan(load, pace)
	}
	if b.seen == 0 {
		return b.configured
	}
	profile := *b.configured
	profile.BlockTime = b.seen
	return &profile
}

func (b *blockTimer) endSpan(load *wire.Load, pace time.Duration) {
	if !chain.SamePace(pace, b.pace) {
		b.alike = 0
	}
	b.block, b.time, b.pace, b.alike = load.Block, load.Time, pace, b.alike+1
	switch {
	case chain.SamePace(pace, b.configured.BlockTime):
		b.seen = 0
	case b.alike >= steadySpans:
		b.seen = pace
	}
}
