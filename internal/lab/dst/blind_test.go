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
		"after healing":        {func(w *world) { w.healed = true }, false},
		"before it":            {func(*world) {}, false},
		"with a signer down":   {func(w *world) { w.signers[0].kill() }, false},
		"with the leader down": {func(w *world) { w.leader().kill() }, false},
		"with no signer":       {func(w *world) { w.signers[0].kill(); w.signers[1].kill() }, true},
	} {
		if failure := plantedGap(c.fault); c.excused && failure != "" || !c.excused && !strings.Contains(failure, "leaves a gap") {
			t.Errorf("%s, the checker says %q", name, failure)
		}
	}
}

func TestOpenBug83TheCheckerNoticesAGapBesideACutThatHarmsNobody(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, 83)
	failure := plantedGap(func(w *world) {
		w.cutFromAll(w.followers()[0].host, w.signers)
	})
	if !strings.Contains(failure, "leaves a gap") {
		t.Errorf("the checker says %q", failure)
	}
}
