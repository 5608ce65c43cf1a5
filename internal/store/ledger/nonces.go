package ledger

import (
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// A nonce can be used without a receipt, by an EIP-7702 authorization. Only the account shows that.
// But an account's nonce may also be wrong, or come from the next block, as anvil's does while it
// mines. So it is believed only after many agreed readings. A follower takes them at least a second
// apart, and on different blocks where blocks keep coming, so no clock's reading decides.
const (
	// sightingsToHalt is more than a race with the next block can explain.
	sightingsToHalt    = 3
	sightingsToBelieve = 15
	// maxUnseen is the most nonces that a lane passes at once without receipts. Each takes memory.
	maxUnseen = 1 << 20
)

// unused returns the first nonce that neither the journal nor the chain is known to have used.
func (ln *lane) unused() order.Nonce { return max(ln.Next, ln.Mined, ln.Ahead) }

func (ln *lane) canSkipTo(nonce order.Nonce) bool {
	return nonce <= ln.Next+maxUnseen || nonce <= ln.Mined
}

// compare notes how one endpoint's account at the cursor differs from a lane.
func (l *Ledger) compare(c *chain, account *wire.Account, pools bool) {
	ln := c.lane(account.Signer)
	if ln == nil {
		return
	}
	if !account.Lone || l.version < SecondedFrom {
		ln.Balance = account.Balance
	}
	if !ln.Started {
		return
	}
	if l.onlyMarksCount(ln) {
		ln.leaveToOwner()
		return
	}
	ln.Odd = account.Nonce != ln.Mined
	if pools {
		ln.Pending = max(account.Pending, account.Nonce)
	}
}

// Pending returns the end of the transactions that wait in a pool and are not in a lane's journal, or zero.
func (l *Ledger) Pending(chainID uint64, signer common.Address) order.Nonce {
	if ln := l.chains[chainID].lane(signer); ln != nil {
		return ln.Pending
	}
	return 0
}

// DoubtsRestart reports whether a chain suggests, without proof, that the journal lost data when every store restarted.
func (l *Ledger) DoubtsRestart(chainID uint64) bool {
	return l.chains[chainID].Suspicion.Kind == lostInRestart
}

// weighNonces holds lanes against their agreed nonces, if every receipt up to that block is agreed too.
func (l *Ledger) weighNonces(c *chain, nonces *wire.Nonces) {
	for _, slot := range nonces.Slots {
		if b := c.block(nonces.At.Number); b == nil || b.Ref != nonces.At || b.Ref.Number > c.agreedTo() {
			return
		}
		switch ln := c.lane(slot.Lane.Signer); {
		case ln == nil:
		case !ln.Started:
			ln.weighUse(slot.Nonce)
		case l.LeftToOwner(ln.ID):
			l.noteOwnersNonce(c, ln, slot.Nonce)
		default:
			ln.Odd = false
			l.weighLow(c, ln, slot.Nonce, c.minedAt(ln, nonces.At.Number))
			l.weighHigh(c, ln, slot.Nonce)
		}
	}
}

// minedAt returns a lane's first unmined nonce as of a remembered block.
func (c *chain) minedAt(ln *lane, number uint64) order.Nonce {
	mined := ln.Mined
	for i := len(c.blocks) - 1; c.blocks[i].Ref.Number > number; i-- {
		if m := c.blocks[i].moveOf(ln); m >= 0 {
			mined = c.blocks[i].Moves[m].From
		}
	}
	return mined
}

func (l *Ledger) weighLow(c *chain, ln *lane, nonce, mined order.Nonce) {
	switch {
	case nonce >= mined || l.retract(c, ln, nonce):
		ln.Behind = none
	case nonce < ln.First:
		ln.Behind = l.kept(cause{Kind: undoneBeforeFirst, Nonce: nonce, Journal: ln.First})
	default:
		ln.Behind = l.kept(cause{Kind: behind, Nonce: nonce, Journal: mined})
	}
	if ln.Behind != none && ln.Halt == "" {
		ln.Doubt, ln.Halts = doubt{}, halts{} // Resuming does not mend it.
	}
}

func (l *Ledger) weighHigh(c *chain, ln *lane, nonce order.Nonce) {
	switch {
	case nonce <= ln.Mined:
		ln.Ahead, ln.Sightings = 0, 0
		return
	case ln.Ahead <= ln.Mined:
		ln.Ahead, ln.Sightings = nonce, 1
	default:
		ln.Ahead, ln.Sightings = min(ln.Ahead, nonce), min(ln.Sightings+1, sightingsToBelieve)
	}
	if ln.Sightings < sightingsToBelieve || c.newest().Ref != c.Cursor || !ln.canSkipTo(ln.Ahead) {
		return
	}
	if l.isKeptFromFence(c, ln) && ln.canSkipTo(nonce) {
		l.fenceFrom(c, ln, nonce)
		return
	}
	// An order must end, so its slot is given up. Past the journal, nothing is lost by waiting for an operator.
	// A recovery has to get past it, and asks the operator when it ends.
	end := ln.Ahead
	if ln.Halt != "" && !l.Recovering() {
		end = min(end, ln.Next)
	}
	if end > ln.Mined {
		l.alarm(c, alarm{Signer: ln.ID.Signer, Why: unseenUse(ln.Mined), End: end, Inferred: true, Unseen: true})
		l.consumeUnseen(c, ln, end)
		l.proveInferred(c, c.Final)
		ln.Odd = l.version >= 4 && nonce > ln.Mined // More were used meanwhile, so the readings go on.
	}
}

// consumeUnseen records that the nonces below end were used without a transaction from the signer.
// Every block so far has been scanned in full for the lane, so none of their attempts was mined.
func (l *Ledger) consumeUnseen(c *chain, ln *lane, end order.Nonce) {
	for nonce := ln.Mined; nonce < min(end, ln.Next); nonce++ {
		l.include(ln, nonce, &order.Inclusion{Block: c.newest().Ref, Outcome: order.TakenByOutsideTx})
	}
	l.advance(c, ln, end)
}

// retract undoes the block in which readings alone made a nonce count as used, unless that is final.
func (l *Ledger) retract(c *chain, ln *lane, nonce order.Nonce) bool {
	for _, b := range c.unfinal() {
		if slices.ContainsFunc(b.Alarms, func(a alarm) bool { return a.Inferred && a.Signer == ln.ID.Signer && nonce < a.End }) {
			l.rewind(c, b.Ref.Number)
			if len(c.blocks) == 0 {
				c.push(b.Ref, true) // Following began at it, so it held nothing but those readings.
			}
			return true
		}
	}
	return false
}

// nonceDoubt returns why a lane's account does not match its journal, or none.
func (ln *lane) nonceDoubt() cause {
	if ln.Ahead <= ln.Mined {
		ln.Ahead, ln.Sightings = 0, 0
	}
	if ln.Pending <= ln.unused() {
		ln.Pending = 0
	}
	switch {
	case ln.Ahead != 0 && !ln.canSkipTo(ln.Ahead):
		return cause{Kind: tooFarAhead, Nonce: ln.Ahead, Journal: ln.Next}
	case ln.Ahead > ln.Next || ln.Sightings >= sightingsToHalt:
		return unseenUse(ln.Mined)
	case ln.Pending != 0:
		return cause{Kind: pendingOutside, Nonce: ln.unused()}
	}
	return ln.Behind
}
