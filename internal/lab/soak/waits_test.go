package soak

import (
	"slices"
	"testing"
)

func TestTheJudgeNoticesAnIdleDrain(t *testing.T) {
	for name, c := range map[string]struct {
		signed  int
		change  func(*world)
		excused bool
	}{
		"beside empty blocks":   {108, func(*world) {}, false},
		"on the full chain too": {108, func(w *world) { w.chain.ID = fullChain }, false},
		"for a minute":          {61, func(*world) {}, true},
		"for a second more":     {62, func(*world) {}, false},
		"beside full blocks":    {108, func(w *world) { w.full = true }, true},
		"under a halt":          {108, func(w *world) { w.Faults = []Fault{{Span: Span{at(5), at(60)}, Blocking: true}} }, true},
		"under another fault":   {108, func(w *world) { w.Faults = []Fault{{Span: Span{at(5), at(60)}}} }, false},
	} {
		w := newWorld()
		c.change(w)
		w.sign(w.order(plain, ended("", 115)), 0, c.signed, c.signed+1)
		if got := w.judge(); c.excused && len(got) > 0 || !c.excused && !slices.Equal(got, []string{"left_waiting"}) {
			t.Errorf("a plain order waits unsigned %s: the judge finds %v", name, got)
		}
	}
}

// In ten blocks, a quarter of the target is 17 orders, the target 67, and all the room 400.
func TestTheJudgeNoticesATrickleOnTheFullChain(t *testing.T) {
	const floor, ceiling = 1000, 1 << 40
	flat := func(int) uint64 { return floor }
	risen := func(fee uint64) func(int) uint64 {
		return func(block int) uint64 { return max(floor, fee*uint64(min(block/2, 1))) }
	}
	for name, c := range map[string]struct {
		first, inTenBlocks int
		baseFee            func(int) uint64
		excused            bool
	}{
		"one order in ten blocks": {0, 1, risen(ceiling - 1), false},
		"four":                    {0, 4, risen(ceiling - 1), false},
		"a quarter of the target near the ceiling":     {0, 17, risen(ceiling - 1), true},
		"a quarter, though the fee has not risen":      {0, 17, flat, false},
		"the target, though the fee has not risen":     {0, 67, flat, false},
		"a quarter, though others have lifted it":      {0, 17, risen(100 * floor), false},
		"a quarter, at nine tenths of the ceiling":     {0, 17, risen(ceiling * 9 / 10), false},
		"a quarter, after lifting it as far as it may": {35_000, 17, risen(100 * floor), true},
	} {
		w := newWorld()
		w.chain.ID, w.chain.Ceiling, w.baseFee = fullChain, ceiling, c.baseFee
		for n := range c.first + 10*c.inTenBlocks {
			block := max(n-c.first, 0) * 10 / c.inTenBlocks
			w.sign(w.order(plain, ended("", 115)), uint64(n), 2+block, 3+block)
		}
		if got := w.judge(); c.excused && len(got) > 0 || !c.excused && !slices.Equal(got, []string{"left_waiting"}) {
			t.Errorf("a queue drains at %s: the judge finds %v", name, got)
		}
	}
}
