package check

import (
	"cmp"
	"slices"

	"github.com/kestrel-perps/kestrel/internal/contracts"
	"github.com/kestrel-perps/kestrel/internal/order"
)

// The members ahead of one may be skipped on chain, and leave it work that they did in the check. The second guard then raises its
// limit by the gas that they spare. A member that cannot be raised is also run alone, and its limit covers that.
// See journal/second-guard.md.

// roomy reports whether a member need not save gas: it has no max_fee, or one that amply covers this limit and its Raise.
func (c *Carriage) roomy(p *Passage, limit uint64) bool {
	priced := *p
	priced.Result.Gas = limit
	return p.Spec.MaxFee.IsZero() || p.Spec.CountsOverhead && c.AmplyPaid(&priced)
}

// likelyRoomy is roomy for a rider that has not been simulated, behind so many others.
func (c *Carriage) likelyRoomy(r *Rider, limit uint64, ahead int) bool {
	return c.roomy(&Passage{Rider: r, Uses: c.UsualUse, Raise: uint64(ahead)*c.UsualUse + r.updateLimits()}, limit)
}

// trustsRaise reports whether a rider without a limit is spared its run alone. If its max_fee or the carrier then proves too small for the raise,
// it is checked again, with a limit of its own.
func (c *Carriage) trustsRaise(r *Rider, place int) bool {
	wasWrong := r.OwnGas && (!r.Spec.MaxFee.IsZero() || r.member.Call.Gas > r.most/2)
	return c.Manifest.Layout == contracts.Second && !wasWrong && c.likelyRoomy(r, r.member.Call.Gas, place)
}

func (p *Passage) forgoRaise() { p.Raise, p.raisable = 0, false }

// Seated moves to the front of their priority those riders whose max_fee pays for the small raise there, and not for the last place's.
func (c *Carriage) Seated(riders []*Rider) []*Rider {
	behind := make(map[*Rider]int, len(riders))
	for _, r := range riders {
		if gains := r.Spec.GasLimit == 0 && c.trustsRaise(r, 0) && !c.trustsRaise(r, len(riders)-1); !gains && !r.Leads {
			behind[r] = 1
		}
	}
	for from, to := 0, 0; from < len(riders); from = to {
		for to < len(riders) && riders[to].Spec.Priority == riders[from].Spec.Priority {
			to++
		}
		slices.SortStableFunc(riders[from:to], func(a, b *Rider) int { return cmp.Compare(behind[a], behind[b]) })
	}
	return riders
}

// boundRaises gives each member without a limit the most by which the guard could raise it, whichever of the others are signed.
func (c *Carriage) boundRaises(members []Passage) {
	if c.Manifest.Layout != contracts.Second {
		return
	}
	begins, failedBehind := updatesUse(members)+undone(members, func(p *Passage) bool { return p.Spec.GasLimit == 0 }), uint64(0)
	for i := len(members) - 1; i >= 0; i-- {
		m := &members[i]
		if m.Spec.GasLimit == 0 {
			m.Raise, m.raisable = m.before+begins+min(failedBehind, c.Generous()), true
		}
		if !m.trace.ran {
			failedBehind += m.Uses
		}
	}
}

// updateUses returns what the update of each of some members' feeds has used.
func updateUses(members []Passage) (uses map[order.Feed]uint64) {
	for i := range members {
		for feed, gas := range members[i].updateGas {
			if uses == nil {
				uses = map[order.Feed]uint64{}
			}
			uses[feed] = max(uses[feed], gas)
		}
	}
	return uses
}

func updatesUse(members []Passage) (sum uint64) {
	for _, gas := range updateUses(members) {
		sum += gas
	}
	return sum
}

// leftOut returns the gas of those that were checked ahead of some members and are not among them. They failed, and so left nothing
// behind but the storage that their conditions warmed.
func (c *Carriage) leftOut(members []Passage) uint64 {
	last := len(members) - 1
	gas := members[last].before
	for i := range last {
		gas -= members[i].Uses
	}
	return min(gas, c.Generous())
}

// undone returns the most that a raisable member's limit lacks for the whole work of any one member or update ahead of it.
// A venue may undo that work and swallow the cause, and the guard then sees a success that used its gas.
func undone(members []Passage, raisable func(*Passage) bool) (lack uint64) {
	var heaviest uint64
	for i := range members {
		m := &members[i]
		for _, gas := range m.updateGas {
			heaviest = max(heaviest, gas)
		}
		if wants := (heaviest + m.Uses) / 4 * 5; raisable(m) && heaviest > 0 {
			lack = max(lack, wants-min(m.member.Call.Gas, wants))
		}
		if m.trace.ran {
			heaviest = max(heaviest, m.Uses)
		}
	}
	return lack
}

// openingRaise returns the raise with which a carrier of some members begins, beside the use of its updates.
func (c *Carriage) openingRaise(members []Passage) uint64 {
	return c.leftOut(members) + undone(members, func(p *Passage) bool { return p.raisable })
}

// ManifestOf returns that of a carrier whose members have passed together, without prices and new tickets, and their specs.
func (c *Carriage) ManifestOf(members []Passage) (manifest order.Manifest, specs []*order.Spec) {
	manifest, specs = c.Manifest, make([]*order.Spec, len(members))
	manifest.Members = make([]order.Member, len(members))
	for i := range members {
		m := &members[i]
		specs[i], manifest.Members[i] = m.Spec, m.Member(m.Result.Gas, m.Uses)
		manifest.Members[i].Raisable = m.raisable
	}
	manifest.Supplies = manifest.SuppliesOf(specs...)
	if manifest.Layout == contracts.Second {
		manifest.Raise = c.openingRaise(members)
		uses := updateUses(members)
		for i := range manifest.Supplies {
			manifest.Supplies[i].Uses = uses[manifest.Supplies[i].Feed]
		}
	}
	return manifest, specs
}
