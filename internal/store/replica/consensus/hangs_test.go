package consensus

import (
	"math"
	"slices"
	"testing"
)

func TestAVoterWhoseDiskHangsDoesNotKeepFourOthersOut(t *testing.T) {
	for seed := range uint64(20) {
		w, nodes := outage(t, seed)
		start(nodes...)
		hanging := nodes[4]
		took := w.until(2*testAbsence, func() bool {
			hanging.writeDue = math.MaxInt
			return w.leader() != nil
		})
		if took < 0 {
			t.Fatalf("seed %d: no leader", seed)
		}
		hanging.writeDue = 0
		if w.busy(200); hanging.core.View().Gate != GateOpen {
			t.Fatalf("seed %d: with its disk back, the fifth is at %+v", seed, hanging.core.Status())
		}
	}
}

func TestFourOfFiveOpenBesideOneDeadLink(t *testing.T) {
	for seed := range uint64(20) {
		w, nodes := outage(t, seed)
		start(nodes[1:]...)
		a, b := nodes[1], nodes[2]
		took := w.until(3*testAbsence, func() bool {
			w.packets = slices.DeleteFunc(w.packets, func(p packet) bool { return p.from == a && p.to == b || p.from == b && p.to == a })
			return w.leader() != nil
		})
		if took < 0 {
			t.Errorf("seed %d: no leader", seed)
		}
	}
}

func TestOneReplacementDoesNotUndoAnother(t *testing.T) {
	w, leader := calm(t, 1)
	old := slices.DeleteFunc(slices.Clone(w.nodes), func(n *node) bool { return n == leader })
	first, second := w.addNode(), w.addNode()
	step := func(old, fresh *node) (done bool, err error) {
		w.leader().do(func(c *Core) { done, err = c.Replace(old.name, fresh.member()) })
		return done, err
	}
	finish := func(old, fresh *node) {
		t.Helper()
		var err error
		if w.until(300, func() (done bool) {
			if w.leader() != nil {
				done, err = step(old, fresh)
			}
			return done
		}) < 0 {
			t.Fatalf("%s did not replace %s: %v", fresh.name, old.name, err)
		}
	}
	// The first has not been started when the second displaces it, and so looks given up.
	for _, fresh := range []*node{first, second} {
		for range 3 {
			_, _ = step(old[0], fresh)
			w.busy(5)
		}
	}
	second.start()
	w.busy(50)
	if _, err := step(old[1], first); err == nil {
		t.Error("a learner that runs was displaced")
	}
	finish(old[0], second)
	first.start()
	finish(old[1], first)
}
