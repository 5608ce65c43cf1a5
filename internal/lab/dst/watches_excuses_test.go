package dst

import (
	"slices"
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/order"
)

// newRun places a stop that rests, and returns its run.
func (w *world) newRun() *record {
	w.run(time.Second)
	w.putStop(0, stop{opening: 1, trades: 1, below: -5})
	w.awaitArmed(5 * time.Second)
	return w.checker.records[slices.IndexFunc(w.checker.records, func(r *record) bool { return order.IsRunKey(r.key) })]
}

func TestTheCheckerLetsNoBlockFromBeforeARunExcuseItsCancellation(t *testing.T) {
	watchedScenario(t, func(w *world, _ *venue) {
		run := *w.newRun()
		old, cancelled := run.order(), *run.order()
		cancelled.Failure = &order.Failure{Reason: order.Cancelled}
		run.versions = append(slices.Clip(run.versions), &cancelled)
		w.checker.auditRun(&run, old)
		require(!run.cancelling, "a run that is still owed may be cancelled")
	})
}

func TestTheCheckerLetsNoLongLostBlockDisownARun(t *testing.T) {
	watchedScenario(t, func(w *world, v *venue) {
		spec, before := w.newRun().order().Spec, v.chain.head
		w.putStop(0, stop{opening: 2, trades: 1, below: -5})
		w.run(v.chain.MaxHeadAge + time.Second)
		loseAll := func(at time.Duration) {
			for b := v.chain.head; b != before; b = b.parent {
				b.lostAt = at
			}
		}
		defer loseAll(0)
		loseAll(w.now)
		require(v.hasDisowned(spec), "a block that has just been lost disowns nothing")
		loseAll(w.now - v.chain.MaxHeadAge - time.Second)
		require(!v.hasDisowned(spec), "a block that is long lost still disowns the run")
	})
}
