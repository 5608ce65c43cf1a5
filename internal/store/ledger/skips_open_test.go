package ledger_test

import (
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/contracts"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/knownbug"
)

func TestOpenBug176AnOrderThatIsAlwaysSkippedRestsWhereFinalityIsQuick(t *testing.T) {
	knownbug.Expect(t, 176)
	runGuarded(t, func(r *guardRig) {
		r.accept(spec("a"))
		r.fates(outcomes{"a": contracts.ConditionFalse})
		for range 100 {
			_ = r.try(laneA, guardA, "a") // It is refused while the order rests.
			r.include(laneA)
			r.finalize()
			r.pass(200 * time.Millisecond)
		}
		if carriers := r.lane(laneA).Next; carriers > 10 {
			r.Fatalf("it paid for %d carriers in 100 blocks", carriers)
		}
	})
}
