package quota

import (
	"math"
	"slices"
	"time"

	"github.com/kestrel-perps/kestrel/internal/wire"
)

const (
	// roundPeriod is how often the limit is divided anew.
	roundPeriod = 200 * time.Millisecond
	// smoothing is the time over which use is averaged.
	smoothing = time.Second
	// absence is how long an executor keeps its share without a report.
	absence = 2 * time.Second
	// leastCalls is the lowest limit that is ever learnt, in calls of eth_call a second.
	leastCalls = 1
	// Under a limit of smallCalls, following a quick chain can take all that there is, and the floor of sends clears no line in time.
	smallCalls = 64
)

// Pool is one endpoint's budget for a whole cluster.
type Pool struct {
	// chain is nil for a pool that stands alone.
	chain    Pools
	members  []*member
	estimate estimate
	// The round began at roundAt, and has seen round.
	roundAt time.Time
	round   tally
	// limit is zero if there is none. learnt means that it is not the configured one.
	limit  float64
	learnt bool
	checks commonCredit
}

// member is an executor, as the pool knows it.
type member struct {
	name    string
	last    wire.Use
	heardAt time.Time
	// spent is this round's units, and use the units a second.
	spent, use [Kinds]float64
	rates      [Kinds]float64
}

// Hear takes an executor's report, and returns its share.
func (p *Pool) Hear(name string, use *wire.Use, now time.Time) wire.Share {
	i := slices.IndexFunc(p.members, func(m *member) bool { return m.name == name })
	joins := i < 0
	if joins {
		if p.roundAt.IsZero() { // A new leader goes on from the last one's limit.
			found := use.Learnt / headroom
			p.estimate, p.roundAt = estimate{found: found, best: found, inherited: true, lapse: lapse{neededAt: now}}, now
			p.estimate.beginAtFound(now)
		}
		i, p.members = len(p.members), append(p.members, &member{name: name, last: *use})
	}
	m := p.members[i]
	// The counts of an executor that has restarted fall.
	p.round.refused += max(use.Refused-m.last.Refused, 0)
	for kind := range Kinds {
		through := max(use.Through[kind]-m.last.Through[kind], 0)
		m.spent[kind], p.round.through = m.spent[kind]+through, p.round.through+through
	}
	p.checks.spend(max(charged(use)-charged(&m.last), 0), p.limit, now)
	m.last, m.heardAt = *use, now
	roundEnds := now.Sub(p.roundAt) >= roundPeriod
	if roundEnds {
		p.endRound(leastCalls*use.CallWeight, now)
	}
	if roundEnds || joins {
		p.chooseLimit(now)
		p.divide(now)
	}
	share := wire.Share{
		ChainID: use.ChainID, Place: use.Place, Limit: p.limit, Learnt: p.learnt, Rates: m.rates, SignedWait: p.SignedWait(now),
		Resume: p.estimate.resume(now),
	}
	if p.isTrusted() {
		share.CheckRate, share.Allowed = p.checks.rate, use.Charged+p.creditOf(m)
	}
	return share
}

func (p *Pool) endRound(least float64, now time.Time) {
	lasted := now.Sub(p.roundAt).Seconds()
	p.members = slices.DeleteFunc(p.members, func(m *member) bool { return now.Sub(m.heardAt) > absence })
	var held demand
	for _, m := range p.members {
		waits := &m.last.Held
		held.orders = held.orders || waits[Send] || waits[Urgent] || waits[Check]
		held.sends = held.sends || waits[Send]
		held.urgent = held.urgent || waits[Urgent]
		held.any = held.any || slices.Contains(waits[:], true)
		for kind := range Kinds {
			m.use[kind] += (m.spent[kind]/lasted - m.use[kind]) * min(lasted/smoothing.Seconds(), 1)
		}
		m.spent = [Kinds]float64{}
	}
	if p.chain.probesAnother(p, now) {
		p.estimate.levelOff(p.roundAt, now)
	}
	p.estimate.review(p.round, held, now.Sub(p.roundAt), now)
	p.estimate.history.add(p.round.through, p.roundAt)
	if p.estimate.add(p.round, least, now); p.estimate.phase == easing && p.round.refused > 0 {
		p.checks.credit = min(p.checks.credit, 0) // The provider has none.
	}
	p.roundAt, p.round = now, tally{}
}

// chooseLimit takes the lowest of the learnt one and those that executors' files give.
func (p *Pool) chooseLimit(now time.Time) {
	p.limit = p.estimate.limit(now)
	p.learnt = p.limit > 0
	for _, m := range p.members {
		if given := m.last.Configured; given > 0 && (p.limit == 0 || given <= p.limit) {
			p.limit, p.learnt = given, false
		}
	}
}

// want is the units a second that a member would use. One that has been held back would take any number.
func (m *member) want(kind Kind) float64 {
	if m.last.Held[kind] {
		return math.Inf(1)
	}
	return m.use[kind]
}

// divide gives each kind its floor, and then the rest in order. Under a small limit, what is signed goes before following.
func (p *Pool) divide(now time.Time) {
	var wanted, used, assured [Kinds]float64
	left := p.limit
	for kind := range Kinds {
		for _, m := range p.members {
			wanted[kind], used[kind] = wanted[kind]+m.want(kind), used[kind]+m.use[kind]
		}
		assured[kind] = min(wanted[kind], floors[kind]*p.limit)
		left -= assured[kind]
	}
	p.checks.yields = math.IsInf(wanted[Urgent], 1) && used[Check] >= floors[Check]*p.limit/2 // Their use halves between two batches.
	served := [Kinds]Kind{Follow, Send, Urgent, Check, Heads, Sweep}
	if p.limit < smallCalls*p.members[0].last.CallWeight && p.SignedWait(now) {
		served[0], served[1] = Send, Follow
	}
	for _, kind := range served {
		available := assured[kind] + left
		given := min(wanted[kind], available)
		left = available - given
		available = max(available, floors[kind]*p.limit)
		p.divideKind(kind, given, available)
		switch kind {
		case Urgent:
			p.checks.rate = given
		case Check:
			p.checks.rate += available
		default:
		}
	}
}

// divideKind shares what a kind is given equally among the members, but gives none more than it wants.
//
// It lends them the rest of what is available to the kind, so that new work need not wait for a round. Lower kinds count on that
// too, and give way in the next round. Urgent checks borrow from the other checks instead.
func (p *Pool) divideKind(kind Kind, given, available float64) {
	level, all := p.level(kind, given), float64(len(p.members))
	borrowers := all
	if kind == Follow || kind == Send || kind == Sweep { // These come in lumps, and seldom to all at once.
		borrowers = math.Sqrt(all)
	}
	for _, m := range p.members {
		m.rates[kind] = min(m.want(kind), level)
		if kind != Urgent {
			m.rates[kind] = max(m.rates[kind]+(available-given)/borrowers, available/all)
		}
	}
}

// level returns the most that a member gets, if a total is to be shared so.
func (p *Pool) level(kind Kind, total float64) float64 {
	wants := make([]float64, len(p.members))
	for i, m := range p.members {
		wants[i] = m.want(kind)
	}
	slices.Sort(wants)
	for i, want := range wants {
		if even := total / float64(len(wants)-i); want >= even {
			return even
		}
		total -= want
	}
	return math.Inf(1)
}

// SignedWait reports whether some executor has a signed transaction that waits for quota.
func (p *Pool) SignedWait(now time.Time) bool {
	return slices.ContainsFunc(p.members, func(m *member) bool { return m.last.SignedWait && now.Sub(m.heardAt) < heldLasts })
}

// View describes the pool. It returns false once no executor reports to it.
func (p *Pool) View(now time.Time) (view wire.QuotaView, live bool) {
	view.Limit, view.Learnt = p.limit, p.learnt
	var used float64
	for _, m := range p.members {
		if now.Sub(m.heardAt) > absence {
			continue
		}
		view.Place, live = m.last.Place, true
		for kind := range Kinds {
			view.Use[kind] += m.use[kind]
			used += m.use[kind]
			view.Held[kind] = view.Held[kind] || m.last.Held[kind]
		}
	}
	if p.learnt { // The budget grows far beyond the limit that was found, to probe for a higher one.
		view.Limit = min(p.limit, max(p.estimate.found, used))
	}
	return view, live
}
