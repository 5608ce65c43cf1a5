package lane

import (
	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/order"
)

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

// resendBehind takes a slot that is new to the lane. If a later one is open, a reorg has undone this one, and nodes may have
// dropped all behind the gap. Where no pending nonce would show that, they go again with it.
func (l *Lane) resendBehind(nonce order.Nonce) {
	if l.slots[nonce+1] != nil && !l.broadcast.showsPool {
		l.resendFrom(nonce + 1)
	}
}
