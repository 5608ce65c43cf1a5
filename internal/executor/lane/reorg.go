package lane

import "github.com/kestrel-perps/kestrel/internal/chain"

// noteHead takes a new head. A follower that lags has reported neither a reorg nor the blocks that it undid, so their
// slots are still open here, and count as sent. The lane asks the chain about them again.
//
// A slot that the store has seen mined waits for the follower, since only the store knows what else the reorg has undone.
func (l *Lane) noteHead(head *chain.Head) {
	l.lineage.note(head)
	if len(l.slots) > 0 && l.lineage.relate(head.BlockRef, l.head.BlockRef) == forked {
		l.repair.consumedAt = 0
		l.suspectDrop(true)
	}
}
