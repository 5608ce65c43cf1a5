package ledger

import (
	"slices"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// SecondedFrom is the version from which the ledger takes no balance on one endpoint's word, and forgets blocks that no second has shown.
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
				if ln.debit(&o.Inclusion.Fee); o.Inclusion.Outcome == order.CallSucceeded {
					ln.debit(&o.Spec.Call.Value)
				}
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
