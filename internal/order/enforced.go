package order

import (
	"iter"

	"github.com/kestrel-perps/kestrel/internal/contracts"
)

// A condition that the venue enforces is left out of its carrier. The guard reads it in a simulation of its own, so that it warms
// no storage for the runs that measure the carrier's gas. See journal/enforced-conditions.md.

// conditionsBefore yields the order's trigger and preconditions, with their places.
func (s *Spec) conditionsBefore() iter.Seq2[int, *Condition] {
	return func(yield func(int, *Condition) bool) {
		first := 0
		if s.Trigger != nil {
			if first++; !yield(0, s.Trigger) {
				return
			}
		}
		for i := range s.Preconditions {
			if !yield(first+i, &s.Preconditions[i]) {
				return
			}
		}
	}
}

// Enforces reports whether the order's venue enforces its trigger or any precondition.
func (s *Spec) Enforces() bool {
	for _, c := range s.conditionsBefore() {
		if c.Enforced {
			return true
		}
	}
	return false
}

// Place returns where the nth of the conditions that are enforced, or are not, stands among the trigger and the preconditions.
// Any further ones follow them all.
func (s *Spec) Place(nth int, enforced bool) int {
	all := 0
	for place, c := range s.conditionsBefore() {
		if all++; c.Enforced != enforced {
			continue
		}
		if nth == 0 {
			return place
		}
		nth--
	}
	return all + nth
}

// EnforcedViews returns an order's enforced conditions, as the guard reads them.
func (m *Manifest) EnforcedViews(spec *Spec) (views []contracts.Condition) {
	for _, c := range spec.conditionsBefore() {
		if c.Enforced {
			views = append(views, m.view(c, m.EnforcedGas))
		}
	}
	return views
}

// Reading returns a carrier that only reads the members' enforced conditions, each behind its updates. It has a member for each
// that has any. That one's call is addressed to the guard, so its record is Refused if they all hold.
func (m *Manifest) Reading(specs []*Spec) (*contracts.Carrier, error) {
	some, enforcing := *m, []*Spec(nil)
	some.Members = nil
	for i, spec := range specs {
		if spec.Enforces() {
			some.Members, enforcing = append(some.Members, m.Members[i]), append(enforcing, spec)
		}
	}
	reading, err := some.Carrier(enforcing, &MarkSecret{}, Slot{})
	if err != nil {
		return nil, err
	}
	for i, whole := range reading.Members {
		reading.Members[i] = contracts.Member{
			Mark:   contracts.Mark{1}, // Refused without one is the record that opens a carrier.
			Ticket: whole.Ticket, Set: whole.Set, Prerequisite: whole.Prerequisite, Until: whole.Until, Needs: whole.Needs,
			Conditions: m.EnforcedViews(enforcing[i]), Call: contracts.Call{To: m.Guard},
		}
	}
	return reading, nil
}

// ReadingData returns the calldata of Reading, or nil if no member has an enforced condition.
func (m *Manifest) ReadingData(specs []*Spec) ([]byte, error) {
	reading, err := m.Reading(specs)
	if err != nil || len(reading.Members) == 0 {
		return nil, err
	}
	return reading.Encode()
}
