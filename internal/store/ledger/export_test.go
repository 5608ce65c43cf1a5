package ledger

import (
	"fmt"
	"slices"
	"strings"

	"github.com/kestrel-perps/kestrel/internal/order"
)

// ClaimMemory returns what the ledger counts against its bound on claims.
func (l *Ledger) ClaimMemory() int { return l.claimMemory() }

// Corrupt edits a cached order in place, as only a bug could.
func (l *Ledger) Corrupt(key string, edit func(*order.Order)) { edit(l.Order(key)) }

// Records encodes all but the orders. The checksum leaves most of it out.
func (l *Ledger) Records() []byte {
	b := encode(encode(nil, &l.meta), &l.recovery.recoveryRecord)
	b = fmt.Append(b, l.recovery.awaited.Keys())
	for _, c := range l.sortedChains() {
		b = fmt.Append(encode(encode(b, &c.Chain), &c.chainRecord), len(c.outside), len(c.triggers.watches))
		for _, ln := range c.lanes {
			b = fmt.Append(encode(b, &ln.laneRecord), ln.ids)
		}
		for i := range c.blocks {
			b = encode(b, &c.blocks[i])
		}
	}
	return b
}

// Broken returns the first invariant of a chain, a lane or the holds that does not hold, or nothing. began is the version of the first command.
func (l *Ledger) Broken(began uint8) string {
	for _, c := range l.sortedChains() {
		broken := firstFalse(map[string]bool{
			"a chain that is followed remembers a block": len(c.blocks) > 0 || c.Cursor == order.BlockRef{},
			"Final <= Cursor":                    c.Final <= c.Cursor.Number || began < 5,
			"the cursor is the last whole block": len(c.blocks) == 0 || c.block(c.Cursor.Number).Ref == c.Cursor && c.newest().Ref.Number <= c.Cursor.Number+1,
			"the blocks are consecutive":         len(c.blocks) == 0 || c.newest().Ref.Number-c.blocks[0].Ref.Number+1 == uint64(len(c.blocks)),
			"no change of an order was illegal":  !strings.Contains(c.Halt, "illegal"),
		})
		for _, ln := range c.lanes {
			broken += firstFalse(map[string]bool{
				"First <= Base <= Final <= SettleTo <= Mined": slices.IsSorted([]order.Nonce{ln.First, ln.Base, ln.Final, ln.SettleTo, ln.Mined}),
				"Final <= Next":               ln.Final <= ln.Next,
				"ids reach from Base to Next": len(ln.ids) == int(ln.Next-ln.Base),
				"settling goes on":            l.unsettled || ln.Final == ln.SettleTo,
			})
			for nonce := ln.Final; nonce < ln.Next && broken == ""; nonce++ {
				if o := l.inSlot(ln, nonce); o != nil && (o.Nonce != nonce || !o.Ended() && (o.Inclusion != nil) != (nonce < ln.Mined)) {
					broken = "an open order has an inclusion exactly if its nonce is mined"
				}
			}
		}
		if broken != "" {
			return broken
		}
	}
	free := func(o *order.Order) bool {
		return !o.HasSlot() && !heldInDoubt(o) && (l.Recovering() || l.suspected(o.Spec))
	}
	if l.Version() >= 5 && len(l.recovery.Sweeps) == 0 && l.residents(free) != nil {
		return "every unsigned order that may have run is held"
	}
	return ""
}

func firstFalse(rules map[string]bool) (broken string) {
	for rule, holds := range rules {
		if !holds {
			broken = max(broken, rule)
		}
	}
	return broken
}

// OrderByID returns an order, or nil.
func (l *Ledger) OrderByID(id order.ID) *order.Order { return l.order(id) }

// CreateIllegally asks for a new order that is sent, and has no slot.
func (l *Ledger) CreateIllegally() bool {
	return l.legally(func() { l.create(&order.Order{Spec: &order.Spec{Key: "illegal", ChainID: 1}, State: order.Sent}) })
}

// PretendBacklog counts more orders as waiting for finality than there are.
func (l *Ledger) PretendBacklog(count uint64) { l.meta.Counts[order.Included] += count }
