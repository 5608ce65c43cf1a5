package check

import (
	"slices"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/contracts"
	"github.com/kestrel-perps/kestrel/internal/order"
)

// A member of a simulation sees what those ahead of it did. So its pass holds only if they are signed with it,
// and its failure is its own only if they did nothing.

// trace is what a member may have changed in a simulation.
type trace struct {
	ran bool
	// updates has a bit for each that it needs. They are made even if it then fails.
	updates uint32
}

// Crew follows a carrier's members in their order, as each is kept or left out.
type Crew struct {
	// Kept are those to sign.
	Kept []Passage
	// updates are those that they need, and left is the trace of all the others.
	updates uint32
	left    trace
}

// Leave leaves the next member out.
func (c *Crew) Leave(p *Passage) {
	c.left = trace{c.left.ran || p.trace.ran, c.left.updates | p.trace.updates}
}

// Keep takes the next member, and reports whether it could. It cannot if its check saw something that the signed carrier would not do.
func (c *Crew) Keep(p *Passage) bool {
	made := c.updates | p.trace.updates
	if c.left.ran || c.left.updates&^made != 0 {
		c.Leave(p)
		return false
	}
	c.Kept, c.updates = append(c.Kept, *p), made
	return true
}

// ran reports whether the member succeeded on any endpoint.
func (s seat) ran(answer *chain.Answer) bool {
	return slices.ContainsFunc(s.reports(answer), func(reports []contracts.Report) bool { return reports[s.place].Outcome == contracts.Succeeded })
}

// inCompany reports whether another member has run before this one, or an update that it does not need may have.
func (s seat) inCompany(answer *chain.Answer) bool {
	members := s.carrier.Members
	for ahead := range s.place {
		if members[ahead].Needs&^members[s.place].Needs != 0 || (seat{s.simulation, ahead}).ran(answer) {
			return true
		}
	}
	return false
}

// unlessFalseAlone returns the result of a member that has failed in company, unless its run alone has read a false condition.
// That is what its next check would show, at the head of a carrier.
func (c *CarrierCheck) unlessFalseAlone(inCompany Result, place int, answers []chain.Answer) Result {
	alone, ran := c.alone[place]
	if !ran {
		return inCompany
	}
	own := c.checks[place]
	own.seat, own.run = &alone.seat, alone.query
	if result := own.Result(answers); result.Failure.Reason == order.PreconditionFailed && result.Unread == 0 {
		return result
	}
	return inCompany
}
