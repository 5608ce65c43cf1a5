package ledger

import (
	"cmp"
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// Every block must be accounted for, as to each other shard's addresses. That shard vouches for it once it has told of the
// outside transactions so far. Where it does not, because it is down, behind or recovering, this shard reads those addresses itself.
// A call without a mark may be a person's, so each that it sights holds orders until the other vouches.

// maxSighted bounds what is kept of one shard. Past it no more blocks are read, so the chain waits for that shard.
const maxSighted = 100_000

// Coverages returns those of a chain. The caller must not change them.
func (l *Ledger) Coverages(chainID uint64) []Coverage {
	return l.chains[chainID].Coverages
}

// AddressesOf returns those that another shard may use.
func (l *Ledger) AddressesOf(shard int) (addresses []common.Address) {
	for _, key := range l.meta.Ceded {
		if key.Shard == shard {
			addresses = append(addresses, key.Address)
		}
	}
	return addresses
}

// beginCoverage starts at the cursor, for each shard that has come to have an address.
func (l *Ledger) beginCoverage(c *chain) {
	for _, key := range l.meta.Ceded {
		if l.version >= 5 && c.coverage(key.Shard) == nil {
			c.Coverages = append(c.Coverages, Coverage{Shard: key.Shard, Seen: c.Cursor.Number, Vouched: c.Cursor.Number})
		}
	}
}

func (c *chain) coverage(shard int) *Coverage {
	if i := slices.IndexFunc(c.Coverages, func(v Coverage) bool { return v.Shard == shard }); i >= 0 {
		return &c.Coverages[i]
	}
	return nil
}

// Vouch returns what this shard can say of a chain beside its news, or nil. A recovering one has yet to see again what it has lost.
func (l *Ledger) Vouch(chainID uint64) *wire.Cover {
	c := l.chains[chainID]
	if l.Recovering() || len(c.blocks) == 0 {
		return nil
	}
	cover := &wire.Cover{ChainID: c.ID, Shard: l.shard, Through: c.Cursor}
	for _, ln := range c.lanes {
		if ln.Started {
			cover.Next = append(cover.Next, order.Slot{Lane: ln.ID, Nonce: ln.Mined})
		}
	}
	return cover
}

// Follows reports whether a block is of the chain as it is followed, as far as that is remembered and it has a hash.
func (l *Ledger) Follows(chainID uint64, ref order.BlockRef) bool {
	c := l.chains[chainID]
	b := c.block(ref.Number)
	return ref.Number <= c.Cursor.Number && (b == nil || b.Ref == ref || ref.Hash == common.Hash{})
}

// WithoutOrders returns what a follower has read, less the calls that have the cluster's mark. Those are orders of the other shard's own keys.
func (l *Ledger) WithoutOrders(cover wire.Cover) *wire.Cover {
	cover.Txs = without(cover.Txs, func(tx wire.SharedTx) bool {
		_, ours := l.MarkSecret().Open(tx.Mark, tx.Slot, tx.Call)
		return ours
	})
	for i := range cover.Txs {
		cover.Txs[i].Mark = nil
	}
	return &cover
}

// cover takes another shard's word, or what the follower has read in its place.
func (l *Ledger) cover(cover *wire.Cover) {
	c := l.chains[cover.ChainID]
	if c == nil || c.coverage(cover.Shard) == nil || !l.Follows(c.ID, cover.Through) {
		return
	}
	v, n, through := c.coverage(cover.Shard), &l.neighbours, cover.Through.Number
	known := cmp.Or(n.byShard[v.Shard], &neighbour{News: wire.OutsideNews{Shard: v.Shard}})
	switch {
	case cover.From == 0:
		v.Vouched = max(v.Vouched, through)
		l.dropSighted(known, func(tx wire.SharedTx) bool {
			return tx.Slot.Lane.ChainID == c.ID && tx.Inclusion.Block.Number <= through
		})
	case cover.From != v.Seen+1 || len(known.Sighted) >= maxSighted:
		return
	default:
		l.sight(known, cover.Txs)
	}
	if through >= v.Seen {
		v.Seen, v.Next = through, cover.Next
	}
}

// HasRoomToSight reports whether it is of use to read more of another shard's transactions.
func (l *Ledger) HasRoomToSight(shard int) bool {
	known := l.neighbours.byShard[shard]
	return known == nil || len(known.Sighted) < maxSighted
}

func (l *Ledger) sight(known *neighbour, txs []wire.SharedTx) {
	if len(txs) == 0 {
		return
	}
	n, again := &l.neighbours, map[common.Hash]bool{}
	for _, tx := range txs {
		again[tx.Inclusion.Hash] = true
	}
	known.Sighted = append(without(known.Sighted, func(tx wire.SharedTx) bool { return again[tx.Inclusion.Hash] }), txs...)
	n.byShard[known.News.Shard] = known
	l.reviewNeighbours()
}

func (l *Ledger) dropSighted(known *neighbour, chosen func(wire.SharedTx) bool) {
	if slices.ContainsFunc(known.Sighted, chosen) {
		known.Sighted = without(known.Sighted, chosen)
		l.reviewNeighbours()
	}
}

// without leaves its argument as it is, since the index points into that.
func without(txs []wire.SharedTx, chosen func(wire.SharedTx) bool) []wire.SharedTx {
	return slices.DeleteFunc(slices.Clone(txs), chosen)
}

// uncover has the blocks from a number on accounted for anew. What was sighted in them can be mined again, and goes on holding.
func (c *chain) uncover(from uint64) {
	for i := range c.Coverages {
		if v := &c.Coverages[i]; v.Seen >= from {
			v.Seen, v.Vouched, v.Next = max(from, 1)-1, min(v.Vouched, max(from, 1)-1), nil
		}
	}
}

// HasSighted reports whether another shard's transactions on a chain hold orders until it vouches.
func (l *Ledger) HasSighted(chainID uint64, shard int) bool {
	known := l.neighbours.byShard[shard]
	return known != nil && l.neighbours.calls[chainID] != nil &&
		slices.ContainsFunc(known.Sighted, func(tx wire.SharedTx) bool { return tx.Slot.Lane.ChainID == chainID })
}
