package lane

import (
	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/executor/check"
)

// party is the members of one carrier that have passed its check.
type party struct {
	members []check.Passage
	// rehearsal is nil if their company is known to be harmless.
	rehearsal *check.Rehearsal
}

// rehearseSamples comes first, since whole carriers from every lane at once would swamp the endpoints as a cascade begins.
func (c *carrying) rehearseSamples() {
	company := &c.guarding.company
	c.rehearse(company.Sample, func(answers []chain.Answer) {
		for _, p := range c.parties {
			if p.rehearsal != nil {
				company.Cast(p.rehearsal, answers) // A sample only teaches.
			}
		}
		c.rehearse(func(all []check.Passage) []check.Passage { return all }, c.rehearsed)
	})
}

// rehearse runs the chosen members of each party that is in doubt. If there are none, it goes on at once.
func (c *carrying) rehearse(choose func([]check.Passage) []check.Passage, then func([]chain.Answer)) {
	j := c.job
	plan := check.Plan{Price: j.plan.Price}
	for i := range c.parties {
		p := &c.parties[i]
		p.rehearsal = nil
		if chosen := choose(p.members); len(chosen) > 0 && !c.guarding.company.Vouches(p.members) {
			p.rehearsal = plan.Rehearse(c.terms, c.state.ID.Signer, chosen, c.cfg.Profile.NextTime(j.head.Time))
		}
	}
	if len(plan.Queries) == 0 {
		then(nil)
		return
	}
	j.id, j.surcharge, c.answered = c.nextID(), 0, then // What rode with the first read is not in this one.
	c.world.Read(j.id, j.head.BlockRef, plan.Queries)
}

// rehearsed takes the answers for whole parties, and asks for the carriers' signatures.
func (c *carrying) rehearsed(answers []chain.Answer) {
	c.funds, c.ticket = c.spare(), c.state.NextTicket
	for _, p := range c.parties {
		casting := check.Casting{Together: p.members}
		if p.rehearsal != nil {
			casting = c.guarding.company.Cast(p.rehearsal, answers)
		}
		for _, m := range casting.Alone {
			c.rule(m.Item, &check.Result{}).RidesAlone = true
		}
		for _, m := range casting.Unanswered {
			c.rule(m.Item, &casting.Why).Shared = true
		}
		c.add(casting.Together)
	}
	c.sign(c.job, c.txs)
}
