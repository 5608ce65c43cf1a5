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

// rehearse makes a second read for the parties that need one, and otherwise signs at once.
func (c *carrying) rehearse() {
	j := c.job
	plan := check.Plan{Price: j.plan.Price}
	for i := range c.parties {
		if p := &c.parties[i]; !c.guarding.company.Vouches(p.members) {
			p.rehearsal = plan.Rehearse(c.terms, c.state.ID.Signer, p.members, c.cfg.Profile.NextTime(j.head.Time))
		}
	}
	if len(plan.Queries) == 0 {
		c.rehearsed(nil)
		return
	}
	j.id, j.surcharge, c.answered = c.nextID(), 0, c.rehearsed // What rode with the first read is not in this one.
	c.world.Read(j.id, j.head.BlockRef, plan.Queries)
}

// rehearsed takes that read's answers, and asks for the carriers' signatures.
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
