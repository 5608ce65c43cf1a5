package consensus

import (
	"strings"
	"testing"
)

// bereft returns a shard that is down. Its first voter has passed its gate on an empty disk, and has received nothing.
// The others have lost their disks.
func bereft(t *testing.T, seed uint64) *world {
	t.Helper()
	w := newWorld(seed, 3)
	start(w.nodes...)
	w.busy(60)
	for _, n := range w.nodes {
		n.crash(false)
	}
	copier := w.nodes[0]
	copier.storage = storage{}
	start(w.nodes...)
	if w.until(100, func() bool { return copier.disk.State().Roster.Generation != 0 }) < 0 || copier.disk.LastIndex() != 0 {
		t.Fatalf("seed %d: the emptied voter is at %+v", seed, copier.core.Status())
	}
	for _, n := range w.nodes {
		if n.crash(false); n != copier {
			n.storage = storage{}
		}
	}
	return w
}

func TestAVoterThatHasYetToCopyFoundsNothing(t *testing.T) {
	for seed := range uint64(5) {
		w := bereft(t, seed)
		copier := w.nodes[0]
		if _, err := Recover(&copier.disk, copier.member(), 0, 2, nil); err == nil || !strings.Contains(err.Error(), "disk is empty") {
			t.Errorf("seed %d: a forced recovery gave %v", seed, err)
		}
		start(w.nodes...)
		if w.until(500, func() bool { return w.nodes[1].core.Status().Gate != GateWaiting }) >= 0 {
			t.Errorf("seed %d: the shard opened with nothing, beside two empty disks", seed)
		}
	}
}

func TestALogWithoutItsStateIsNotRecovered(t *testing.T) {
	var disk MemDisk
	self := Member{Name: "a"}
	first := Refound([]Member{self}, Position{1, 10}, 2, nil)
	first.Reset = true
	disk.Write(first)
	if _, err := Recover(&disk, self, 0, 3, nil); err == nil {
		t.Error("it was recovered")
	}
}
