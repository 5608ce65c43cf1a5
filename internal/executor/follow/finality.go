package follow

import (
	"context"
	"time"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/order"
)

const (
	// finalityReads is how often the tag is read while a block becomes final, which delays its orders' ends by that share.
	finalityReads = 16
	// slowestFinality is the longest between two reads of it. Gaps of chain.SilenceLimit would never show
	// an endpoint that gives no final block to be silent.
	slowestFinality = chain.SilenceLimit * 3 / 4
)

// finality reads the "finalized" tag. The ledger counts depth itself.
type finality struct {
	// newest is what the last read gave, at a time and a head. It is nil after err.
	newest *order.BlockRef
	err    error
	at     time.Duration
	head   uint64
	// ahead is a final block that was above the last observation's blocks, or nil.
	ahead *order.BlockRef
}

func (f *finality) due(head chain.Head, profile *chain.Profile, idle bool, now time.Duration) bool {
	if f.newest == nil || now-f.at >= slowestFinality {
		return true
	}
	blocks := (f.head - min(f.head, f.newest.Number)) / finalityReads
	// Where no block need come, the tag may move without one.
	return !idle && (head.Number >= f.head+max(blocks, 1) || !profile.EmptyBlocks && now-f.at >= time.Duration(blocks)*profile.BlockTime)
}

func (f *finality) read(ctx context.Context, source Source, head chain.Head, now time.Duration) {
	final, err := source.Finalized(ctx)
	f.newest, f.err, f.at, f.head = &final, err, now, head.Number
	if err != nil {
		f.newest = nil
	}
}

// reached returns the final block to report with blocks that end at last. The ledger can use only one
// that it has followed, and would take the very first block for final on the word of any that is as high.
// Where finality is close behind the head, the newest may be beyond the blocks every time, so one such
// is kept until they have caught up with it.
func (f *finality) reached(last order.BlockRef, head chain.Head) *order.BlockRef {
	reached := func(final *order.BlockRef) bool { return final.Number < last.Number || *final == last }
	kept := f.ahead
	switch {
	case last.Number == head.Number && last != head.BlockRef:
		// The blocks are of another fork than the head, so the next pass may undo them. If one were final
		// by then, that would halt the chain. They are still reported, lest a real reorg be noticed late.
		return nil
	case f.newest != nil && reached(f.newest):
		f.ahead = nil
		return f.newest
	case kept == nil || reached(kept):
		f.ahead = f.newest
		return kept
	}
	return nil
}
