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
	spare := terms.Signable - min(terms.need([]Passage{{Rider: &bare}}, nil), terms.Signable)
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

// fit holds a member that has passed to max_gas.
func (c *CarrierCheck) fit(p *Passage, answers []chain.Answer) {
	alone := *p
	alone.before = 0
	if c.terms.Limit([]Passage{alone}, nil) <= c.terms.Signable {
		return
	}
	way := slices.IndexFunc(c.squeezes, func(s squeeze) bool {
		run, roomy := s.run.asRun(&answers[s.run.query]), c.checks[0].seat.asRun(&answers[c.checks[0].run])
		return run.Status == chain.Answered && !run.Short && run.Runs[0] == roomy.Runs[0] && eachAlike(roomy.Voices, run.Voices)
	})
	switch {
	case len(c.riders) > 1:
		p.Result = unknown("max_gas leaves it no room beside another order")
		p.Result.InCompany = true
	case !p.OwnGas:
		p.Untried, p.Result.Gas = true, p.Result.Gas-p.raise
	case way >= 0:
		p.Rider, p.Squeezed = c.squeezes[way].run.riders[0], c.squeezes[way].terms
		p.Result.Gas, p.raise = p.member.Call.Gas, 0
	default:
		p.Result = Unfit(&answers[c.checks[0].run], "no carrier within max_gas, which is %d, has room for its call and its conditions, which use %d", c.terms.Most, p.Uses)
	}
}
