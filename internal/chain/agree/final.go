package agree

import (
	"slices"

	"github.com/kestrel-perps/kestrel/internal/order"
)

// rememberedFinals is how many final blocks a record keeps, so that a slower endpoint's report finds its match.
const rememberedFinals = 16

// Finalizes notes the endpoint's newest final block. It takes back any higher one.
func (r *Record) Finalizes(block order.BlockRef) {
	r.final = block
	r.finals = slices.DeleteFunc(r.finals, func(held order.BlockRef) bool { return held.Number > block.Number })
	r.HasBelowFinal(block)
}

// HasBelowFinal notes a block that the endpoint has at or below its newest final one.
func (r *Record) HasBelowFinal(block order.BlockRef) {
	r.finals = slices.DeleteFunc(r.finals, func(held order.BlockRef) bool { return held.Number == block.Number })
	if r.finals = append(r.finals, block); len(r.finals) > rememberedFinals {
		r.finals = slices.Delete(r.finals, 0, 1)
	}
}

// Final returns the endpoint's newest final block, if it has reported one.
func (r *Record) Final() (order.BlockRef, bool) { return r.final, len(r.finals) > 0 }

// Unmatched returns the numbers of the others' final blocks that r should be asked for: they lie below
// its own, so it holds them final too if they are on its chain.
func (p Panel) Unmatched(r *Record) (numbers []uint64) {
	for _, other := range p {
		if theirs, ok := other.Final(); ok && !other.Wrong() && theirs.Number < r.final.Number && !slices.Contains(r.finals, theirs) {
			numbers = append(numbers, theirs.Number)
		}
	}
	return numbers
}

// Final returns the highest block that two endpoints hold final, or one with no other expected.
func (p Panel) Final() (final order.BlockRef, agreed bool) {
	for _, r := range p {
		if r.Wrong() {
			continue
		}
		for _, block := range r.finals {
			seconded := slices.ContainsFunc(p, func(other *Record) bool {
				return other != r && !other.Wrong() && slices.Contains(other.finals, block)
			})
			// Only the newest is known to be no leftover of a time when it was contradicted.
			alone := block == r.final && r.Reputation(Finality) == Sound && p.Alone(r, Finality)
			if (seconded || alone) && (!agreed || block.Number > final.Number) {
				final, agreed = block, true
			}
		}
	}
	return final, agreed
}
