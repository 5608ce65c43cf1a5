package lane

import (
	"time"

	"github.com/kestrel-perps/kestrel/internal/chain/hedge"
)

// A check that begins within a round trip of the next block's news finds that the endpoints have that block, and must be repeated.
// Waiting for the block takes less time than the repeat, and no calls. See journal/calls-of-a-cascade.md.

// beat is what a lane knows of when a check would be outrun.
type beat struct {
	// headAt is when it learnt of its head.
	headAt time.Duration
	// asks learns how long the endpoints take to say what they serve.
	asks hedge.Policy
}

func newBeat(maxCheckAge time.Duration) beat {
	return beat{asks: hedge.Policy{Limits: hedge.Limits{Least: maxCheckAge / 8}}}
}

// awaitsBlock reports whether a batch's check is better begun on the next block.
func (l *Lane) awaitsBlock(b *batch) bool {
	trip, blockTime := l.beat.asks.RoundTrip(), l.cfg.Profile.BlockTime
	dueIn := l.beat.headAt + blockTime - l.now
	imminent := dueIn <= trip && -dueIn < min(trip, blockTime/4)
	isRepeat := b.Items[0].Served != 0 // That need not reach a newer block.
	wouldTake := l.now + max(dueIn, 0) - b.since + trip + l.signing.hedge.RoundTrip()
	hasWaited := l.beat.headAt > b.since
	return imminent && trip < blockTime && !isRepeat && !hasWaited && wouldTake < l.cfg.MaxCheckAge*2/3
}
