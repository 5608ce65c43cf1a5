package dst

import (
	"strings"
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/lab/testutil/knownbug"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// plantedGap keeps a nonce unused for twice the limit, and returns what the checker says of it.
func plantedGap(fault func(*world)) string {
	w := tracedWorld(*firstSeed)
	return w.play(func() {
		w.addChain(publicPool, blockTime, 1, true)
		w.found()
		w.await("a healthy lane", func() bool { return w.health() == wire.Healthy })
		w.run(time.Second)
		c := w.chains[0]
		c.shunned = everything
		w.send(c)
		fault(w)
		w.run(2 * gapLimit)
	})
}

func TestTheCheckerNoticesAGapUnlessAFaultHampersItsLane(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		fault   func(*world)
		excused bool
	}{
		"after healing":         {func(w *world) { w.healed = true }, false},
		"before it":             {func(*world) {}, false},
		"with a signer down":    {func(w *world) { w.signers[0].kill() }, false},
		"with the leader down":  {func(w *world) { w.leader().kill() }, false},
		"beside a harmless cut": {func(w *world) { w.cutFromAll(w.followers()[0].host, w.signers) }, false},
		"with every signer cut off": {func(w *world) {
			for _, e := range w.executorHosts() {
				w.cutFromAll(e, w.signers)
			}
		}, true},
		"across a healing": {func(w *world) {
			w.after(gapLimit*3/4, func() { w.heal(); w.chains[0].shunned = everything })
			w.after(gapLimit*3/2, func() { w.chains[0].shunned = nil })
		}, false},
		"with no signer": {func(w *world) { w.signers[0].kill(); w.signers[1].kill() }, true},
	} {
		if failure := plantedGap(c.fault); c.excused && failure != "" || !c.excused && !strings.Contains(failure, "leaves a gap") {
			t.Errorf("%s, the checker says %q", name, failure)
		}
	}
}

// gapAfterAFinalReorg undoes the final block of one key's order, and then keeps a nonce of some key unused for twice the limit.
func gapAfterAFinalReorg(key int) string {
	w := tracedWorld(*firstSeed)
	return w.play(func() {
		w.keys = 2
		w.addChain(publicPool, blockTime, 1, true)
		w.found()
		c := w.chains[0]
		undone, held := w.newOrder(c, 0), w.newOrder(c, 1)
		undone.Signer, held.Signer = new(keyAddress(0)), new(keyAddress(key))
		w.submit(undone)
		w.confirms(undone)
		w.undo(c, undone, true)
		w.run(5 * time.Second)
		c.shunned = everything
		w.submit(held)
		w.run(2 * gapLimit)
	})
}

func TestTheCheckerNoticesAGapAfterAReorgOfAnotherLanesFinalBlock(t *testing.T) {
	t.Parallel()
	if failure := gapAfterAFinalReorg(1); !strings.Contains(failure, "leaves a gap") {
		t.Errorf("the checker says %q", failure)
	}
}

func TestOpenBug83TheCheckerNoticesAGapInALaneThatAFinalReorgHasUndone(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, 83)
	if failure := gapAfterAFinalReorg(0); !strings.Contains(failure, "leaves a gap") {
		t.Errorf("the checker says %q", failure)
	}
}
