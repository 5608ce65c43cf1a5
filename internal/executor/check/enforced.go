package check

import (
	"cmp"
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/contracts"
	"github.com/kestrel-perps/kestrel/internal/order"
)

// The runs of a carrier are of just what will be signed, which lacks the conditions that the venue enforces. One more run, the
// reading, has only those, for all the members. It makes no member's call, so each meets the block as its updates leave it.
// See journal/enforced-conditions.md.

// readEnforced adds the reading of some riders to their checks, if any needs one.
func (p *Plan) readEnforced(terms *Carriage, signer common.Address, riders []*Rider, checks []Check) {
	s := &simulation{isReading: true, updates: map[*chain.Answer][]contracts.Report{}}
	manifest, specs, concerned := terms.Manifest, []*order.Spec(nil), []*Check(nil)
	for i, r := range riders {
		if len(r.enforced) == 0 {
			continue
		}
		member := r.Member(0, 0)
		member.Tickets.Own = cmp.Or(member.Tickets.Own, order.Ticket{Series: unusedSeries, Number: uint32(i)})
		manifest.Members, specs = append(manifest.Members, member), append(specs, r.Spec)
		s.riders, concerned = append(s.riders, r), append(concerned, &checks[i])
	}
	if len(concerned) == 0 {
		return
	}
	if reading, err := manifest.Reading(specs); err == nil { // Otherwise it has no record of them, and the carrier is split.
		s.carrier = *reading
	}
	p.addRun(s, terms, signer, terms.Cap)
	p.ReadsState = true
	for place, c := range concerned {
		c.enforced, c.reads = &seat{s, place}, append(c.reads, s.query)
	}
}

// memberResult judges a member by its records. An enforced condition that is false explains a revert, so it is named first.
func (c *Check) memberResult(answer func(at int) *chain.Answer) Result {
	result := c.seat.result(c.spec, c.view, answer)
	if c.enforced == nil || result.TriggerFalse && !result.InCompany {
		return result
	}
	if read := c.enforced.result(c.spec, c.view, answer); !read.Passed {
		return read
	}
	return result
}

// readingFell reports whether a member's reading fell short for no fault of its own: others left it no gas, or none got an answer.
func (c *Check) readingFell(answers []chain.Answer) (unreached, unanswered bool) {
	if c.enforced == nil {
		return false, false
	}
	answer := &answers[c.enforced.query]
	return c.enforced.place > 0 && c.enforced.unreached(answer), c.enforced.reports(answer) == nil
}

// views returns the rider's trigger and preconditions in their order, whoever enforces them.
func (r *Rider) views() []contracts.Condition {
	views := slices.Clone(r.member.Conditions)
	if !r.Tickets.Second.IsZero() { // The last is not the client's.
		views = views[:len(views)-1]
	}
	for nth, view := range r.enforced {
		views = slices.Insert(views, r.Spec.Place(nth, true), view)
	}
	return views
}

// SignedCarrier is Order for a carrier whose manifest has a reading. The guard is left all the other conditions.
func (p *Plan) SignedCarrier(terms *Carriage, signer common.Address, carrier *order.Order, gas uint64) Check {
	s, own := &simulation{}, *terms
	if reading, err := contracts.DecodeCarrier(carrier.Manifest.EnforcedReading); err == nil {
		s.carrier = *reading
	}
	own.Manifest.Guard = carrier.Manifest.Guard // The lane may have gone on to another.
	p.addRun(s, &own, signer, terms.Cap)
	p.ReadsState = true
	return Check{spec: carrier.Spec, gas: gas, minBlock: p.Final, run: s.query, fetch: -1, signed: s}
}

// signedResult passes a carrier unless a member that the guard would let through has an enforced condition that does not hold.
func (c *Check) signedResult(answer *chain.Answer) Result {
	all := c.signed.reports(answer)
	shows := func(outcomes ...contracts.Outcome) bool {
		return slices.ContainsFunc(slices.Concat(all...), func(r contracts.Report) bool { return slices.Contains(outcomes, r.Outcome) })
	}
	switch {
	case shows(contracts.ConditionFalse, contracts.ConditionUnread):
		result := unknown("an enforced condition of a member does not hold")
		result.EnforcedFalse = true
		return result
	case len(all) == 0 || len(all[0]) == 0 || shows(contracts.NotReached):
		return unknown("its members' enforced conditions could not be read: %s", cmp.Or(answer.Detail, tooLittleGas))
	}
	return Result{Passed: true, Gas: c.gas}
}
