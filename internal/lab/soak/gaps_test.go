package soak

import (
	"slices"
	"testing"

	"github.com/kestrel-perps/kestrel/internal/lab/simchain/history"
)

// Two calls are signed in second 5, and the first is mined in second 45.
func TestTheMinuteIsCountedForAWholeLine(t *testing.T) {
	fee := func(baseFee uint64) func(*world) {
		return func(w *world) { w.chain.Ceiling, w.baseFee = 10, func(int) uint64 { return baseFee } }
	}
	fault := func(f Fault) func(*world) {
		f.Span = Span{at(10), at(40)}
		return func(w *world) { w.Faults = []Fault{f} }
	}
	reorg := func(block int) func(*world) {
		return func(w *world) { w.orphaned = map[int][]history.Receipt{block: w.mined[45]} }
	}
	for name, c := range map[string]struct {
		secondIn int
		beside   func(*world)
		late     bool
	}{
		"in time":                          {65, func(*world) {}, false},
		"a second late":                    {66, func(*world) {}, true},
		"on a full chain":                  {80, func(w *world) { w.full = true }, true},
		"at a fee between the ceilings":    {80, fee(15), true},
		"at a fee over both":               {80, fee(21), false},
		"across a halt":                    {80, fault(Fault{Blocking: true}), false},
		"across a failover":                {80, fault(Fault{}), true},
		"while the policy forbids calls":   {80, fault(Fault{Blocking: true, Forbids: true}), true},
		"within a minute of a reorg":       {80, reorg(30), false},
		"over a minute after one":          {80, reorg(10), true},
		"after one that reopened no nonce": {80, func(w *world) { w.orphaned = map[int][]history.Receipt{30: {}} }, true},
	} {
		w := newWorld()
		w.sign(w.order(plain, ended("", 100)), 0, 5, 45)
		w.sign(w.order(plain, ended("", 100)), 1, 5, c.secondIn)
		c.beside(w)
		if broken := w.judge(); slices.Contains(broken, "long_gap") != c.late {
			t.Errorf("%s, the judge finds %v", name, broken)
		}
	}
}
