package soak

import (
	"math"
	"slices"
	"testing"
)

// 400 orders in a block lift the fee by 4.8%.
func TestTheJudgeNoticesAFloodThatLiftsTheFeePastTheCeiling(t *testing.T) {
	const perBlock, first, floor, ceiling = 400, 3, 1000, 1500
	for name, c := range map[string]struct {
		kind           kind
		blocks, jumpIn int
		excused        bool
	}{
		"normal orders lift it past":              {plain, 9, worldBlocks, false},
		"they stop short of it":                   {plain, 7, worldBlocks, true},
		"urgent orders lift it past":              {urgent, 9, worldBlocks, true},
		"orders that expire lift it past":         {lapsing, 9, worldBlocks, true},
		"others lift it past, amid normal orders": {plain, 5, first + 5, true},
	} {
		w := newWorld()
		w.chain.ID, w.chain.Ceiling = fullChain, ceiling
		w.baseFee = func(block int) uint64 {
			if block >= c.jumpIn {
				return 2 * ceiling
			}
			return uint64(floor * math.Pow(1.048, float64(min(max(block-first, 0), c.blocks))))
		}
		for n := range c.blocks * perBlock {
			w.sign(w.order(c.kind, ended("", 115)), uint64(n), first-1+n/perBlock, first+n/perBlock)
		}
		if got := w.judge(); c.excused && len(got) > 0 || !c.excused && !slices.Equal(got, []string{"past_the_ceiling"}) {
			t.Errorf("%s: the judge finds %v", name, got)
		}
	}
}

// Others take the fee to 99% of the ceiling in block 10, and a block of normal orders then takes it past.
func TestAFloodIsJudgedByTheFeeAtWhichItWasSigned(t *testing.T) {
	const minedIn = 80
	for signed, excused := range map[int]bool{9: true, minedIn - 1: false} {
		w := newWorld()
		w.chain.ID, w.chain.Ceiling = fullChain, 1500
		w.baseFee = func(block int) uint64 { return uint64(1000 + 485*min(block/10, 1) + 70*min(block/(minedIn+1), 1)) }
		for n := range uint64(400) {
			w.sign(w.order(plain, ended("", 115)), n, signed, minedIn)
		}
		if got := w.judge(); slices.Contains(got, "past_the_ceiling") == excused {
			t.Errorf("signed in second %d: the judge finds %v", signed, got)
		}
	}
}
