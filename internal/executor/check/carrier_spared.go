package check

import "github.com/kestrel-perps/kestrel/internal/contracts"

// A member's trial guards against a venue that hides a lack of gas. Where its allow entry declares that the call reverts instead, a limit
// that is too low costs only another try. So one run is enough behind others, whose reverts count against no order. The head has its
// whole trial, from which the leader learns the function's limit. See journal/declared-reverts.md.

// spare marks the riders whose one run is their whole check, and returns how many stand up to the last that is sized.
// One that must save gas is not spared, since only a trial finds its least limit.
func (c *Carriage) spare(riders []*Rider) (sized int) {
	for i, r := range riders {
		r.spared = i > 0 && r.SparesTrial && r.Spec.GasLimit == 0 && c.raises() && c.likelyRoomy(r, max(r.member.Call.Gas, c.Modest()))
		if r.isSized() {
			sized = i + 1
		}
	}
	return sized
}

// keepLimit gives a spared member the limit with which it has passed. Those ahead may be left out, so that is raised as if it took
// as much again alone.
func (c *Carriage) keepLimit(p *Passage) {
	p.Behind, p.usesAlone = true, p.Uses
	for _, gas := range p.updateGas {
		p.updatesAlone += gas
	}
	sizing := Sizing{Gas: c.Gas}
	sizing.Most = p.most
	limit := p.raised(&sizing, p.member.Call.Gas)
	p.Result.Gas, p.member.Call.Gas, p.raise = limit, limit, limit-p.member.Call.Gas
}

// mayLackGas reports whether a member's failure may come from a limit that has had no trial.
func (s seat) mayLackGas(report *contracts.Report) bool {
	switch report.Outcome {
	case contracts.Reverted, contracts.PostconditionFalse, contracts.PostconditionUnread:
		return s.riders[s.place].spared
	default:
		return false
	}
}
