package schedule

import (
	"slices"
	"strconv"
	"testing"

	"github.com/kestrel-perps/kestrel/internal/wire"
)

// lateRound lets every batch run out of time, and returns the largest of their carriers.
func (r *rig) lateRound() (largest int) {
	r.HandOut(r.queue, r.clock)
	r.pass(r.limits.MaxCheckAge)
	for _, work := range r.handed {
		largest = max(largest, slices.Max(work.Carriers))
		r.tell(r.queue.lane(work.Lane.Signer), wire.Ready{Batch: work.Batch})
	}
	r.handed = nil
	return largest
}

func TestLateCarriersAreSplitOnlyOnceThatLasts(t *testing.T) {
	r := newGuardedRig(8)
	r.flood("", 2000, guarded)
	full := r.lateRound()
	for round := range lateUnsplit {
		if size := r.lateRound(); size < min(full, fullCarrier)*3/4 {
			t.Fatalf("after %d late rounds, carriers hold %d in place of %d", round+1, size, full)
		}
	}
	if size := r.lateRound(); size > full/2 {
		t.Errorf("carriers still hold %d of %d", size, full)
	}
}

func TestANewLeaderGroupsTheOrdersThatItInherits(t *testing.T) {
	r := newGuardedRig(8)
	for i := range 2000 {
		r.stop(strconv.Itoa(i), i%20)
	}
	rules := r.queue.Policy
	r.elect()
	r.Route(r.queue, rules)
	if signed := r.sign(); !slices.Equal(signed[0].Spec.Trigger.Probe.Data, signed[20].Spec.Trigger.Probe.Data) {
		t.Errorf("it began with %v", keysOf(signed[:21]))
	}
}
