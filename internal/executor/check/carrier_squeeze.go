package check

import (
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/contracts"
	"github.com/kestrel-perps/kestrel/internal/order"
)

// Members are judged with all the gas that a transaction can have, whatever max_gas is. That bounds only what is signed.
// A member whose limits do not fit under it rides alone, and is squeezed: its call and its conditions share what there is,
// in a way that changes nothing of its run. See journal/bug-245-carriers-above-max-gas.md.

// callShares are the parts of wholeShare that a squeezed call may get. Each condition and update that states no gas gets the rest.
var callShares = []uint64{32, 30, 27, 24, 20, 16, 12, 8, 4}

const wholeShare, usualShare = 32, 24

// squeeze is one of those ways. Its run has one rider.
type squeeze struct {
	terms *Carriage
	run   seat
}

// squeezes adds a run for each way. It returns nil for a rider that has had no check yet, and where max_gas binds no carrier.
func (p *Plan) squeezes(terms *Carriage, signer common.Address, r *Rider) (ways []squeeze) {
	if terms.Signable >= terms.Cap || !r.OwnGas {
		return nil
	}
	bare := *r
	bare.member.Call.Gas = 0
	bare.member.Conditions, bare.member.Postconditions = withoutGas(r.member.Conditions), withoutGas(r.member.Postconditions)
	spare := terms.Signable - min(terms.need([]Passage{{Rider: &bare}}), terms.Signable)
	spare -= spare / 32 // Two calls on the way may each keep a 64th.
	for _, share := range callShares {
		tight, forCall := *terms, spare/wholeShare*share
		rest := max(spare-forCall, order.MinViewGas)
		tight.Manifest.ViewGas, tight.Manifest.Supplies = uint32(min(uint64(terms.Manifest.ViewGas), rest)), slices.Clone(terms.Manifest.Supplies)
		for i, supply := range tight.Manifest.Supplies {
			tight.Manifest.Supplies[i].Update = terms.Update(supply.Feed, min(terms.Generous(), rest))
		}
		rider, err := tight.Board(r.Item)
		if err != nil {
			return nil
		}
		tight.Cap, rider.member.Call.Gas = terms.Signable, min(r.member.Call.Gas, forCall)
		ways = append(ways, squeeze{&tight, seat{p.simulate(&tight, signer, []*Rider{rider}, false), 0}})
	}
	return ways
}

func withoutGas(conditions []contracts.Condition) []contracts.Condition {
	conditions = slices.Clone(conditions)
	for i := range conditions {
		conditions[i].Gas = 0
	}
	return conditions
}

// fit holds a member that has passed to max_gas. capped means that a node's cap allows it no trial.
func (c *CarrierCheck) fit(p *Passage, capped bool, answers []chain.Answer) {
	alone := *p
	alone.before = 0
	if c.terms.Limit([]Passage{alone}) <= c.terms.Signable {
		return
	}
	way := slices.IndexFunc(c.squeezes, func(s squeeze) bool {
		run, roomy := s.run.asRun(&answers[s.run.query]), c.checks[0].seat.asRun(&answers[c.checks[0].run])
		return run.Status == chain.Answered && !run.Short && run.Runs[0] == roomy.Runs[0] && eachAlike(roomy.Voices, run.Voices)
	})
	if capped {
		way = slices.IndexFunc(c.squeezes, func(s squeeze) bool { return s.comesToCall(&answers[s.run.query]) })
	}
	var rider *Rider
	if way >= 0 {
		if rider = c.squeezes[way].run.riders[0]; capped {
			rider = c.withWhatIsLeft(*rider, p, &answers[c.ample.query])
		}
	}
	switch {
	case len(c.riders) > 1:
		p.Result = unknown("max_gas leaves it no room beside another order")
		p.Result.InCompany = true
	case !p.OwnGas:
		p.Untried = true
	case rider != nil:
		p.Rider, p.Squeezed = rider, c.squeezes[way].terms
		p.Result.Gas = p.member.Call.Gas
		if capped { // No run has shown that its postconditions can do with less.
			p.Squeezed.Manifest.ViewGas = c.terms.Manifest.ViewGas
		}
	default:
		p.Result = Unfit(&answers[c.checks[0].run], "no carrier within max_gas, which is %d, has room for its call and its conditions, which use %d", c.terms.Most, p.Uses)
	}
}

// comesToCall reports whether the member's updates and conditions have enough, though a node's cap may then keep it from its call.
func (s squeeze) comesToCall(answer *chain.Answer) bool {
	all := s.run.reports(answer)
	return all != nil && !slices.ContainsFunc(all, func(reports []contracts.Report) bool {
		return reports[0].Outcome != contracts.NotReached && reports[0].Outcome != contracts.Succeeded
	})
}

// withWhatIsLeft cuts a squeezed call to what all the member's updates and conditions leave. The conditions have used
// what the ample run did where a cap kept it from the call. It returns nil if that leaves less than the call was seen to use.
func (c *CarrierCheck) withWhatIsLeft(r Rider, p *Passage, ample *chain.Answer) *Rider {
	atCall := Passage{Rider: new(r), updateGas: p.updateGas}
	atCall.member.Conditions = withoutGas(r.member.Conditions)
	for _, reports := range c.ample.reports(ample) {
		if reports[0].Outcome == contracts.NotReached {
			atCall.Uses = max(atCall.Uses, reports[0].GasUsed)
		}
	}
	if need := c.terms.need([]Passage{atCall}); need > c.terms.Signable {
		r.member.Call.Gas -= min(need-c.terms.Signable, r.member.Call.Gas)
		if atCall.Uses+r.member.Call.Gas <= p.Uses {
			return nil
		}
	}
	return &r
}
