package check

import (
	"math"
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/contracts"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// One simulation of a carrier checks all its members, since the guard returns a record of each. If some give no gas limit, a second
// gives those all the gas there is. The two records of a member are then the two runs of its trial.

// unusedSeries has the tickets that simulations give to members that have none yet.
const unusedSeries = math.MaxUint64

// CarrierCheck is one carrier's part of a plan.
type CarrierCheck struct {
	terms  *Carriage
	riders []*Rider
	checks []Check
	moved  []*movedCheck
	// ample ends with the last member that is sized. It is limited if none needs a trial.
	limited, ample *simulation
	// alone has, by their places, where members that give no limit run with nobody ahead.
	alone    map[int]aloneRun
	squeezes []squeeze
}

// Passage is what a carrier's check has shown of one member.
type Passage struct {
	*Rider
	Result Result
	// Uses is the gas that it took, and before what all those ahead of it did.
	Uses, before uint64
	// RanAlone is what its run with nobody ahead took, with updatesAlone, or zero if it gives its limit. usesAlone is the most that the
	// member itself can then take in cold storage.
	RanAlone, usesAlone, updatesAlone uint64
	// raise is what has been added to Result.Gas since its trial. Behind means that it gives no limit, and that another ran ahead of it.
	raise  uint64
	Behind bool
	// updateGas is what the update of each of its feeds used.
	updateGas map[order.Feed]uint64
	// trace is what it may have left for those behind it.
	trace trace
	// Untried means that nothing is known against it, and that Result.Gas is a limit to try next.
	Untried bool
	// Unreached means that those before it left it no gas, and Shared that the whole carrier got no answer. Neither is its fault.
	Unreached, Shared bool
	// Squeezed, unless nil, is the terms on which it rides alone.
	Squeezed *Carriage
}

// Carrier adds the reads that check some riders as one carrier from signer.
func (p *Plan) Carrier(terms *Carriage, signer common.Address, riders []*Rider) CarrierCheck {
	c := CarrierCheck{terms: terms, riders: riders, checks: make([]Check, len(riders)), alone: map[int]aloneRun{}}
	sized := terms.spare(riders)
	c.limited = p.simulate(terms, signer, riders, false)
	c.ample = c.limited
	if slices.ContainsFunc(riders, (*Rider).needsTrial) {
		c.ample = p.simulate(terms, signer, riders[:sized], true)
	}
	for i, r := range riders {
		run := c.limited
		if r.isSized() {
			run = c.ample
		}
		c.checks[i] = p.member(r.Spec, r.After, seat{run, i})
	}
	p.readEnforced(terms, signer, riders, c.checks)
	c.runAlone(p, signer)
	if len(riders) == 1 {
		c.squeezes = p.squeezes(terms, signer, riders[0])
	}
	c.join(p.Queries)
	for i, r := range riders {
		c.checks[i].view = p.runView(terms, signer, r)
		c.moved = append(c.moved, p.moved(r.Spec, signer))
	}
	return c
}

// join lets the carrier's runs, which end the queries, share a call. That has more gas than a transaction may, so it cannot where the
// excess would pay for storage. With a value the runs of the trial go apart, since they also show whether the keeper takes a refund.
func (c *CarrierCheck) join(queries []chain.Query) {
	first := c.limited.query
	if !queries[first].Call.Value.IsZero() {
		first = c.ample.query + 1
	}
	for i := first + 1; i < len(queries); i++ {
		queries[i].Joins = !c.terms.hasReservoir()
	}
}

func (p *Plan) member(spec *order.Spec, after []order.Slot, at seat) Check {
	c := Check{spec: spec, after: after, gas: spec.GasLimit, minBlock: max(spec.MinBlock, p.Final), run: at.query, fetch: -1, seat: &at}
	c.reads = make([]int, 0, len(after)+1)
	for _, slot := range after {
		c.reads = append(c.reads, p.Nonce(slot.Lane.Signer))
	}
	return c
}

// simulate adds a run of a carrier. If it is ample, each member that is sized has all the gas there is.
func (p *Plan) simulate(terms *Carriage, signer common.Address, riders []*Rider, ample bool) *simulation {
	s := &simulation{riders: riders, updates: map[*chain.Answer][]contracts.Report{}}
	s.carrier = contracts.Carrier{Opened: terms.Manifest.Opened, Reserve: terms.Manifest.Reserve, Members: make([]contracts.Member, len(riders))}
	gas := terms.Cap
	for i, r := range riders {
		m := &s.carrier.Members[i]
		*m = r.member
		if r.Tickets.Own.IsZero() {
			m.Ticket = contracts.Ticket{Series: unusedSeries, Number: uint32(i)}
		}
		m.Needs = r.needs(&s.carrier)
		switch {
		case !ample || !r.isSized():
		case len(riders) == 1:
			m.Call.Gas = r.most
		case terms.hasReservoir():
			m.Call.Gas = max(min(r.most, terms.Cap/2), m.Call.Gas)
		default:
			m.Call.Gas, gas = r.most, max(gas, terms.Cap+r.most)
		}
	}
	p.addRun(s, terms, signer, gas)
	return s
}

// addRun adds the query of a simulation whose carrier is complete.
func (p *Plan) addRun(s *simulation, terms *Carriage, signer common.Address, gas uint64) {
	query := chain.Query{Kind: chain.Call, Carrier: true, From: signer, Gas: gas, NeedsCap: terms.NeedsCap, Likely: terms.likelyGas(s), Deal: terms.Deal, Funds: terms.Funds}
	data, _ := s.carrier.Encode() // The guard refuses what is not whole, and the carrier is then split.
	query.Call = (order.Call{To: terms.Manifest.Guard, Value: s.carrier.Value(), Data: data})
	if !query.Call.Value.IsZero() { // A member that fails on chain leads to a refund. With one wei to spare, a keeper that would refuse it does so here.
		query.Call.Value.AddUint64(&query.Call.Value, 1)
	}
	if p.Price != nil {
		query.Price = p.Price(&order.Spec{}, 0)
	}
	s.query = p.Add(query)
}

// Passages reads the carrier's part of the plan's answers.
func (c *CarrierCheck) Passages(answers []chain.Answer) []Passage {
	passages := make([]Passage, len(c.riders))
	var before uint64
	for i, r := range c.riders {
		at, p := c.checks[i].seat, &passages[i]
		run := at.asRun(&answers[at.query])
		*p = Passage{Rider: r, Result: c.checks[i].Result(answers), Uses: run.Runs[0].GasUsed, before: before, Shared: run.Status != chain.Answered}
		if p.Result.InCompany {
			p.Result = c.unlessFalseAlone(p.Result, i, answers)
		}
		p.Result = c.moved[i].amend(p.Result, p.Result.Support == wire.Confirmed, answers)
		p.trace = trace{updates: at.carrier.Members[i].Needs}
		p.trace.ran = seat{c.limited, i}.ran(&answers[c.limited.query]) || i < len(c.ample.riders) && seat{c.ample, i}.ran(&answers[c.ample.query])
		p.updateGas = at.updateGas(&answers[at.query])
		// The first member has nobody to blame, and so always gets a verdict.
		p.Unreached = i > 0 && (at.unreached(&answers[at.query]) || p.Result.Passed && seat{c.limited, i}.unreached(&answers[c.limited.query]))
		unreached, unanswered := c.checks[i].readingFell(answers)
		p.Unreached, p.Shared = p.Unreached || unreached, p.Shared || unanswered
		before += p.Uses
	}
	var ranAhead bool
	for i := range passages {
		p := &passages[i]
		switch {
		case !p.Result.Passed || p.Unreached:
		case p.spared:
			c.terms.keepLimit(p)
		case p.isSized():
			p.Behind = ranAhead
			c.size(p, i, answers)
		}
		ranAhead = ranAhead || p.trace.ran
		if p.Result.Passed && !p.Unreached && !p.Untried {
			c.fit(p, answers)
		}
	}
	return passages
}

// ManifestOf returns that of a carrier whose members have passed together, without prices and new tickets, and their specs.
func (c *Carriage) ManifestOf(members []Passage) (manifest order.Manifest, specs []*order.Spec) {
	manifest, specs = c.Manifest, make([]*order.Spec, len(members))
	manifest.Members = make([]order.Member, len(members))
	for i := range members {
		m := &members[i]
		specs[i], manifest.Members[i] = m.Spec, m.Member(m.Result.Gas, m.Uses)
		manifest.Members[i].Raise = m.raise
	}
	manifest.Supplies = manifest.SuppliesOf(specs...)
	return manifest, specs
}

// size chooses a member's gas limit, by the same trial as a plain call's.
func (c *CarrierCheck) size(p *Passage, place int, answers []chain.Answer) {
	sizing := Sizing{Gas: c.terms.Gas}
	sizing.Most = p.most
	if !p.measureAlone(c.alone[place], place, answers) {
		return
	}
	estimate := max(p.Uses, p.usesAlone)
	if !c.terms.raises() {
		estimate += p.updatesAlone
	}
	// A limit of its own was chosen to save gas, and stays.
	roomy := p.Spec.MaxFee.IsZero() || !p.OwnGas && p.member.Call.Gas >= c.terms.Modest() && c.terms.roomy(p, p.raised(&sizing, p.member.Call.Gas))
	if roomy {
		estimate = max(estimate, c.terms.Modest()/maxSlack)
	}
	trial := Trial{Data: p.Spec.Call.Data, Estimate: min(estimate, p.most), Tried: p.member.Call.Gas, HasMaxFee: !roomy}
	trial.Own = p.OwnGas
	for _, pair := range [...][2]seat{{c.alone[place].seat, c.alone[place].limited}, {{c.ample, place}, {c.limited, place}}} {
		runs := []chain.Answer{pair[0].asRun(&answers[pair[0].query]), pair[1].asRun(&answers[pair[1].query])}
		sizing.Fill(&trial, &Pair{ample: 0, limited: 1}, &Check{run: -1}, runs)
		if trial.Unanswered != nil {
			p.Result, p.Shared = unknown("too few RPC endpoints have tried its gas limit: %s", trial.Unanswered.Detail), true
			return
		}
		if runs[0].Runs[0] != runs[1].Runs[0] { // If a generous limit is too little, no lower one is worth a try.
			trial.Own = true
		}
		if *trial.Limited != *trial.Ample {
			break
		}
	}
	limit, sign := sizing.Limit(trial)
	if sign && c.terms.raises() {
		p.raise = p.raised(&sizing, limit) - limit
	}
	p.Result.Gas, p.member.Call.Gas, p.Untried = limit+p.raise, limit+p.raise, !sign
}

// CrossCheckAlone is CrossCheck for a guarded order. It rides alone, so that no other member can be the cause. Its call comes
// from the guard whichever keeper signs, so no other address is tried.
func (p *Plan) CrossCheckAlone(terms *Carriage, signer common.Address, r *Rider) CrossCheck {
	first := len(p.Queries)
	alone := []Check{p.member(r.Spec, nil, seat{p.simulate(terms, signer, []*Rider{r}, true), 0})}
	alone[0].view = p.runView(terms, signer, r)
	p.readEnforced(terms, signer, []*Rider{r}, alone)
	if r.Blocked && !terms.hasReservoir() {
		p.joinEarlier(first)
	}
	return CrossCheck{check: alone[0], moved: p.moved(r.Spec, signer), estimate: -1}
}

// joinEarlier lets the runs from a place on share a call with those before them, since a book of blocked stops has many checked in each second.
// One with a value goes apart, as in join.
func (p *Plan) joinEarlier(from int) {
	mayShare := func(q *chain.Query) bool { return q.Carrier && q.Call.Value.IsZero() }
	for i := from; i < len(p.Queries); i++ {
		q := &p.Queries[i]
		q.Joins, q.Likely = i > 0 && mayShare(q) && mayShare(&p.Queries[i-1]), q.Likely+dearestByte*uint64(len(q.Call.Data))
	}
}

// Unboarded is the result for an order that Board has refused. No outage is the cause.
func Unboarded(why error) Result {
	return Result{Failure: order.Failure{Detail: "it cannot go through the guard: " + why.Error()}, Support: wire.Confirmed}
}
