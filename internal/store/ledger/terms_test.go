package ledger_test

import (
	"testing"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/store/ledger"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// defaultStop is a stop as the API passes it on if retry_reverts is left out.
func defaultStop(key string, edits ...func(*order.Spec)) *order.Spec {
	s := spec(key, append(edits, stopAtFive)...)
	s.RetriesByDefault = true
	return s
}

func retrying(n uint8) func(*order.Spec) {
	return func(s *order.Spec) { stopAtFive(s); s.RetryReverts = n }
}

func (r *rig) expectRetries(key string, want int) {
	r.Helper()
	if got := r.Order(key).Spec.Retries(); got != want {
		r.Errorf("%s may follow %d reverts with another try, and not %d", key, got, want)
	}
}

func (r *rig) raiseTo(version uint8) { r.do(ledger.Op{Raise: version, MarkSecret: lostSecret}) }

func TestAStopsDefaultMayBeSpeltOut(t *testing.T) {
	run(t, func(r *rig) {
		r.submit(defaultStop("a"), wire.Saved)
		r.submit(spec("a", retrying(3)), wire.AlreadySaved)
		r.submit(spec("a", retrying(0)), wire.Conflict)
		r.submit(spec("none", retrying(0)), wire.Saved)
		r.submit(defaultStop("none"), wire.Conflict)
		r.expectRetries("a", 3)
		r.expectRetries("none", 0)
	})
}

func TestAStopFromVersion7KeepsItsTerms(t *testing.T) {
	runAt(t, 7, func(r *rig) {
		r.submit(defaultStop("old"), wire.Saved)
		r.submit(spec("three", retrying(3)), wire.Saved)
		r.raiseTo(8)
		r.submit(defaultStop("old"), wire.AlreadySaved)
		r.submit(spec("old", retrying(0)), wire.AlreadySaved)
		r.submit(spec("old", retrying(3)), wire.Conflict)
		r.submit(spec("three", retrying(3)), wire.AlreadySaved)
		r.submit(defaultStop("old", revisedOnce), wire.Saved)
		r.expectRetries("old", 0)
		r.submit(spec("old", retrying(2), func(s *order.Spec) { s.Revision = 2 }), wire.Saved)
		r.expectRetries("old", 2)
		r.submit(defaultStop("new"), wire.Saved)
		r.expectRetries("new", 3)
	})
}

func TestAReplayedStopHasTheTermsOfTheStateThatWasKept(t *testing.T) {
	for kept, retries := range map[uint8]int{7: 0, 8: 3} {
		runAt(t, kept, func(r *rig) {
			r.raiseTo(kept)
			r.restore()
			r.raiseTo(8)
			r.submit(defaultStop("replayed"), wire.Recovering)
			r.revertedLost(defaultStop("late"))
			r.fenceAndResume()
			r.submit(defaultStop("replayed"), wire.AlreadySaved)
			r.expectRetries("replayed", retries)
			if retries == 0 {
				r.submit(defaultStop("late"), wire.AlreadySaved)
				r.expect("late", order.Failed, order.Reverted)
			} else {
				r.submit(defaultStop("late"), wire.Saved)
				r.expect("late", order.Waiting, "")
			}
			r.submit(defaultStop("new"), wire.Saved)
			r.expectRetries("new", 3)
		})
	}
}

func TestOnlyAKeyFromVersion8CountsTheGuardsOverhead(t *testing.T) {
	runAt(t, 7, func(r *rig) {
		r.submit(spec("old", maySpend(9)), wire.Saved)
		r.raiseTo(8)
		r.submit(spec("old", maySpend(9)), wire.AlreadySaved)
		r.submit(spec("old", maySpend(9), revisedOnce), wire.Saved)
		r.submit(spec("new", maySpend(9)), wire.Saved)
		r.submit(spec("new", maySpend(9)), wire.AlreadySaved)
		if r.Order("old").Spec.CountsOverhead || r.HasNewTerms("old") || !r.Order("new").Spec.CountsOverhead {
			r.Errorf("they are %+v and %+v", r.Order("old").Spec, r.Order("new").Spec)
		}
	})
}
