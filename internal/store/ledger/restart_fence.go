package ledger

import (
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// RestartFenceFrom is the first version in which a restart of every store can be fenced, as a recovery is.
const RestartFenceFrom = 7

// ShortensFenceFrom is the first version in which a window of zero ends a lane's fence at its next nonce.
const ShortensFenceFrom = 8

// fenceRestart has no-ops use a window of each lane's next nonces. A lost history whose transactions are all unmined signed no further.
func (l *Ledger) fenceRestart(lanes []wire.LaneWindow) {
	for _, fence := range lanes {
		switch c, ln := l.lane(fence.Lane); {
		case l.version < RestartFenceFrom || ln == nil || !c.Restarted || l.Recovering() || !ln.Started:
		case fence.Window == 0 && l.version >= ShortensFenceFrom:
			ln.Fence = min(ln.Fence, max(ln.Next, 1)) // Zero would mean that it has none.
		case ln.Fence == 0:
			ln.passUsed()
			ln.Fence = ln.Next + order.Nonce(fence.Window)
		}
	}
}

// passUsed moves a lane past the nonces that others have used, since a restart's fence cannot wait until those are final.
// A reorg leaves them vacant, and no-ops then fill them.
func (ln *lane) passUsed() {
	if ln.Mined > ln.Next {
		ln.ids = append(ln.ids, make([]order.ID, ln.Mined-ln.Next)...)
		ln.Next, ln.Outside = ln.Mined, max(ln.Outside, ln.Mined)
	}
}

// isKeptFromFence reports whether only nonces that were used without a receipt keep a lane from its restart's fence.
// Had they first shown since the restart, they would have put the whole chain in doubt.
func (l *Ledger) isKeptFromFence(c *chain, ln *lane) bool {
	return l.version >= RestartFenceFrom && !l.Recovering() && c.Halt == "" && ln.Halt != "" && ln.Fence > ln.Next && ln.Mined >= ln.Next
}

// fenceFrom moves such a lane and its fence up to the chain's nonce. A lost history that resumed the lane signed from there.
// The lane stays halted. Its alarm says nothing of the journal, which knew of the doubt.
func (l *Ledger) fenceFrom(c *chain, ln *lane, nonce order.Nonce) {
	l.noteAlarm(c, alarm{Signer: ln.ID.Signer, Why: unseenUse(ln.Mined), End: nonce, Inferred: true, Unseen: true})
	l.consumeUnseen(c, ln, nonce)
	l.proveInferred(c, c.Final)
	ln.Fence += nonce - ln.Next
	ln.passUsed()
}

// dropRestartFence follows the end of a restart.
func (l *Ledger) dropRestartFence(c *chain) {
	for _, ln := range c.lanes {
		ln.Start.UsedInRestart = false
	}
	if c.FoundInRestart = false; !l.Recovering() {
		l.dropFence(c)
	}
}

func (l *Ledger) dropFence(c *chain) {
	if l.version < RestartFenceFrom {
		return
	}
	c.FencePassedAt = 0
	for _, ln := range c.lanes {
		ln.Fence = 0
	}
}

func (l *Ledger) passFence(chainID uint64) {
	if c := l.chains[chainID]; l.version >= RestartFenceFrom && c != nil && c.Restarted && c.FencePassedAt == 0 {
		c.FencePassedAt = l.now
	}
}

// FencePassedAt returns when a lane of a chain was first through its restart's fence, or zero.
func (l *Ledger) FencePassedAt(chainID uint64) order.Time { return l.chains[chainID].FencePassedAt }

// PastFence reports whether a lane has a fence, and blocks on which the endpoints agree have used all of its nonces.
func (l *Ledger) PastFence(id order.LaneID) bool {
	c, ln := l.lane(id)
	return ln.Fence != 0 && len(c.blocks) > 0 && c.minedAt(ln, max(c.agreedTo(), c.blocks[0].Ref.Number)) >= ln.Fence
}
