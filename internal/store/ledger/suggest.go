package ledger

import (
	"cmp"
	"maps"
	"math"
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// Matching outside transactions with keys is a read. Only the pairs that an operator adopts enter the log.

// candidate is a key whose call an outside transaction made.
type candidate struct {
	*order.Spec
	// stopped means that it was cancelled or has failed.
	stopped bool
	// unheard means that no client has replayed it. Nor, then, need the key that really ran have been.
	unheard bool
	// setsDiffer means that its revisions with this call name different oco sets.
	setsDiffer bool
	// span is its spec with the times of all those revisions, or nil if there is only one.
	span *order.Spec
}

// cover takes in an older revision, which may be the one that ran.
func (c *candidate) cover(older *order.Spec) {
	span := *cmp.Or(c.span, c.Spec)
	span.NotBefore = min(span.NotBefore, older.NotBefore)
	if span.ExpiresAt != 0 && (older.ExpiresAt == 0 || older.ExpiresAt > span.ExpiresAt) {
		span.ExpiresAt = older.ExpiresAt
	}
	c.span, c.setsDiffer = &span, c.setsDiffer || c.OCO != older.OCO
}

// match is the outside transactions and the keys that share a call.
type match struct {
	transactions []*Outside
	keys         []candidate
	// strangers have the call, but name another address. Only a person can have sent these transactions for them.
	strangers []candidate
}

// Suggest returns a page of outside transactions, each with the keys whose call it made.
func (l *Ledger) Suggest(list *wire.ListOutside) (page []wire.Suggestion, more bool) {
	var chosen []*Outside
	for _, hash := range list.Hashes {
		if tx := l.findOutside(hash); tx != nil {
			chosen = append(chosen, tx)
		}
	}
	if len(list.Hashes) == 0 {
		chosen = l.allOutside()
	}
	chosen = slices.DeleteFunc(chosen, func(tx *Outside) bool {
		return cmp.Or(tx.Slot.Lane.Compare(list.From.Lane), cmp.Compare(tx.Slot.Nonce, list.From.Nonce)) < 0
	})
	if size := PageSize(list.Limit); len(chosen) > size {
		chosen, more = chosen[:size], true
	}
	matches, calls := l.match(func(string) bool { return true })
	suggestions := map[*Outside]wire.Suggestion{}
	for _, tx := range chosen {
		if _, done := suggestions[tx]; !done {
			l.suggest(cmp.Or(matches[tx], &match{transactions: []*Outside{tx}}), calls, suggestions)
		}
		page = append(page, suggestions[tx])
	}
	return page, more
}

// suggest adds a suggestion for each transaction of a match.
func (l *Ledger) suggest(m *match, calls map[string]int, to map[*Outside]wire.Suggestion) {
	unheard := slices.ContainsFunc(m.keys, func(c candidate) bool { return c.unheard })
	sure := !unheard && !l.recovery.Overflowed && !slices.ContainsFunc(m.keys, func(c candidate) bool { return calls[c.Key] > 1 })
	sole := sure && len(m.transactions) == 1 && len(m.keys) == 1
	setsDiffer := sole && m.keys[0].setsDiffer && m.transactions[0].succeeded()
	turns := m.takeTurns()
	inTurn := sure && !sole && m.inTurn(turns) && !slices.ContainsFunc(m.keys, l.inSeveralRevisions)
	for i, tx := range m.transactions {
		turns[i].name(m.strangers)
		to[tx] = wire.Suggestion{
			Slot: tx.Slot, Hash: tx.Inclusion.Hash, Block: tx.Inclusion.Block.Number, Final: l.isFinal(tx), To: tx.To,
			Reverted: tx.Inclusion.Outcome == order.CallReverted, Keys: turns[i].keys, MoreKeys: len(m.keys) + len(m.strangers) - len(turns[i].keys),
			Unique: sole && !setsDiffer, InTurn: inTurn, Unheard: unheard, SetsDiffer: setsDiffer, For: tx.For,
		}
	}
}

// inSeveralRevisions keeps a key out of a match by turns: nothing shows which was in force, and so when it was due or what it called.
func (l *Ledger) inSeveralRevisions(c candidate) bool {
	return slices.ContainsFunc(l.specsOf(c.Key, l.Order(c.Key)), func(s *order.Spec) bool { return s.Revision != c.Revision })
}

// Pair gives each adoption that names no transaction one that made its key's call, if there is any and the choice does not decide how the order ends.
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
	matches, calls := l.match(func(key string) bool { _, named := hashes[order.FirstKey(key)]; return named })
	for tx, m := range matches {
		if tx != m.transactions[0] {
			continue
		}
		endAlike, certain := m.endAlike(), map[string]bool{}
		for _, c := range m.keys {
			certain[c.Key] = calls[c.Key] == 1 && endAlike(c.Spec)
		}
		for i, t := range m.fullestTurns() {
			if t.taken && certain[t.keys[0]] {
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

// match finds the chosen keys among the open orders and the claims, for the transactions that have any. It also counts how many of the matches each key is in.
func (l *Ledger) match(chosen func(key string) bool) (matches map[*Outside]*match, calls map[string]int) {
	matches, calls = map[*Outside]*match{}, map[string]int{}
	if l.outsideCount() == 0 {
		return matches, calls
	}
	// The transactions of a longer call are all among those of a shorter stem, or none are.
	candidates := l.candidates(func(spec *order.Spec) bool { return firstOf(l.making(spec)) != nil && chosen(spec.Key) })
	reach := func(c candidate) int {
		if c.Append == nil {
			return math.MaxInt
		}
		return len(c.Call.Data)
	}
	slices.SortStableFunc(candidates, func(a, b candidate) int { return cmp.Compare(reach(a), reach(b)) })
	var byCall []*match
	for _, c := range candidates {
		m := matches[firstOf(l.making(c.Spec))]
		if m == nil {
			m = &match{transactions: slices.Collect(l.making(c.Spec))}
			byCall = append(byCall, m.fileIn(matches))
		}
		m.keys = append(m.keys, c)
	}
	for _, whole := range byCall {
		for _, m := range whole.bySigner() {
			for _, c := range m.fileIn(matches).keys {
				calls[c.Key]++
			}
		}
	}
	return matches, calls
}

func (m *match) fileIn(matches map[*Outside]*match) *match {
	for _, tx := range m.transactions {
		matches[tx] = m
	}
	return m
}

// bySigner leaves out the keys whose address sent none of the transactions. If each of the rest names an address, it returns
// a match for each address. Transactions and keys are in the order of time.
func (m *match) bySigner() []*match {
	slices.SortFunc(m.transactions, func(a, b *Outside) int {
		return cmp.Or(cmp.Compare(a.Inclusion.Block.Number, b.Inclusion.Block.Number), slotOrder(a, b))
	})
	parts := map[common.Address]*match{}
	for _, tx := range m.transactions {
		part := cmp.Or(parts[tx.sender()], new(match))
		parts[tx.sender()], part.transactions = part, append(part.transactions, tx)
	}
	possible := slices.DeleteFunc(slices.Clone(m.keys), func(c candidate) bool { return c.Signer != nil && parts[*c.Signer] == nil })
	if slices.ContainsFunc(possible, func(c candidate) bool { return c.Signer == nil }) {
		return []*match{{transactions: m.transactions, keys: arranged(possible)}}
	}
	for _, c := range possible {
		parts[*c.Signer].keys = append(parts[*c.Signer].keys, c)
	}
	all := arranged(m.keys)
	for _, part := range parts {
		if part.keys = arranged(part.keys); len(part.keys) == 0 {
			part.strangers = all
		}
	}
	return slices.Collect(maps.Values(parts))
}

func (l *Ledger) candidates(chosen func(*order.Spec) bool) (found []candidate) {
	for o := range l.orders.byID.all {
		// In a recovery, a key whose call is mined in its own slot had that slot in the history that was lost.
		if resident(o) && (!callRan(o) || !l.Recovering()) && chosen(o.Spec) {
			unheard := l.Recovering() && !o.HasSlot() && o.Hold != order.Wanted && l.recovery.claims[o.Spec.Key] == nil
			found = append(found, candidate{Spec: o.Spec, stopped: o.Failure != nil, unheard: unheard})
		}
	}
	for key, claims := range l.recovery.claims {
		for _, c := range claims {
			if !chosen(c.Spec) {
				continue
			}
			if o := l.Order(key); l.mayHaveRun(o) || signedInVain(o) {
				found = append(found, candidate{Spec: c.Spec, stopped: o != nil && o.Failure != nil})
			}
		}
	}
	return found
}

// arranged returns each key's latest revision, covering the others, in the order of time.
func arranged(revisions []candidate) (keys []candidate) {
	slices.SortStableFunc(revisions, func(a, b candidate) int {
		return cmp.Or(cmp.Compare(a.Key, b.Key), cmp.Compare(b.Revision, a.Revision))
	})
	for _, c := range revisions {
		if last := len(keys) - 1; last < 0 || keys[last].Key != c.Key {
			keys = append(keys, c)
		} else {
			keys[last].cover(c.Spec)
		}
	}
	slices.SortStableFunc(keys, func(a, b candidate) int { return cmp.Compare(a.NotBefore, b.NotBefore) })
	return behindPrerequisites(keys)
}

// behindPrerequisites moves each key that stands before its prerequisite to just behind it. Keys that wait for one another go last.
func behindPrerequisites(keys []candidate) (line []candidate) {
	unplaced, waiting := map[string]bool{}, map[string][]candidate{}
	for _, c := range keys {
		unplaced[c.Key] = true
	}
	for _, c := range keys {
		if unplaced[c.After] {
			waiting[c.After] = append(waiting[c.After], c)
			continue
		}
		next := len(line)
		for line = append(line, c); next < len(line); next++ {
			delete(unplaced, line[next].Key)
			line = append(line, waiting[line[next].Key]...)
		}
	}
	return append(line, slices.DeleteFunc(keys, func(c candidate) bool { return !unplaced[c.Key] })...)
}
