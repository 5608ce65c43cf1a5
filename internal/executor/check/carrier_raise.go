package check

import (
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/params"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/contracts"
)

// The members ahead of one may do work for it in the check, and not on chain: they may be skipped, or their venue may undo them and
// report success. What they used does not bound that work, since a cheap call can make a dear one needless. So each member without
// a limit also has both runs of its trial alone. See journal/bug-594-parts-of-shared-work.md.

// A run alone takes about twice the gas of a place in a carrier, mostly for cold storage. So a few of the first member's views are read
// once ahead of those runs, with so much gas each. What that takes is the most that it can spare any of them, and is added to each.
const warmingViews, warmingGas = 4, 200_000

// aloneRun is a member's run with nobody ahead and all the gas, and limited that with its limit. warming, unless nil, may have gone before both.
type aloneRun struct {
	seat
	limited seat
	warming *simulation
}

// runAlone adds those runs. A member that must save gas has its own ahead of the warming, so that its limit is no higher than it needs.
func (c *CarrierCheck) runAlone(p *Plan, signer common.Address) {
	var roomy []int
	add := func(place int, warming *simulation) {
		ample := seat{p.simulate(c.terms, signer, c.riders[place:place+1], true), 0}
		limited := ample
		if c.riders[place].needsTrial() {
			limited = seat{p.simulate(c.terms, signer, c.riders[place:place+1], false), 0}
			p.Queries[limited.query].Twin = true
			for _, run := range [...]seat{ample, limited} {
				q := &p.Queries[run.query]
				q.Conditions, q.Rest = run.carrier.Parted(c.terms.Manifest.Guard)
			}
		}
		c.alone[place] = aloneRun{ample, limited, warming}
	}
	for i, r := range c.riders {
		switch {
		case !r.isSized():
		case i == 0:
			c.alone[i] = aloneRun{seat: seat{c.ample, 0}, limited: seat{c.limited, 0}}
		case c.terms.likelyRoomy(r, c.terms.Modest()):
			roomy = append(roomy, i)
		default:
			add(i, nil)
		}
	}
	var warming *simulation
	if len(roomy) > 2 && !c.terms.hasReservoir() && c.terms.raises() {
		warming = p.warm(c.terms, signer, c.riders[0])
	}
	for _, i := range roomy {
		add(i, warming)
	}
}

// warm adds a run that reads a rider's views, and makes neither its updates nor its call. It fills the word of the others' tickets too.
func (p *Plan) warm(terms *Carriage, signer common.Address, r *Rider) *simulation {
	views := r.views()
	m := contracts.Member{
		Ticket: contracts.Ticket{Series: unusedSeries, Number: 1}, Until: r.member.Until,
		Conditions: views[:min(len(views), warmingViews)], Call: contracts.Call{To: contracts.LensAddress, Gas: params.CallStipend},
	}
	for i := range m.Conditions {
		m.Conditions[i].Gas = min(m.Conditions[i].Gas, warmingGas)
	}
	s := &simulation{carrier: contracts.Carrier{Opened: terms.Manifest.Opened, Reserve: terms.Manifest.Reserve, Members: []contracts.Member{m}}}
	p.addRun(s, terms, signer, terms.Cap)
	p.Queries[s.query].Warms = true
	return s
}

// measureAlone takes a member's run alone, and reports whether that shows its use. place is its own in the carrier.
func (p *Passage) measureAlone(at aloneRun, place int, answers []chain.Answer) bool {
	answer := &answers[at.query]
	runs := []chain.Answer{at.asRun(answer)}
	if at.warming != nil {
		runs = append(runs, seat{at.warming, 0}.asRun(&answers[at.warming.query]))
	}
	for _, gas := range at.updateGas(answer) {
		p.RanAlone, p.updatesAlone = p.RanAlone+gas, p.updatesAlone+gas
	}
	for _, run := range runs {
		if run.Status != chain.Answered || run.Short {
			p.Result = unknown("too few RPC endpoints have tried its gas limit: %s", run.Detail)
			return false
		}
		p.usesAlone += run.Runs[0].GasUsed
	}
	switch p.RanAlone += runs[0].Runs[0].GasUsed; {
	case at.unreached(answer):
		p.Result = Unfit(answer, tooLittleGas)
	case place > 0 && !runs[0].Runs[0].Succeeded: // It ended before its work. See journal/bug-732-a-run-alone-that-fails.md.
		p.Result = unknown("it passes only behind another order, so the gas that it needs is not known")
		p.Result.InCompany = true
	}
	return p.Result.Passed
}

// raises reports whether the ledger can keep a raise, as it can from version 8.
func (c *Carriage) raises() bool { return c.Manifest.Opened }

// raised returns the limit to sign for one that has passed its trials. Its updates may leave it their work. And of those that ran ahead,
// one may add to its work while another leaves it some, so behind any it has room for both its uses.
func (p *Passage) raised(sizing *Sizing, tried uint64) uint64 {
	work := p.usesAlone + p.updatesAlone
	if p.Behind {
		work += p.Uses
	} else if p.updatesAlone == 0 {
		return tried
	}
	return min(max(tried+p.updatesAlone, sizing.Margin(work, p.Spec.Call.Data)), max(p.most, tried))
}

// roomy reports whether a member need not save gas: it has no max_fee, or one that amply covers this limit.
func (c *Carriage) roomy(p *Passage, limit uint64) bool {
	priced := *p
	priced.Result.Gas = limit
	return p.Spec.MaxFee.IsZero() || p.Spec.CountsOverhead && c.AmplyPaid(&priced)
}

// likelyRoomy is roomy for a rider that has not been simulated.
func (c *Carriage) likelyRoomy(r *Rider, limit uint64) bool {
	return c.roomy(&Passage{Rider: r, Uses: c.UsualUse}, limit+c.UsualAlone)
}
