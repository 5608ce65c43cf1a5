package check

import (
	"cmp"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/contracts"
)

// A node cuts a simulation's gas to its own cap, and the guard then makes no call whose limit is higher. No trial is possible there.
// So the first member is judged with as much gas as the node allows, and is then given its whole limit, as a plain call is.

// ladder adds a run of one rider again and again, with ever more gas. It returns nil if the rider gives a limit that has met no cap yet,
// or if its own conditions may be what leaves it too little.
func (p *Plan) ladder(terms *Carriage, signer common.Address, r *Rider) *simulation {
	if !r.mayMeetCap() {
		return nil
	}
	var rungs []*Rider
	for _, gas := range terms.risingLimits(r) {
		rung := *r
		rung.member.Call.Gas = gas
		rungs = append(rungs, &rung)
	}
	return p.simulate(terms, signer, rungs, false)
}

// risingLimits returns those of a ladder, or only one that the rider gives and that has met no cap.
func (c *Carriage) risingLimits(r *Rider) (limits []uint64) {
	if r.Spec.GasLimit != 0 && !r.OwnGas {
		return []uint64{r.Spec.GasLimit}
	}
	for gas := c.Generous(); gas < r.fullLimit(); gas = r.rungAfter(gas) {
		limits = append(limits, gas)
	}
	return append(limits, r.fullLimit())
}

// fineRungs is into how many the step is split in which the cap lies. Each that fails uses up some of the cap.
const fineRungs = 8

// rungAfter rises by half, but finely from the last rung that an earlier ladder reached.
func (r *Rider) rungAfter(gas uint64) uint64 {
	switch {
	case gas < r.Reached:
		return r.Reached
	case r.isFine(gas):
		return gas + r.Reached/2/fineRungs + 1
	}
	return gas + gas/2 + 1
}

func (r *Rider) isFine(rung uint64) bool { return rung >= r.Reached && rung < r.Reached+r.Reached/2 }

func (r *Rider) mayMeetCap() bool { return (r.Spec.GasLimit == 0 || r.OwnGas) && !r.cramped }

// fullLimit returns what a rider's call gets without a trial.
func (r *Rider) fullLimit() uint64 { return cmp.Or(r.Spec.GasLimit, r.most) }

// allowForCap measures by its ladder a first member that its own run did not reach.
func (c *CarrierCheck) allowForCap(p *Passage, answers []chain.Answer) {
	if p.Untried = p.Result.Reached != 0; p.Untried {
		return
	}
	ladder := c.checks[0].ladder
	answer := &answers[ladder.query]
	for place := range ladder.riders {
		p.Uses = max(p.Uses, seat{ladder, place}.asRun(answer).Runs[0].GasUsed)
	}
	p.updateGas = seat{ladder, 0}.updateGas(answer)
	if p.Result.Passed && p.Spec.GasLimit != 0 && c.terms.need([]Passage{*p}) > c.terms.Cap { // A block would not reach it either.
		p.Result = Unfit(answer, tooLittleGas)
	}
}

// cappedResult judges the member by the first rung of its ladder on which more gas could change nothing, or else by the last that was reached.
func (c *Check) cappedResult(answers func(at int) *chain.Answer) Result {
	rung, answer := seat{c.ladder, 0}, answers(c.ladder.query)
	for all := rung.reports(answer); all != nil && mayWantGas(all[0][rung.place].Outcome); rung.place++ {
		if next := (seat{c.ladder, rung.place + 1}); next.place < len(c.ladder.riders) && !next.unreached(answer) {
			continue
		}
		if gas := rung.carrier.Members[rung.place].Call.Gas; c.refines && rung.place+1 < len(rung.riders) && !rung.riders[0].isFine(gas) {
			result := unknown("it fails with %d gas, and a node's cap may allow it more", gas)
			result.Reached = gas
			return result
		}
		if rung.carrier.Members[rung.place].Call.MayHaveRunOut(all[0][rung.place].GasUsed) {
			return unknown("the call ran out of gas, perhaps at a node's own limit")
		}
		break
	}
	return rung.result(c.spec, c.view, answers)
}

func mayWantGas(outcome contracts.Outcome) bool {
	return outcome == contracts.Reverted || outcome == contracts.PostconditionFalse || outcome == contracts.PostconditionUnread
}
