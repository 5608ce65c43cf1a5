package ledger_test

import (
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/contracts"
	"github.com/kestrel-perps/kestrel/internal/order"
)

func (r *guardRig) lastsADay(s *order.Spec) { s.ExpiresAt = r.now.Add(24 * time.Hour) }

func TestAnOrderThatIsAlwaysSkippedRestsWhereFinalityIsQuick(t *testing.T) {
	runGuarded(t, func(r *guardRig) {
		r.accept(spec("a", r.lastsADay))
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
		r.pass(time.Hour)
		for range 3 {
			if err := r.try(laneA, guardA, "a"); err != nil {
				r.Fatalf("skips of an hour ago make it rest: %v", err)
			}
			r.include(laneA)
			r.finalize()
		}
	})
}
