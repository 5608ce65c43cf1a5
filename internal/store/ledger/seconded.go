package ledger

import (
	"cmp"
	"slices"

	"github.com/holiman/uint256"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// SecondedFrom is the version from which the ledger takes no balance and shows no receipt on one endpoint's word, and forgets blocks that no second has shown.
const SecondedFrom = 7

func (c *chain) holds(ref order.BlockRef) bool {
	b := c.block(ref.Number)
	return b != nil && b.Ref == ref
}

// Holds reports whether a block is remembered, and on the cursor's branch.
func (l *Ledger) Holds(chainID uint64, ref order.BlockRef) bool { return l.chains[chainID].holds(ref) }

// takeBalances sets lanes' balances to what they were after a block, less what their slots have spent since.
func (l *Ledger) takeBalances(c *chain, agreed *wire.Balances) {
	if agreed == nil || l.version < SecondedFrom || !c.holds(agreed.At) {
		return
	}
	for _, account := range agreed.Accounts {
		ln := c.lane(account.Signer)
		if ln == nil {
			continue
		}
		ln.Balance = account.Balance
		for nonce := c.minedAt(ln, agreed.At.Number); nonce < min(ln.Mined, ln.Next); nonce++ {
			if o := l.inSlot(ln, nonce); o != nil && o.Inclusion != nil {
				ln.debit(&o.Inclusion.Fee)
				ln.debit(o.Inclusion.ValueSpent(o.Spec.Call.Value))
			}
		}
	}
}

// endAt undoes the blocks above one at which endpoints agree that the chain ends, unless two have shown any of them.
func (l *Ledger) endAt(c *chain, tip order.BlockRef) {
	if l.version < SecondedFrom || tip.Number < c.Final || !c.holds(tip) {
		return
	}
	if !slices.ContainsFunc(c.unfinal(), func(b block) bool { return b.Ref.Number > tip.Number && !b.Tentative }) {
		l.rewind(c, tip.Number+1)
	}
}

// isLone reports whether only one endpoint has given a block.
func (c *chain) isLone(ref order.BlockRef) bool {
	if len(c.blocks) == 0 || ref == c.takingAgreed {
		return false
	}
	b := cmp.Or(c.block(ref.Number), c.newest())
	return b.Ref == ref && b.Tentative
}

// loneFrom returns an order's LoneFrom.
func (l *Ledger) loneFrom(o *order.Order) (first uint64) {
	if o.Ended() {
		return 0
	}
	note := func(in *order.Inclusion) {
		if in != nil && l.chains[o.Spec.ChainID].isLone(in.Block) {
			first = min(cmp.Or(first, in.Block.Number), in.Block.Number)
		}
	}
	note(o.Inclusion)
	for i := range o.Tries {
		if try := &o.Tries[i]; try.Open {
			note(minedAs(try))
		}
	}
	return first
}

// showSeconded lets clients see the receipts of a block that is no longer lone.
func (l *Ledger) showSeconded(c *chain, b *block) {
	show := func(o *order.Order) {
		if o.LoneFrom != l.loneFrom(o) {
			l.update(o, func(*order.Order) {})
		}
	}
	for _, m := range b.Moves {
		ln := c.lane(m.Signer)
		for nonce := m.From; nonce < min(m.To, ln.Next); nonce++ {
			o := l.order(ln.orderAt(nonce))
			if o == nil {
				continue
			}
			if show(o); o.IsCarrier() {
				for _, member := range l.members(o) {
					show(member)
				}
			}
		}
	}
}

// feeToDebit returns what a receipt takes off its lane's balance. One endpoint's takes no more than the attempt could pay for its gas.
func (l *Ledger) feeToDebit(c *chain, u use) *uint256.Int {
	if l.version < SecondedFrom || !c.isLone(c.newest().Ref) {
		return &u.receipt.Fee
	}
	var most uint256.Int
	if u.attempt != nil {
		most.Mul(uint256.NewInt(u.attempt.Fees.Limit()), uint256.NewInt(u.attempt.Fees.Cap))
	}
	if most.Lt(&u.receipt.Fee) {
		return &most
	}
	return &u.receipt.Fee
}
