package ledger

import (
	"cmp"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/internal/order"
)

// Where several keys and transactions share a call, only addresses and times hint at which is whose.

const (
	// maxSuggestedKeys is how many keys one suggestion names.
	maxSuggestedKeys = 8
	// blockTimeSlack is how far a block's timestamp may be from the moment at which it took a transaction.
	blockTimeSlack = 5 * time.Second
)

// turn is the likeliest keys for one transaction. If taken, the first was due, and is no other transaction's first.
type turn struct {
	keys  []string
	taken bool
}

func (t *turn) name(lines ...[]candidate) {
	for _, line := range lines {
		for _, c := range line[:min(len(line), maxSuggestedKeys)] {
			if len(t.keys) < maxSuggestedKeys && !slices.Contains(t.keys, c.Key) {
				t.keys = append(t.keys, c.Key)
			}
		}
	}
}

// takeTurns returns a turn for each transaction. The keys that name its address go first, since they can have no other's.
func (m *match) takeTurns() []turn {
	var free []candidate
	pinned := map[common.Address][]candidate{}
	for _, c := range m.keys {
		if c.Signer == nil {
			free = append(free, c)
		} else {
			pinned[*c.Signer] = append(pinned[*c.Signer], c)
		}
	}
	turns := make([]turn, len(m.transactions))
	for signer, keys := range pinned {
		m.offer(turns, keys, func(i int) bool { return m.transactions[i].sender() == signer })
	}
	m.offer(turns, free, func(i int) bool { return !turns[i].taken })
	for i := range turns {
		turns[i].name(free)
	}
	return turns
}

// fullestTurns goes by each key's latest revision, unless the times of the older ones give more transactions a key.
func (m *match) fullestTurns() []turn {
	spanned := match{transactions: m.transactions}
	for _, c := range m.keys {
		c.Spec = cmp.Or(c.span, c.Spec)
		spanned.keys = append(spanned.keys, c)
	}
	spanned.keys = arranged(spanned.keys)
	taken := func(turns []turn) int {
		return len(slices.DeleteFunc(slices.Clone(turns), func(t turn) bool { return !t.taken }))
	}
	latest := m.takeTurns()
	if wider := spanned.takeTurns(); taken(wider) > taken(latest) {
		return wider
	}
	return latest
}

// offer gives each chosen transaction, as they were mined, the key that had been due longest and had not expired. A key
// that can still run goes before one that cannot: if that is wrong, it costs a trade, where the opposite would add one.
func (m *match) offer(turns []turn, keys []candidate, chosen func(int) bool) {
	var open, stopped, expired []candidate
	for _, c := range keys {
		if c.stopped {
			stopped = append(stopped, c)
		} else {
			open = append(open, c)
		}
	}
	for i, tx := range m.transactions {
		if !chosen(i) {
			continue
		}
		for _, line := range []*[]candidate{&open, &stopped} {
			for len(*line) > 0 && (*line)[0].ExpiresAt != 0 && (*line)[0].ExpiresAt < tx.MinedAt {
				expired, *line = append(expired, (*line)[0]), (*line)[1:]
			}
		}
		// A signed call can be mined after its expiry, so the key that expired last comes after those that were due.
		var likely []candidate
		switch due := func(line []candidate) bool {
			return len(line) > 0 && (tx.MinedAt == 0 || line[0].dueBy(tx.MinedAt))
		}; {
		case due(open):
			likely, open = open[:1:1], open[1:]
		case due(stopped):
			likely, stopped = stopped[:1:1], stopped[1:]
		case len(expired) > 0:
			likely, expired = []candidate{expired[len(expired)-1]}, expired[:len(expired)-1]
		}
		if likely != nil {
			turns[i] = turn{taken: true}
		}
		turns[i].name(likely, open, stopped, keys)
	}
}

// inTurn reports whether the turns are no guess: every transaction has a key, the keys differ only in when they run,
// those times rule out each key that has none, and no key can have the wrong outcome.
func (m *match) inTurn(turns []turn) bool {
	taken, times := map[string]bool{}, make([]order.Time, len(turns))
	for i, t := range turns {
		if times[i] = m.transactions[i].MinedAt; !t.taken || times[i] == 0 {
			return false
		}
		taken[t.keys[0]] = true
	}
	slices.Sort(times)
	var latest order.Time
	var untimed, open bool // Nothing shows when an untimed key was submitted, or when its trigger fired.
	for _, c := range m.keys {
		if taken[c.Key] {
			latest, untimed, open = max(latest, c.NotBefore), untimed || c.NotBefore == 0 || c.Trigger != nil, open || !c.stopped
		}
	}
	// An expiry rules out no key, since a call that was signed in time can be mined at any time after.
	mayHaveRun := func(c candidate) bool {
		return !taken[c.Key] && c.dueBy(times[len(times)-1]) && (untimed || c.NotBefore <= latest || c.stopped && open)
	}
	return !slices.ContainsFunc(m.keys, mayHaveRun) && m.alike() && (m.ordered(taken) && m.endAlike()(m.keys[0].Spec) || m.oneAtATime(times))
}

// ordered reports whether their times, and not the alphabet, say which of the keys that ran came first.
func (m *match) ordered(taken map[string]bool) bool {
	ran := slices.DeleteFunc(slices.Clone(m.keys), func(c candidate) bool { return !taken[c.Key] })
	for i := 1; i < len(ran); i++ {
		if before := ran[i-1]; before.NotBefore == 0 || before.NotBefore == ran[i].NotBefore || before.Trigger != nil {
			return false
		}
	}
	return true
}

func (c candidate) dueBy(minedAt order.Time) bool { return c.NotBefore <= minedAt.Add(blockTimeSlack) }

// oneAtATime reports whether each transaction was mined before the next key fell due, so that it can be no other's.
func (m *match) oneAtATime(times []order.Time) bool {
	for i, minedAt := range times {
		if i+1 < len(m.keys) && m.keys[i+1].dueBy(minedAt) {
			return false
		}
	}
	return true
}

// alike reports whether the keys differ only in when they run, so that it matters how many ran, and not which.
func (m *match) alike() bool {
	timeless := func(c candidate) *order.Spec {
		s := *c.Spec
		s.Key, s.Revision, s.NotBefore, s.ExpiresAt = "", 0, 0, 0
		return &s
	}
	return !slices.ContainsFunc(m.keys, func(c candidate) bool { return c.OCO != "" || c.setsDiffer || !timeless(c).Equal(timeless(m.keys[0])) })
}

// endAlike returns a test of whether all the transactions that a key could have had one outcome.
func (m *match) endAlike() func(*order.Spec) bool {
	outcomes := map[common.Address]map[bool]bool{}
	for _, tx := range m.transactions {
		if outcomes[tx.sender()] == nil {
			outcomes[tx.sender()] = map[bool]bool{}
		}
		outcomes[tx.sender()][tx.succeeded()] = true
	}
	return func(spec *order.Spec) bool {
		var succeeded, reverted bool
		for sender, had := range outcomes {
			if spec.Allows(sender) {
				succeeded, reverted = succeeded || had[true], reverted || had[false]
			}
		}
		return succeeded != reverted
	}
}
