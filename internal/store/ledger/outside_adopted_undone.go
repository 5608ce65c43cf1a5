package ledger

import (
	"math"
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// No slot leads to an adopted order, so the disk lists those by their blocks, from version 5. The reorg of such a block makes
// the order undone. It ends again once its transaction is final again, or its nonce is used in a final block without it.

// tableAdopted holds chain, block number, order ID → nothing.
const tableAdopted = 'q'

func listedByBlock(o *order.Order) bool { return o != nil && o.Adoption != nil && o.Adoption.Listed }

func (cp *Checkpoint) listAdopted(written, o *order.Order) {
	if listedByBlock(o) && (!listedByBlock(written) || written.Inclusion.Block != o.Inclusion.Block) {
		cp.set(numberKey(tableAdopted, o.Adoption.Slot.Lane.ChainID, o.Inclusion.Block.Number, uint64(o.ID)), []byte{})
	}
}

// undoAdoptions takes the reorg of those adopted transactions, from a block on, that are gone.
func (l *Ledger) undoAdoptions(c *chain, from uint64, gone func(*order.Order) bool) {
	var ids []order.ID
	for key := range l.disk.Scan(numberKey(tableAdopted, c.ID, from), numberKey(tableAdopted, c.ID, math.MaxUint64)) {
		ids = append(ids, order.ID(lastNumber(key)))
	}
	for o := range l.orders.byID.all { // The disk lacks what no checkpoint has saved yet.
		if listedByBlock(o) {
			ids = append(ids, o.ID)
		}
	}
	slices.Sort(ids)
	for _, id := range slices.Compact(ids) {
		if o := l.order(id); o.Adoption.Slot.Lane.ChainID == c.ID && o.Inclusion.Block.Number >= from && callRan(o) && !amends(o).Undone && gone(o) {
			l.update(o, func(o *order.Order) { amend(o, func(a *order.Amends) { a.Undone = true }) })
			c.UndoneAdopted, l.dependents.revoked = append(c.UndoneAdopted, id), true
		}
	}
}

// mayHold is false for a block that the chain, as it is followed, is known to lack. Another shard may be ahead of this one.
func (c *chain) mayHold(ref order.BlockRef) bool {
	if b := c.block(ref.Number); b != nil {
		return b.Ref == ref
	}
	return len(c.blocks) == 0 || ref.Number <= c.Cursor.Number
}

// adoptedHashes returns the transactions that a key of any shard has, and that a reorg may bring again.
func (l *Ledger) adoptedHashes(c *chain) map[common.Hash]bool {
	hashes := make(map[common.Hash]bool, len(c.UndoneAdopted))
	for i := range l.neighbours.given.Txs {
		if in := &l.neighbours.given.Txs[i].Inclusion; in.Ours() {
			hashes[in.Hash] = true
		}
	}
	for _, id := range c.UndoneAdopted {
		hashes[l.order(id).Inclusion.Hash] = true
	}
	return hashes
}

// adoptedRanAgain reports whether an undone adopted order's transaction has succeeded again, in a block that need not be final.
func (l *Ledger) adoptedRanAgain(o *order.Order) bool {
	if o.Adoption == nil || !amends(o).Undone {
		return false
	}
	tx := l.OutsideByHash(o.Adoption.Slot.Lane.ChainID, o.Inclusion.Hash)
	return tx != nil && !tx.Undone && tx.succeeded()
}

// adoptedMayRun reports whether an undone adopted order's transaction has succeeded again, or its nonce is not known to be lost.
func (l *Ledger) adoptedMayRun(o *order.Order) bool {
	if a := amends(o); o.Adoption == nil || !a.Undone || a.Anew != nil {
		return false
	}
	c, ln := l.lane(o.Adoption.Slot.Lane)
	return l.adoptedRanAgain(o) || slices.Contains(c.UndoneAdopted, o.ID) && (ln == nil || ln.Mined <= o.Adoption.Slot.Nonce)
}

// endAdoptedAgain ends the undone adopted orders of which the final blocks now tell.
func (l *Ledger) endAdoptedAgain(c *chain) {
	if len(c.UndoneAdopted) > 0 {
		l.stopUndoneDependents()
	}
	undone := len(c.UndoneAdopted)
	c.UndoneAdopted = slices.DeleteFunc(slices.Clone(c.UndoneAdopted), func(id order.ID) bool {
		o := l.order(id)
		slot, hash := o.Adoption.Slot, o.Inclusion.Hash
		in := l.finalAgain(c, o)
		if in == nil {
			return false
		}
		o = l.update(o, func(o *order.Order) { amend(o, func(a *order.Amends) { a.Anew = in }) })
		if in.Outcome != order.CallSucceeded {
			l.stopUndoneDependents() // Once it has ended again, nothing shows that it was undone.
		}
		l.endAgain(o)
		if in.Ours() {
			l.dropAdopted(slot, hash)
		}
		return true
	})
	if len(c.UndoneAdopted) < undone {
		c.Unjudged = slices.DeleteFunc(slices.Clone(c.Unjudged), l.judgeTurn)
	}
}

// putOffJudging notes an order that has been mined while only another shard can tell what has become of its prerequisite.
func (l *Ledger) putOffJudging(o *order.Order) {
	if l.version < 5 || l.shards == 1 || o.Spec.After == "" || !slices.ContainsFunc(l.sortedChains(), func(c *chain) bool { return len(c.UndoneAdopted) > 0 }) {
		return
	}
	if p := l.Prerequisite(o); l.undoneElsewhere(p) {
		c := l.chains[p.Adoption.Slot.Lane.ChainID]
		c.Unjudged = append(c.Unjudged, o.ID)
	}
}

// undoneElsewhere reports whether an order, which may be nil, has adopted a transaction of another shard that is undone.
func (l *Ledger) undoneElsewhere(o *order.Order) bool {
	if !amends(o).Undone || o.Adoption == nil {
		return false
	}
	_, own := l.lane(o.Adoption.Slot.Lane)
	return own == nil
}

// judgeTurn marks such an order if it ran before its prerequisite, and reports whether that one has ended again.
func (l *Ledger) judgeTurn(id order.ID) bool {
	o := l.order(id)
	p, in := l.Prerequisite(o), standing(o)
	if l.undoneElsewhere(p) {
		return false
	}
	if in != nil && in.Outcome == order.CallSucceeded && (!succeeded(p) || p.Spec.ChainID == o.Spec.ChainID && p.Inclusion.Block.Number > in.Block.Number) {
		l.update(o, func(o *order.Order) {
			if amends(o).Undone {
				amend(o, func(a *order.Amends) { a.Early = true })
			} else {
				o.Dependency = order.OutOfTurn
			}
		})
	}
	return true
}

// finalAgain returns what a final block has done with the nonce of an undone adopted order, or nil.
func (l *Ledger) finalAgain(c *chain, o *order.Order) *order.Inclusion {
	slot, hash := o.Adoption.Slot, o.Inclusion.Hash
	if tx := c.outside[hash]; tx != nil && l.isFinal(tx) {
		return new(tx.Inclusion)
	}
	if ln := c.lane(slot.Lane.Signer); ln != nil && ln.SettleTo > slot.Nonce {
		return &order.Inclusion{Block: order.BlockRef{Number: c.Final}, Hash: hash, Outcome: order.TakenByOutsideTx}
	}
	for shard := range l.shards {
		if known := l.neighbours.byShard[shard]; known != nil {
			if i := slices.IndexFunc(known.News.Txs, func(tx wire.SharedTx) bool { return tx.Inclusion.Hash == hash }); i >= 0 {
				if in := known.News.Txs[i].Inclusion; in.Block != o.Inclusion.Block && in.Block.Number <= c.Final && l.Follows(c.ID, in.Block) {
					return &in
				}
			}
		}
	}
	return nil
}

// forgetAdoptedBelowBase leaves undone the orders whose nonces a new fork has used in blocks that are never read. Either transaction may have used them.
func (l *Ledger) forgetAdoptedBelowBase(c *chain) {
	c.UndoneAdopted = slices.DeleteFunc(slices.Clone(c.UndoneAdopted), func(id order.ID) bool {
		slot := l.order(id).Adoption.Slot
		ln := c.lane(slot.Lane.Signer)
		return ln != nil && ln.SettleTo > slot.Nonce
	})
}

// settleGiven takes a lane's nonces that have become final. If a key of another shard had adopted a transaction with one of them,
// that was before a reorg, and only this shard can tell what has now become of it.
func (l *Ledger) settleGiven(c *chain, m move, block order.BlockRef) {
	n := &l.neighbours
	for i := range n.given.Txs {
		given := &n.given.Txs[i]
		if slot := given.Slot; slot.Nonce < m.From || slot.Nonce >= m.To || slot.Lane != (order.LaneID{ChainID: c.ID, Signer: m.Signer}) {
			continue
		}
		if tx := c.outside[given.Inclusion.Hash]; tx != nil && !tx.Undone {
			given.Inclusion = tx.Inclusion
		} else if c.Unrecorded == 0 {
			given.Inclusion = order.Inclusion{Block: block, Hash: given.Inclusion.Hash, Outcome: order.TakenByOutsideTx}
		}
		n.unsaved = true
		n.adoptions++
	}
}
