package check

import (
	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/contracts"
)

// A node cuts a simulation's gas to its own cap, and the guard then makes no call that is to have all the gas. No trial is possible
// there. So the first member is judged by its run with less, and is then given all the gas, as a plain call is.

// allowForCap gives the check of a carrier's first member that run. Not if its own conditions may be what leaves it too little.
func (c *Check) allowForCap(r *Rider, limited func() *simulation) {
	if r.needsTrial() && !r.cramped {
		c.lesser = &seat{limited(), 0}
	}
}

func (c *Check) isCapped(answer func(at int) *chain.Answer) bool {
	return c.lesser != nil && c.seat.unreached(answer(c.run))
}

func (c *Check) cappedResult(answer func(at int) *chain.Answer) Result {
	if c.lesser.mayHaveRunOut(answer(c.lesser.query)) {
		return unknown("the call ran out of gas, perhaps at a node's own limit")
	}
	return c.lesser.result(c.spec, c.view, answer)
}

// sizeCapped chooses the gas limit of such a member.
func (c *Check) sizeCapped(p *Passage, answers []chain.Answer) {
	switch {
	case c.lesser.mayHaveRunOut(&answers[c.lesser.query]):
		p.Result, p.Untried = Result{Passed: true, Gas: min(2*p.member.Call.Gas, p.most)}, true
	case p.Result.Passed:
		p.Result.Gas, p.member.Call.Gas = p.most, p.most
		p.Result.Alone = p.Result.Alone || answers[c.lesser.query].Short
	}
}

func (s seat) mayHaveRunOut(answer *chain.Answer) bool {
	all := s.reports(answer)
	return all != nil && all[0][s.place].Outcome == contracts.Reverted && s.carrier.Members[s.place].Call.MayHaveRunOut(all[0][s.place].GasUsed)
}
