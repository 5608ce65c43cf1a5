package ledger_test

import (
	"fmt"
	"testing"

	"github.com/kestrel-perps/kestrel/internal/wire"
)

// Bug 356. A review allocates, so that counts the work without a clock.
func TestAnObservationReviewsNoDependentOfAnOrderThatIsStillUnagreed(t *testing.T) {
	cost := func(dependents int) float64 {
		r := newRig(t, 7, false)
		b := r.block(firstBlock+1, r.sent(laneA, "{t}entry"))
		for i := range dependents {
			r.submit(spec(fmt.Sprint("{t}", i), after("{t}entry")), wire.Saved)
		}
		r.showAlone(b, b.Digest)
		return testing.AllocsPerRun(10, func() { r.observe(wire.Observation{}) })
	}
	if few, many := cost(1), cost(2000); many > few+20 {
		t.Errorf("an observation allocates %.0f times beside one dependent, and %.0f beside 2,000", few, many)
	}
}
