package pool

import (
	"cmp"
	"maps"
	"slices"

	"github.com/ethereum/go-ethereum/common"
)

const (
	// maxGhosts is how many dropped hashes stay "already known", as in Erigon.
	maxGhosts = 10_000
	// maxRivalSlots and maxRivals bound the nonces whose other attempts are remembered, and the attempts for each.
	maxRivalSlots = 1 << 16
	maxRivals     = 8
)

// Hold keeps one nonce from being includable, or if Calls is not 0, all but no-ops at that many nonces.
// Its times are 0 until they come.
type Hold struct {
	Sender               common.Address
	Nonce                uint64
	OutbidPercent, Calls uint64
	StuckAt, EndedAt     int64
	first                *Tx
}

// covers reports whether a nonce is among those held.
func (h *Hold) covers(nonce uint64) bool { return nonce >= h.Nonce && nonce-h.Nonce < max(1, h.Calls) }

func (h *Hold) end(now int64) { h.EndedAt = cmp.Or(h.EndedAt, now) }

// Hold starts a hold, in place of any that the sender has.
func (p *Pool) Hold(hold Hold, now int64) {
	p.holds[hold.Sender] = &hold
	p.Reset(p.state, p.terms, nil, nil, now)
}

// Release ends a sender's hold and drop.
func (p *Pool) Release(sender common.Address, now int64) {
	if hold := p.holds[sender]; hold != nil {
		hold.end(now)
	}
	delete(p.drops, sender)
	p.Reset(p.state, p.terms, nil, nil, now)
}

// Heal ends every hold and drop, and lets dropped bytes in again.
func (p *Pool) Heal(now int64) {
	for _, hold := range p.holds {
		hold.end(now)
	}
	clear(p.drops)
	p.ghosts.Purge()
	p.Reset(p.state, p.terms, nil, nil, now)
}

// Holds returns each sender's latest hold.
func (p *Pool) Holds() (holds []Hold) {
	for _, sender := range slices.SortedFunc(maps.Keys(p.holds), common.Address.Cmp) {
		holds = append(holds, *p.holds[sender])
	}
	return holds
}

func (p *Pool) held(tx *Tx, now int64) bool {
	hold := p.holds[tx.From]
	if hold == nil || hold.EndedAt != 0 || !hold.covers(tx.Nonce) {
		return false
	}
	if tx.IsEmptySelfSend() && hold.Calls > 0 {
		return false
	}
	if hold.first == nil {
		hold.first, hold.StuckAt = tx, now
	}
	if hold.OutbidPercent > 0 && tx.outbids(hold.first, hold.OutbidPercent) {
		hold.end(now)
	}
	return hold.EndedAt == 0
}

type drop struct {
	nonce uint64
	times int
	fate  Fate
}

// Aim gives a fate to the next few sends of one nonce.
func (p *Pool) Aim(sender common.Address, nonce uint64, times int, fate Fate) {
	p.drops[sender] = &drop{nonce, times, fate}
}

func (p *Pool) aimedFate(tx *Tx) Fate {
	d := p.drops[tx.From]
	if d == nil || d.nonce != tx.Nonce || d.times == 0 {
		return Keep
	}
	d.times--
	return d.fate
}

type slot struct {
	sender common.Address
	nonce  uint64
}

// rememberRival notes an attempt that this pool no longer has, but another node might.
func (p *Pool) rememberRival(tx *Tx) {
	rivals, _ := p.rivals.Peek(slot{tx.From, tx.Nonce})
	if slices.ContainsFunc(rivals, tx.same) {
		return
	}
	p.rivals.Add(slot{tx.From, tx.Nonce}, append(rivals[:min(len(rivals), maxRivals-1)], tx))
}

// rememberWinner keeps a mined attempt's rank among its rivals, for a reorg.
func (p *Pool) rememberWinner(tx *Tx) {
	if p.rivals.Contains(slot{tx.From, tx.Nonce}) {
		p.rememberRival(tx)
	}
}

func (t *Tx) same(other *Tx) bool { return t.Hash == other.Hash }

// Attempts returns tx and its remembered rivals that pay enough for a block, in order of arrival.
func (p *Pool) Attempts(tx *Tx, terms Terms) []*Tx {
	rivals, _ := p.rivals.Peek(slot{tx.From, tx.Nonce})
	attempts := slices.DeleteFunc(slices.Clone(rivals), func(rival *Tx) bool {
		balance := p.state.Balance(tx.From)
		return !rival.Pays(terms) || !rival.fits(terms) || rival.cost.Gt(&balance)
	})
	if !slices.ContainsFunc(attempts, tx.same) {
		attempts = append(attempts, tx)
	}
	slices.SortStableFunc(attempts, func(a, b *Tx) int { return cmp.Compare(a.arrival, b.arrival) })
	return attempts
}
