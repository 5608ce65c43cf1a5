package endpoint

import (
	"slices"
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/chain"
)

// threeApart has endpoints at three distances, and stands at the first block of a run that is left to a pair.
func threeApart(t *testing.T) *rig {
	r := newRig(t, &node{trip: 30 * ms}, &node{trip: 70 * ms}, &node{trip: 150 * ms})
	for r.nextBlock(); r.head.Number%r.blocksIn(allWatchPeriod) != 1; r.nextBlock() {
		r.read(Watch, probe)
	}
	r.pass(100 * ms)
	return r
}

func TestTriggersAreReadFromTheTwoQuickestAndSeldomFromTheThird(t *testing.T) {
	r := threeApart(t)
	before := r.nodes[2].reads
	for range 2 * r.blocksIn(allWatchPeriod) {
		if a, took := r.read(Watch, probe); !believes(a, 1) || !a.Agreed || took > 75*ms {
			t.Fatalf("after %s it gives %+v", took, a)
		}
		r.nextBlock()
	}
	if reads := r.nodes[2].reads - before; reads != 2 {
		t.Errorf("the third was asked %d times in two periods", reads)
	}
}

func TestTheThirdStandsInAtOnceForOneOfThePair(t *testing.T) {
	for name, tc := range map[string]struct {
		fault  func(*node)
		within time.Duration
	}{
		"lies":     {func(n *node) { n.price = always(9) }, 295 * ms}, // If it led, another is then asked with a canary.
		"declines": {func(n *node) { n.declines = true }, 225 * ms},
		"hangs":    {func(n *node) { n.hangs = true }, 325 * ms},
	} {
		for place := range 2 {
			r := threeApart(t)
			tc.fault(r.nodes[place])
			if a, took := r.read(Watch, probe); !believes(a, 1) || !a.Agreed || took > tc.within {
				t.Errorf("endpoint %d %s: after %s it gives %+v", place, name, took, a)
			}
		}
	}
}

func TestAThirdThatLiesAboutTriggersIsStillNamed(t *testing.T) {
	r := threeApart(t)
	r.nodes[2].price = always(9)
	for range r.blocksIn(allWatchPeriod) + 1 {
		r.read(Watch, probe)
		r.nextBlock()
	}
	if !r.all[2].wrong() {
		t.Error("it still counts")
	}
}

func TestInABacklogALargeReadThatIsLateIsMadeNoThirdTime(t *testing.T) {
	views := slices.Repeat([]chain.Query{{Kind: chain.Call, Patient: true}}, 1000)
	r := threeApart(t)
	reads := func() int { return r.nodes[0].reads + r.nodes[1].reads + r.nodes[2].reads }
	before := reads()
	r.nodes[0].trip, r.nodes[1].trip = 450*ms, 400*ms
	if a, _ := r.read(Watch, views...); !a.Agreed || reads()-before != 2 {
		t.Errorf("after %d tries it gives %+v", reads()-before, a)
	}
	for place := range 2 {
		r = threeApart(t)
		r.nodes[place].hangs = true
		if a, took := r.read(Watch, views...); !believes(a, 1) || !a.Agreed || took > maxBacklogPatience+155*ms {
			t.Errorf("endpoint %d hangs: after %s it gives %+v", place, took, a)
		}
	}
}

func TestABacklogAddsNoWaitForAHangingEndpointWhereThereIsNoThird(t *testing.T) {
	wait := func(patient bool) time.Duration {
		r := newRig(t, &node{trip: 60 * ms}, &node{trip: 80 * ms})
		r.profile.MinEndpoints = 1
		for r.nextBlock(); r.head.Number%r.blocksIn(allWatchPeriod) != 1; r.nextBlock() {
			r.read(Watch, probe)
		}
		r.pass(100 * ms)
		r.nodes[0].hangs = true
		a, took := r.read(Watch, chain.Query{Kind: chain.Call, Patient: patient})
		if !believes(a, 1) {
			t.Errorf("after %s it gives %+v", took, a)
		}
		return took
	}
	if usual, inBacklog := wait(false), wait(true); inBacklog > usual {
		t.Errorf("it takes %s in a backlog, and otherwise %s", inBacklog, usual)
	}
}
