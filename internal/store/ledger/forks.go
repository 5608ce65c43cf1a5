package ledger

import (
	"slices"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// Endpoints that no longer show a final block may be on a fork that lost. So the chain halts, and
// nothing is undone: the halt lifts if they come back, and an operator who resumes it accepts the fork.

func (c *chain) fork() cause {
	switch {
	case c.Fork == 0:
		return none
	case c.Unlinked:
		return cause{Kind: forkedDeep, Number: c.Fork}
	}
	return cause{Kind: forked, Number: c.Fork}
}

func (c *chain) unacceptedFork() cause {
	if c.fork() == c.AcceptedFork {
		return none
	}
	return c.fork()
}

// Forked reports whether endpoints no longer show one of a chain's final blocks, and the ledger has yet to undo it.
func (l *Ledger) Forked(chainID uint64) bool { return l.chains[chainID].Fork != 0 }

// mayBeUndone reports whether an order is in such a block.
func (l *Ledger) mayBeUndone(o *order.Order) bool {
	c := l.chains[o.Spec.ChainID]
	return c != nil && c.Fork != 0 && o.Inclusion != nil && (c.Unlinked || o.Inclusion.Block.Number >= c.Fork)
}

// forkAccepted reports whether an operator has resumed the chain from its fork's halt.
func (l *Ledger) forkAccepted(c *chain) bool {
	if l.Version() < 4 {
		return l.forkAccepted3(c)
	}
	return c.Fork != 0 && c.fork() == c.AcceptedFork
}

// settledSince reports whether a final block from a number on has used a nonce of ours. If none has,
// a sole endpoint may replace them without a halt. It has shown two forks as final, so it may only
// be back from one that lost, and no order's end depends on which.
func (c *chain) settledSince(number uint64) bool {
	for ; number <= min(c.Final, c.Cursor.Number); number++ {
		if len(c.block(number).Moves) > 0 {
			return true
		}
	}
	return false
}

// needsBase reports whether an accepted fork is below every remembered block.
func (l *Ledger) needsBase(c *chain) bool { return c.Unlinked && l.forkAccepted(c) }

// Lasting returns the nonce below which a lane's slots outlast the remembered blocks. A base that has used a later one
// would leave its order undone for good, since no block that is read would tell of it.
func (l *Ledger) Lasting(id order.LaneID) order.Nonce {
	c, ln := l.lane(id)
	lasting := ln.Final
	for _, b := range slices.Backward(c.blocks) {
		// The search for a base counts receipts, so it would never get below a nonce that was used without one.
		if slices.ContainsFunc(b.Alarms, func(a alarm) bool { return a.Unseen && a.Signer == id.Signer }) {
			break
		}
		if i := b.moveOf(ln); i >= 0 {
			lasting = min(lasting, b.Moves[i].From)
		}
	}
	return lasting
}

// rebase forgets every block, and starts again from one of the new chain. That need not be the
// fork itself: it is deep enough if it has used no slot whose order is still open.
func (l *Ledger) rebase(c *chain, base *wire.Nonces) {
	if !l.needsBase(c) {
		return
	}
	used := map[*lane]order.Nonce{}
	for _, slot := range base.Slots {
		if ln := c.lane(slot.Lane.Signer); ln != nil {
			used[ln] = min(slot.Nonce, ln.Final)
			if slot.Nonce > ln.Final && base.At.Number > 0 || max(used[ln], ln.First) < ln.ShrunkTo {
				return
			}
		}
	}
	l.rewind(c, c.blocks[0].Ref.Number)
	for _, ln := range c.lanes {
		if nonce, listed := used[ln]; listed && ln.Started {
			l.restartLane(ln, max(nonce, ln.First))
		}
	}
	l.undoOutside(c, base.At.Number+1)
	c.uncover(base.At.Number + 1)
	l.undoAdoptions(c, 0, func(o *order.Order) bool { // The fork may be below the base.
		nonce, listed := used[c.lane(o.Adoption.Slot.Lane.Signer)]
		return o.Inclusion.Block.Number > base.At.Number || listed && o.Adoption.Slot.Nonce >= nonce
	})
	l.forgetAdoptedBelowBase(c)
	l.rereadLogs(c, 0)
	c.push(base.At, true)
	c.Final, c.Fork, c.Confirm = base.At.Number, 0, 0
}

// restartLane makes a nonce the first that is unmined. Every order below it must have ended.
func (l *Ledger) restartLane(ln *lane, nonce order.Nonce) {
	if nonce < ln.Base {
		ln.ids = slices.Concat(l.forgottenSlots(ln, nonce), ln.ids)
	} else {
		ln.ids = ln.ids[nonce-ln.Base:]
	}
	ln.Base = nonce
	for reopened := nonce; reopened < ln.Mined; reopened++ {
		l.include(ln, reopened, nil)
	}
	ln.Mined, ln.SettleTo, ln.Final = nonce, nonce, nonce
}

// forgottenSlots returns the orders in a lane's slots from a nonce up to its base.
func (l *Ledger) forgottenSlots(ln *lane, from order.Nonce) []order.ID {
	ids := make([]order.ID, ln.Base-from)
	for key, id := range l.disk.Scan(slotKey(order.Slot{Lane: ln.ID, Nonce: from}), slotKey(order.Slot{Lane: ln.ID, Nonce: ln.Base})) {
		ids[order.Nonce(lastNumber(key))-from] = decodeID(id)
	}
	for o := range l.orders.byID.all { // The disk lacks what no checkpoint has saved yet.
		if o.OwnsSlot() && o.Slot().Lane == ln.ID && o.Nonce >= from && o.Nonce < ln.Base {
			ids[o.Nonce-from] = o.ID
		}
	}
	return ids
}
