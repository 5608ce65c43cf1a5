package ledger

import (
	"cmp"
	"slices"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// maxSuggestedKeys is how many keys one suggestion names.
const maxSuggestedKeys = 8

// match is the outside transactions and the keys that share a call.
type match struct {
	transactions int
	keys         []string
}

// Suggest returns a page of outside transactions, each with the keys whose call it made.
func (l *Ledger) Suggest(list *wire.ListOutside) (page []wire.Suggestion, more bool) {
	var all []*Outside
	for _, c := range l.sortedChains() {
		all = append(all, l.Outside(c.ID)...)
	}
	matches, calls := l.match(all)
	for _, tx := range all {
		if cmp.Or(tx.Slot.Lane.Compare(list.From.Lane), cmp.Compare(tx.Slot.Nonce, list.From.Nonce)) < 0 {
			continue
		}
		if len(page) == PageSize(list.Limit) {
			return page, true
		}
		m := matches[chainCall{tx.Slot.Lane.ChainID, tx.Call}]
		page = append(page, wire.Suggestion{
			Slot: tx.Slot, Hash: tx.Inclusion.Hash, Block: tx.Inclusion.Block.Number, Final: l.isFinal(tx), To: tx.To,
			Reverted: tx.Inclusion.Outcome == order.CallReverted, Keys: m.keys[:min(len(m.keys), maxSuggestedKeys)],
			Unique: m.transactions == 1 && len(m.keys) == 1 && calls[m.keys[0]] == 1 && !l.recovery.Overflowed,
		})
	}
	return page, false
}

// match finds keys among the open orders and the claims. It also counts how many of the calls each key has.
func (l *Ledger) match(outside []*Outside) (matches map[chainCall]*match, calls map[string]int) {
	matches, calls = map[chainCall]*match{}, map[string]int{}
	for _, tx := range outside {
		call := chainCall{tx.Slot.Lane.ChainID, tx.Call}
		if matches[call] == nil {
			matches[call] = new(match)
		}
		matches[call].transactions++
	}
	if len(matches) == 0 {
		return matches, calls
	}
	for o := range l.orders.byID.all {
		// In a recovery, a key whose call is mined in its own slot had that slot in the history that was lost.
		if resident(o) && (!callRan(o) || !l.Recovering()) {
			if m := matches[callOf(o.Spec)]; m != nil {
				m.keys = append(m.keys, o.Spec.Key)
			}
		}
	}
	for key, claims := range l.recovery.claims {
		for _, c := range claims {
			if m := matches[c.call]; m != nil && (l.mayHaveRun(l.Order(key)) || signedInVain(l.Order(key))) {
				m.keys = append(m.keys, key)
			}
		}
	}
	for _, m := range matches {
		slices.Sort(m.keys)
		m.keys = slices.Compact(m.keys)
		for _, key := range m.keys {
			calls[key]++
		}
	}
	return matches, calls
}
