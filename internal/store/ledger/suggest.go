package ledger

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// Matching outside transactions with keys is a read. Only the pairs that an operator adopts enter the log.

const (
	// maxSuggestedKeys is how many keys one suggestion names.
	maxSuggestedKeys = 8
	// blockTimeSlack is how far a block's timestamp may be from the moment at which it took a transaction.
	blockTimeSlack = 5 * time.Second
)

// candidate is a key whose call an outside transaction made.
type candidate struct {
	*order.Spec
	// stopped means that it was cancelled or has failed.
	stopped bool
	// unheard means that no client has replayed it. Nor, then, need the key that really ran have been.
	unheard bool
}

// match is the outside transactions and the keys that share a call.
type match struct {
	transactions []*Outside
	keys         []candidate
}

// Suggest returns a page of outside transactions, each with the keys whose call it made.
func (l *Ledger) Suggest(list *wire.ListOutside) (page []wire.Suggestion, more bool) {
	all := l.allOutside()
	chosen := all
	if len(list.Hashes) > 0 {
		chosen = nil
		for _, hash := range list.Hashes {
			if tx := l.findOutside(hash); tx != nil {
				chosen = append(chosen, tx)
			}
		}
	}
	chosen = slices.DeleteFunc(slices.Clone(chosen), func(tx *Outside) bool {
		return cmp.Or(tx.Slot.Lane.Compare(list.From.Lane), cmp.Compare(tx.Slot.Nonce, list.From.Nonce)) < 0
	})
	if size := PageSize(list.Limit); len(chosen) > size {
		chosen, more = chosen[:size], true
	}
	matches, calls := l.match(all, func(string) bool { return true })
	suggestions := map[*Outside]wire.Suggestion{}
	for _, tx := range chosen {
		if _, done := suggestions[tx]; !done {
			l.suggest(matches[tx], calls, suggestions)
		}
		page = append(page, suggestions[tx])
	}
	return page, more
}

// suggest adds a suggestion for each transaction of a match.
func (l *Ledger) suggest(m *match, calls map[string]int, to map[*Outside]wire.Suggestion) {
	unheard := slices.ContainsFunc(m.keys, func(c candidate) bool { return c.unheard })
	sure := !unheard && !l.recovery.Overflowed && !slices.ContainsFunc(m.keys, func(c candidate) bool { return calls[c.Key] > 1 })
	unique := sure && len(m.transactions) == 1 && len(m.keys) == 1
	turns := m.takeTurns()
	inTurn := sure && !unique && m.alike() && !slices.ContainsFunc(turns, func(t turn) bool { return !t.taken }) &&
		!slices.ContainsFunc(m.transactions, func(tx *Outside) bool { return tx.MinedAt == 0 })
	for i, tx := range m.transactions {
		to[tx] = wire.Suggestion{
			Slot: tx.Slot, Hash: tx.Inclusion.Hash, Block: tx.Inclusion.Block.Number, Final: l.isFinal(tx), To: tx.To,
			Reverted: tx.Inclusion.Outcome == order.CallReverted, Keys: turns[i].keys, MoreKeys: len(m.keys) - len(turns[i].keys),
			Unique: unique, InTurn: inTurn, Unheard: unheard,
		}
	}
}

// Pair gives each adoption that names no transaction one that made its key's call, if there is any.
func (l *Ledger) Pair(adoptions []wire.Adopt) []wire.Adopt {
	hashes := map[string]common.Hash{}
	for _, a := range adoptions {
		if a.Hash == (common.Hash{}) {
			hashes[order.FirstKey(a.Key)] = a.Hash
		}
	}
	if len(hashes) == 0 {
		return adoptions
	}
	matches, calls := l.match(l.allOutside(), func(key string) bool { _, named := hashes[order.FirstKey(key)]; return named })
	for tx, m := range matches {
		if tx != m.transactions[0] {
			continue
		}
		for i, t := range m.takeTurns() {
			if t.taken && calls[t.keys[0]] == 1 {
				hashes[order.FirstKey(t.keys[0])] = m.transactions[i].Inclusion.Hash
			}
		}
	}
	paired := slices.Clone(adoptions)
	for i, a := range paired {
		hash := hashes[order.FirstKey(a.Key)]
		if o := l.newest(a.Key); o != nil && o.Adoption != nil {
			hash = o.Inclusion.Hash // A repeat.
		}
		paired[i].Hash = cmp.Or(a.Hash, hash)
	}
	return paired
}

func (l *Ledger) allOutside() (all []*Outside) {
	for _, c := range l.sortedChains() {
		all = append(all, l.Outside(c.ID)...)
	}
	return all
}

// match finds the chosen keys among the open orders and the claims. It also counts how many of the matches each key is in.
func (l *Ledger) match(outside []*Outside, chosen func(key string) bool) (matches map[*Outside]*match, calls map[string]int) {
	matches, calls = map[*Outside]*match{}, map[string]int{}
	if len(outside) == 0 {
		return matches, calls
	}
	index := indexCalls(outside)
	var all []*match
	join := func(places []int) *match {
		if matches[outside[places[0]]] == nil {
			m := new(match)
			for _, i := range places {
				matches[outside[i]], m.transactions = m, append(m.transactions, outside[i])
			}
			all = append(all, m)
		}
		return matches[outside[places[0]]]
	}
	// The transactions of a longer call are all among those of a shorter stem, or none are.
	candidates := l.candidates(index, chosen)
	reach := func(c candidate) int {
		if c.Append == nil {
			return math.MaxInt
		}
		return len(c.Call.Data)
	}
	slices.SortStableFunc(candidates, func(a, b candidate) int { return cmp.Compare(reach(a), reach(b)) })
	for _, c := range candidates {
		m := join(index.making(c.Spec))
		m.keys = append(m.keys, c)
	}
	for _, tx := range outside {
		join(index.places[tx.call()])
	}
	for _, m := range all {
		m.arrange()
		for _, c := range m.keys {
			calls[c.Key]++
		}
	}
	return matches, calls
}

func (l *Ledger) candidates(index *callIndex, chosen func(key string) bool) (found []candidate) {
	for o := range l.orders.byID.all {
		// In a recovery, a key whose call is mined in its own slot had that slot in the history that was lost.
		if resident(o) && (!callRan(o) || !l.Recovering()) && index.making(o.Spec) != nil && chosen(o.Spec.Key) {
			unheard := l.Recovering() && !o.HasSlot() && o.Hold != order.Wanted && l.recovery.claims[o.Spec.Key] == nil
			found = append(found, candidate{o.Spec, o.Failure != nil, unheard})
		}
	}
	for key, claims := range l.recovery.claims {
		for _, c := range claims {
			if index.making(c.Spec) == nil || !chosen(key) {
				continue
			}
			if o := l.Order(key); l.mayHaveRun(o) || signedInVain(o) {
				found = append(found, candidate{Spec: c.Spec, stopped: o != nil && o.Failure != nil})
			}
		}
	}
	return found
}

// arrange keeps each key's latest revision, and puts keys and transactions in the order of time.
func (m *match) arrange() {
	slices.SortStableFunc(m.keys, func(a, b candidate) int {
		return cmp.Or(cmp.Compare(a.Key, b.Key), cmp.Compare(b.Revision, a.Revision))
	})
	m.keys = slices.CompactFunc(m.keys, func(a, b candidate) bool { return a.Key == b.Key })
	slices.SortStableFunc(m.keys, func(a, b candidate) int { return cmp.Compare(a.NotBefore, b.NotBefore) })
	slices.SortStableFunc(m.transactions, func(a, b *Outside) int { return cmp.Compare(a.Inclusion.Block.Number, b.Inclusion.Block.Number) })
}

// alike reports whether the keys differ only in when they run, so that it matters how many ran, and not which.
func (m *match) alike() bool {
	timeless := func(c candidate) *order.Spec {
		s := *c.Spec
		s.Key, s.Revision, s.NotBefore, s.ExpiresAt = "", 0, 0, 0
		return &s
	}
	return !slices.ContainsFunc(m.keys, func(c candidate) bool { return c.OCO != "" || !timeless(c).Equal(timeless(m.keys[0])) })
}

// turn is the likeliest keys for one transaction. If taken, the first was due, and is no other transaction's first.
type turn struct {
	keys  []string
	taken bool
}

// takeTurns gives each transaction, as they were mined, the key that had been due longest and had not expired. A key
// that can still run goes before one that cannot: if that is wrong, it costs a trade, where the opposite would add one.
func (m *match) takeTurns() []turn {
	var open, stopped, expired []candidate
	for _, c := range m.keys {
		if c.stopped {
			stopped = append(stopped, c)
		} else {
			open = append(open, c)
		}
	}
	turns := make([]turn, len(m.transactions))
	for i, tx := range m.transactions {
		for _, line := range []*[]candidate{&open, &stopped} {
			for len(*line) > 0 && (*line)[0].ExpiresAt != 0 && (*line)[0].ExpiresAt < tx.MinedAt {
				expired, *line = append(expired, (*line)[0]), (*line)[1:]
			}
		}
		// A signed call can be mined after its expiry, so the key that expired last comes after those that were due.
		var likely []candidate
		switch due := func(line []candidate) bool {
			return len(line) > 0 && (tx.MinedAt == 0 || line[0].NotBefore <= tx.MinedAt.Add(blockTimeSlack))
		}; {
		case due(open):
			likely, open = open[:1:1], open[1:]
		case due(stopped):
			likely, stopped = stopped[:1:1], stopped[1:]
		case len(expired) > 0:
			likely, expired = []candidate{expired[len(expired)-1]}, expired[:len(expired)-1]
		}
		turns[i].taken = len(likely) > 0
		for _, line := range [][]candidate{likely, open, stopped, m.keys} {
			for _, c := range line[:min(len(line), maxSuggestedKeys)] {
				if len(turns[i].keys) < maxSuggestedKeys && !slices.Contains(turns[i].keys, c.Key) {
					turns[i].keys = append(turns[i].keys, c.Key)
				}
			}
		}
	}
	return turns
}
