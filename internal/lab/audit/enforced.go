package audit

import (
	"slices"

	"github.com/kestrel-perps/kestrel/internal/lab/perps"
)

// conditionsBefore returns those of an order's trigger and preconditions that it says its venue enforces, or the others.
func (s *spec) conditionsBefore(enforced bool) []condition {
	return slices.DeleteFunc(slices.Concat(s.Trigger, s.Preconditions), func(c condition) bool { return c.Enforced != enforced })
}

// checkEnforced checks that a carrier was bumped only while a member's enforced conditions held. It leaves out a member that the
// guard may have skipped before it came to any condition.
func (j *judge) checkEnforced(s *story, bump attempt) {
	q, m := s.spec, s.member()
	at, exists := s.chain.byHash[bump.CheckedHash]
	if !exists || m == nil || q.OCO != "" || q.After != "" || q.Exclusive || q.fetches() || s.chain.blocks[at].timestamp > m.Until {
		return
	}
	ran := slices.ContainsFunc(s.chain.effects[perps.KeyHash(s.key)], func(ran place) bool { return s.chain.leadsTo(ran, at) })
	if !ran && s.holds(q.conditionsBefore(true), at) == isFalse {
		j.violate(falseCondition, s.key, "the bump %s was checked at block %d of chain %d, where an enforced condition is false", bump.Hash, s.chain.blocks[at].number, s.chain.ID)
	}
}
