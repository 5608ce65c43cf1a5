package lane

// A check that begins within a round trip of the next block's news finds that the endpoints have that block, and must be repeated.
// Waiting for the block takes less time than the repeat, and no calls. See journal/calls-of-a-cascade.md.

// awaitsBlock reports whether a batch's check is better begun on the next block.
func (l *Lane) awaitsBlock(b *batch) bool {
	trip, blockTime := l.world.RoundTrip()*5/4, l.cfg.Profile.BlockTime // Both vary a little.
	dueIn := l.headAt + blockTime - l.now
	imminent := dueIn <= trip && -dueIn < min(trip, blockTime/4)
	isRepeat := b.Items[0].Served != 0 // That need not reach a newer block.
	wouldTake := l.now + max(dueIn, 0) - b.since + trip + l.signing.hedge.RoundTrip()
	hasWaited := l.headAt > b.since
	return imminent && trip < blockTime && !isRepeat && !hasWaited && wouldTake < l.cfg.MaxCheckAge*2/3
}
