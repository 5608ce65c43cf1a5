package consensus

import (
	"errors"
	"slices"
	"testing"
)

// startTwin starts a second process of n's name, on another machine with that disk, and leaves the first running.
func (w *world) startTwin(n *node, disk storage) *node {
	twin := &node{w: w, name: n.name, id: n.id, storage: disk, backups: slices.Clone(n.backups), damaged: true, side: n.side}
	n.twin = true
	w.nodes = append(w.nodes, twin)
	w.counts["twins"]++
	twin.start()
	return twin
}

// watchTwin keeps the books on a process that another has been started beside. If it goes back to the gate, its disk is
// an old one. If it passes, it has taken the name back.
func (n *node) watchTwin(gate string) {
	switch w := n.w; {
	case !n.twin:
	case gate == GateWaiting && !n.contending:
		if w.mayDamage(n, false) {
			n.damaged, n.contending = true, true
		} else {
			n.crash(false)
		}
	case gate != GateWaiting && n.contending:
		other := w.node(n.id)
		if n.contending = false; n.core.identity.self.compare(w.passed[n.id]) < 0 {
			return // It was granted a floor long ago, and will soon learn of the other.
		}
		other.twin, other.contending = true, other.core != nil && other.core.raft == nil
		n.twin, other.damaged = false, other.damaged || other.contending
		w.counts["names taken back"]++
	}
}

// stopsWith runs the world until n has stopped for this reason.
func stopsWith(t *testing.T, n *node, want error) {
	t.Helper()
	if n.w.until(200, func() bool { return n.core == nil }) < 0 || !errors.Is(n.stopped, want) {
		t.Fatalf("%s ended with %v", n.name, n.stopped)
	}
}

func TestAWokenTwinCompletesNoMajority(t *testing.T) {
	for seed := range uint64(20) {
		w, leader := calm(t, seed)
		followers := slices.DeleteFunc(slices.Clone(w.nodes), func(n *node) bool { return n == leader })
		frozen, lagging := followers[0], followers[1:3]
		frozen.side = 1
		twin := w.startTwin(frozen, storage{})
		twin.side = 0
		w.busy(100)
		for _, n := range lagging {
			n.side = 2
		}
		w.busy(100)
		committed := leader.now.index
		for _, n := range lagging {
			n.side = 1
		}
		stopsWith(t, frozen, ErrSuperseded)
		if w.idle(200); lagging[0].term != 0 || lagging[1].term != 0 || lagging[0].now.index >= committed {
			t.Fatalf("seed %d: the side without the last commits went on", seed)
		}
	}
}

func TestATwinOfTheLeaderStopsIt(t *testing.T) {
	for seed := range uint64(20) {
		w, leader := calm(t, seed)
		twin := w.startTwin(leader, leader.storage)
		stopsWith(t, leader, ErrSuperseded)
		index := uint64(len(w.history))
		if w.busy(100); twin.now.index <= index {
			t.Fatalf("seed %d: the twin is at %+v", seed, twin.core.Status())
		}
	}
}

func TestAProcessOutlivesATwinThatDiesAtTheGate(t *testing.T) {
	for seed := range uint64(20) {
		w, leader := calm(t, seed)
		first := w.otherThan(leader)
		twin := w.startTwin(first, first.storage)
		twin.crash(true)
		if w.busy(2 * rivalPatience * 25); first.twin || first.core == nil || first.core.View().Gate != GateOpen {
			t.Fatalf("seed %d: it ended with %v", seed, first.stopped)
		}
	}
}
