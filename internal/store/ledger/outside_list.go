package ledger

import (
	"cmp"
	"iter"
	"slices"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// maxSuggestedKeys is how many keys the listing of one transaction names.
const maxSuggestedKeys = 8

// ListOutside returns a page of the outside transactions that have no mark, each with the open orders that make its call.
func (l *Ledger) ListOutside(list *wire.ListOutside) (page []wire.Listed, more bool) {
	var chosen []*Outside
	for _, hash := range list.Hashes {
		if tx := l.findOutside(hash); tx != nil {
			chosen = append(chosen, tx)
		}
	}
	if len(list.Hashes) == 0 {
		for _, c := range l.sortedChains() {
			chosen = append(chosen, l.Outside(c.ID)...)
		}
	}
	chosen = slices.DeleteFunc(chosen, func(tx *Outside) bool {
		return cmp.Or(tx.Slot.Lane.Compare(list.From.Lane), cmp.Compare(tx.Slot.Nonce, list.From.Nonce)) < 0
	})
	if size := PageSize(list.Limit); len(chosen) > size {
		chosen, more = chosen[:size], true
	}
	if len(chosen) == 0 {
		return nil, false
	}
	held := l.heldBy(l.making)
	for _, tx := range chosen {
		page = append(page, wire.Listed{
			Slot: tx.Slot, Hash: tx.Inclusion.Hash, Block: tx.Inclusion.Block.Number, Final: l.isFinal(tx), To: tx.To,
			Reverted: !tx.succeeded(), Keys: held[tx].Keys, MoreKeys: held[tx].MoreKeys, For: tx.For,
		})
	}
	return page, more
}

// ListElsewhere returns those of other shards' outside transactions whose call an open order of this shard makes.
func (l *Ledger) ListElsewhere() (listed []wire.Listed) {
	if len(l.neighbours.open) == 0 {
		return nil
	}
	for tx, held := range l.heldBy(l.neighbours.making) {
		listed = append(listed, wire.Listed{Slot: tx.Slot, Hash: tx.Inclusion.Hash, Keys: held.Keys, MoreKeys: held.MoreKeys})
	}
	return listed
}

// heldBy returns the Keys and MoreKeys of each transaction that makes an open order's call.
func (l *Ledger) heldBy(making func(*order.Spec) iter.Seq[*Outside]) map[*Outside]wire.Listed {
	byCall := map[chainCall][]*order.Spec{}
	for _, spec := range l.candidates(func(spec *order.Spec) bool { return firstOf(making(spec)) != nil }) {
		byCall[callOf(spec)] = append(byCall[callOf(spec)], spec)
	}
	held := map[*Outside]wire.Listed{}
	for _, specs := range byCall {
		keys := make([]string, min(len(specs), maxSuggestedKeys))
		for i := range keys {
			keys[i] = specs[i].Key
		}
		for tx := range making(specs[0]) {
			all := slices.Sorted(slices.Values(slices.Concat(held[tx].Keys, keys)))
			named := all[:min(len(all), maxSuggestedKeys)]
			held[tx] = wire.Listed{Keys: named, MoreKeys: len(held[tx].Keys) + held[tx].MoreKeys + len(specs) - len(named)}
		}
	}
	return held
}

// candidates returns the chosen specs among those that an outside transaction may have run, the oldest first.
func (l *Ledger) candidates(chosen func(*order.Spec) bool) (specs []*order.Spec) {
	// In a recovery, a key whose call is mined in its own slot had that slot in the history that was lost.
	for _, o := range l.residents(func(o *order.Order) bool { return (!callRan(o) || !l.Recovering()) && chosen(o.Spec) }) {
		specs = append(specs, o.Spec)
	}
	return append(specs, l.claimed(chosen)...)
}
