package soak

import (
	"math"
	"slices"

	"github.com/kestrel-perps/kestrel/internal/lab/market"
)

// liftsTo is the part of the ceiling at which orders stop lifting the base fee, unless they are urgent or about to expire.
const liftsTo = 0.96

var fullChainRules = market.Base.Sized(fullChainGas)

// gasUnderCeiling returns the gas above the target that lifts a base fee of the full chain to liftsTo.
func gasUnderCeiling(fee, ceiling uint64) float64 {
	fold := float64(fullChainRules.Target) * float64(fullChainRules.Denominator)
	return max(fold*math.Log(liftsTo*float64(ceiling)/float64(max(fee, 1))), 0)
}

// judgeCeiling looks at each block that took the full chain's base fee past the ceiling, which locks urgent orders out.
func (c *court) judgeCeiling() {
	for n := 1; c.ID == fullChain && n < len(c.canonical); n++ {
		if c.canonical[n-1].BaseFee > c.Ceiling || c.canonical[n].BaseFee <= c.Ceiling {
			continue
		}
		c.counts["fees that passed the ceiling"]++
		if c.flooded(c.canonical[n-1]) {
			c.breaks("past_the_ceiling", "orders that could have waited lifted the base fee to %d wei by block %d, at %s", c.canonical[n].BaseFee, n, clock(c.canonical[n].Time))
		}
	}
}

// flooded reports whether a block holds a rationed call for which the ceiling had left no room. That must be so from every block that Kestrel may
// have last heard of as it signed, since others or a fault may have lifted the fee after that. One block's gas is allowed for wrong estimates.
func (c *court) flooded(last *block) bool {
	var signed int64
	for _, r := range last.mined {
		if c.rationed(r.tx) {
			signed = max(signed, c.signed[r.tx.slot])
		}
	}
	gas, spare := 0.0, float64(fullChainRules.Target+fullChainRules.Limit)
	for n := last.Number; signed != 0 && n > 0 && c.canonical[n].Time >= signed-int64(gapLimit); n-- {
		b := c.canonical[n]
		for _, r := range b.mined {
			if c.rationed(r.tx) && c.signed[r.tx.slot] <= signed {
				gas += float64(r.gas)
			}
		}
		if c.canonical[n-1].Time <= signed && gas <= spare+gasUnderCeiling(b.BaseFee, c.Ceiling) {
			return false
		}
	}
	return signed != 0
}

// rationed reports whether a transaction holds only orders that must keep to the budget.
func (c *court) rationed(t *tx) bool {
	if len(t.members) > 0 {
		return !slices.ContainsFunc(t.members, func(member *tx) bool { return !c.rationed(member) })
	}
	if t.order == notOurs {
		return false
	}
	o := c.Orders[t.order]
	return o.Modern && o.Kind != urgent && o.window().To == 0
}
