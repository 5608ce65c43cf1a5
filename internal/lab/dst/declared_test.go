package dst

import (
	"slices"
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/order"
)

// declared follows guarded, and gives its entry reverts_without_gas.
func declared(w *world) { w.policy.Allow[0].RevertsWithoutGas = true }

// Once the first position is open, a guarded trade whose data ends in dearMark reverts unless it has its block's gasInHand.
// dearGas is more than the first limit.
const dearMark, dearGas = "dear", 1_500_000

func dear(spec *order.Spec) *order.Spec {
	spec.Call.Data = append(spec.Call.Data, dearMark...)
	return spec
}

func TestDeclaredSeeds(t *testing.T) {
	sweep(t, *seedCount/10, withGuard(func(w *world) {
		declared(w)
		w.storm()
	}))
}

func TestADeclaredStopThatNeedsMoreThanTheFirstLimitIsNeverBlamed(t *testing.T) {
	scenario(t, publicPool, func(w *world, c *modelChain) {
		c.gasInHand = dearGas
		w.confirms(w.submitPlain(c, 1)...)
		doomed, stops := w.newOrder(c, 0), make([]*order.Spec, 10)
		doomed.Call, doomed.Trigger = w.call(broken, 0, anyPrice), priceIs(order.Lt, 0)
		w.submit(doomed)
		w.run(time.Second)
		for i := range stops {
			if stops[i] = w.newOrder(c, 0); i%2 == 0 {
				dear(stops[i])
			}
			stops[i].Trigger = doomed.Trigger
			w.submit(stops[i])
			w.run(100 * time.Millisecond)
		}
		c.price = -1
		w.confirms(stops...)
		for _, stop := range stops {
			blamed := func(o *order.Order) bool { return o.LastCheck != nil && o.LastCheck.Failure.Reason != order.Undecided }
			require(len(w.seats(stop)) == 1 && !slices.ContainsFunc(w.checker.record(stop.Key).versions, blamed), "%s was judged by a limit that had no trial", stop.Key)
		}
		c.price = 0
	}, guarded, declared)
}

func TestADeclaredMemberThatRunsOutOfGasOnChainLosesNoTry(t *testing.T) {
	scenario(t, publicPool, func(w *world, c *modelChain) {
		head, behind := w.newOrder(c, 0), dear(w.newOrder(c, 0))
		w.together(c, head, behind)
		c.gasInHand, c.shunned = dearGas, nil
		w.confirms(head, behind)
		seats := w.seats(behind)
		require(len(seats) == 2 && seats[0].place == 1 && seats[1].place == 0 && seats[1].Call.Gas >= dearGas, "it has had %d tries", len(seats))
	}, guarded, declared)
}

// Bug 817.
func TestADeclaredMemberThatOneAheadMakesDearerLosesNoTry(t *testing.T) {
	pacedScenario(t, publicPool, time.Second, func(w *world, c *modelChain) {
		c.gasInHand = dearGas
		w.run(2 * time.Second)
		head, behind := w.newOrder(c, 0), dear(w.newOrder(c, 0))
		w.submit(head, behind)
		w.confirms(head, behind)
		require(len(w.seats(behind)) == 1, "it has had %d tries", len(w.seats(behind)))
	}, guarded, declared)
}
