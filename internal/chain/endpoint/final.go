package endpoint

import (
	"slices"
	"time"

	"github.com/kestrel-perps/kestrel/internal/order"
)

// rememberedFinals is how many final blocks are kept of an endpoint, so that a slower one's report finds its match.
const rememberedFinals = 16

// finals is what an endpoint holds final.
type finals struct {
	// known are such blocks, oldest report first, and final is the newest of them.
	known []order.BlockRef
	final order.BlockRef
	// finalHead is its head when it last reported final.
	finalHead uint64
}

// Finalizes notes the endpoint's newest final block, which takes back any higher one. It returns the numbers of the
// others' final blocks that it should be asked for: they lie below its own, so it holds them final too if they are on its chain.
func (s *Set) Finalizes(e *Endpoint, block order.BlockRef) (numbers []uint64) {
	e.final, e.finalHead = block, e.last.Number
	e.known = slices.DeleteFunc(e.known, func(other order.BlockRef) bool { return other.Number > block.Number })
	e.HoldsFinal(block)
	for _, w := range s.all {
		if len(w.known) > 0 && w.final.Number < block.Number && !slices.Contains(e.known, w.final) {
			numbers = append(numbers, w.final.Number)
		}
	}
	return numbers
}

// HoldsFinal notes a block that the endpoint has at or below its newest final one.
func (f *finals) HoldsFinal(block order.BlockRef) {
	f.known = slices.DeleteFunc(f.known, func(other order.BlockRef) bool { return other.Number == block.Number })
	if f.known = append(f.known, block); len(f.known) > rememberedFinals {
		f.known = slices.Delete(f.known, 0, 1)
	}
}

// Final finds the highest block that two endpoints hold final, or one if that is a quorum and no other is expected.
// Each try calls Finalizes and HoldsFinal. A slow endpoint is not waited for, and its earlier report stands in.
// One whose final block stands still is not silent: so may the chain's.
func (s *Set) Final(now time.Time) *Ballot[struct{}, order.BlockRef] {
	s.finalityAsked = now
	return newBallot(s, Finality, needNear, now, func(votes []vote[struct{}], now time.Time) (order.BlockRef, bool, progress) {
		final, agreed := s.final(now)
		return final, agreed && len(votes) > 0, progress{wanting: true}
	})
}

func (s *Set) final(now time.Time) (final order.BlockRef, agreed bool) {
	for _, e := range s.all {
		for _, block := range e.known {
			seconded := slices.ContainsFunc(s.all, func(w *Endpoint) bool { return w != e && !w.wrong() && slices.Contains(w.known, block) })
			// Only the newest is known to be no leftover of a time when it was contradicted.
			alone := s.quorum() == 1 && block == e.final && e.State(Finality, now) < Silent && s.all.alone(e, Finality, now)
			if !e.wrong() && (seconded || alone) && (!agreed || block.Number > final.Number) {
				final, agreed = block, true
			}
		}
	}
	return final, agreed
}
