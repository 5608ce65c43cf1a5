package dst

import (
	"strings"
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/lab/testutil/knownbug"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// plantedGap keeps a nonce unused for twice the limit, and returns what the checker says of it.
func plantedGap(healed bool) string {
	w := tracedWorld(*firstSeed)
	return w.play(func() {
		w.addChain(publicPool, blockTime, 1, true)
		w.found()
		w.await("a healthy lane", func() bool { return w.health() == wire.Healthy })
		w.run(time.Second)
		c := w.chains[0]
		w.healed, c.shunned = healed, everything
		w.send(c)
		w.run(2 * gapLimit)
	})
}

func TestTheCheckerNoticesAGapAfterHealing(t *testing.T) {
	t.Parallel()
	if failure := plantedGap(true); !strings.Contains(failure, "leaves a gap") {
		t.Errorf("the checker says %q", failure)
	}
}

func TestOpenBug83TheCheckerNoticesAGapBeforeHealing(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, 83)
	if failure := plantedGap(false); !strings.Contains(failure, "leaves a gap") {
		t.Errorf("the checker says %q", failure)
	}
}
