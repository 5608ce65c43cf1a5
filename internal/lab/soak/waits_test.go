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

func TestTheJudgeNoticesATrickleOnTheFullChain(t *testing.T) {
	for perBlock, excused := range map[int]bool{1: false, 4: false, 67: true} {
		w := newWorld()
		w.chain.ID = fullChain
		for n := range 100 * perBlock {
			w.sign(w.order(plain, ended("", 115)), uint64(n), 2+n/perBlock, 3+n/perBlock)
		}
		if got := w.judge(); excused && len(got) > 0 || !excused && !slices.Equal(got, []string{"left_waiting"}) {
			t.Errorf("a queue drains at %d orders a block: the judge finds %v", perBlock, got)
		}
	}
}
