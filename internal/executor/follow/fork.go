package follow

import (
	"time"

	"github.com/kestrel-perps/kestrel/internal/chain"
)

// The ledger looks for a fork by asking for a block twice as far back each time, and each step is a read of the chain.
// So the first step is a long one, and is taken as soon as a header shows the need. See journal/following-a-reorg.md.

// firstStep is how much of the chain that step goes back.
const firstStep = time.Second

// firstToRead returns the block that the ledger wants next, or an earlier one if its cursor has been orphaned.
func (f *Follower) firstToRead(head chain.Head) uint64 {
	s, afterCursor := f.state, f.state.Chain.Cursor.Number+1
	searching := s.Stopped && s.Next < afterCursor && len(s.Explain) == 0
	if s.LinksFrom == 0 || !searching && (s.Next != afterCursor || !f.orphanedBy(head)) {
		return s.Next
	}
	step := min(uint64(firstStep/max(f.profile.BlockTime, 1)), chain.MaxBlocks/2, afterCursor)
	return min(s.Next, max(afterCursor-step, s.LinksFrom))
}

// orphanedBy reports whether the headers that have been pushed show that a head does not descend from the cursor.
func (f *Follower) orphanedBy(head chain.Head) bool {
	cursor := f.state.Chain.Cursor
	if head.Number == cursor.Number {
		return head.Hash != cursor.Hash
	}
	headers := f.source.Headers(cursor.Number+1, head.BlockRef)
	return len(headers) > 0 && headers[0].Parent != cursor.Hash
}
