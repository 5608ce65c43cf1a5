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
	if s.LinksFrom == 0 || !searching && (s.Next != afterCursor || !f.seemsOrphaned(head)) {
		return s.Next
	}
	step := min(uint64(firstStep/max(f.profile.BlockTime, 1)), chain.MaxBlocks/2, afterCursor)
	return min(s.Next, max(afterCursor-step, s.LinksFrom))
}

// seemsOrphaned reports whether the headers that have been pushed suggest that a head does not descend from the cursor.
func (f *Follower) seemsOrphaned(head chain.Head) bool {
	cursor := f.state.Chain.Cursor
	if head.Number == cursor.Number {
		return head.Hash != cursor.Hash
	}
	headers := f.source.Headers(cursor.Number+1, head.BlockRef)
	if len(headers) == 0 {
		// After a reorg, nodes push only the new head. That is worth a guess while a new leader waits to sign.
		return f.state.Compare && !f.failed && head.Number <= cursor.Number+chain.MaxBlocks/2
	}
	return headers[0].Parent != cursor.Hash
}
