package dst

import (
	"strings"
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/order"
)

// auditDelays bounds the no-ops that count against nobody. Once faults have ended, an order may get one for what they left behind.
// Each further one needs a no-op that did count against some order, and rearm bounds those.
func (k *checker) auditDelays(o *order.Order) {
	isDelay := func(why order.Reason) bool { return why == order.Delayed }
	delays := k.w.noopsSinceHealing(o, isDelay, func(t *order.Try) order.Time { return t.Attempts[0].At })
	if delays <= 1 {
		return
	}
	charged := 0
	for _, r := range k.records {
		if other := r.order(); other != nil && other.Spec.ChainID == o.Spec.ChainID {
			charged += k.w.noopsSinceHealing(other, func(why order.Reason) bool { return !isDelay(why) }, func(t *order.Try) order.Time { return t.Attempts[len(t.Attempts)-1].At })
		}
	}
	require(delays <= 1+charged, "%s has been delayed %d times since all faults ended, and only %d no-ops had a cause", o.Spec.Key, delays, charged)
}

func (w *world) noopsSinceHealing(o *order.Order, counts func(order.Reason) bool, dated func(*order.Try) order.Time) (n int) {
	if !w.healed {
		return 0
	}
	for try := range o.AllTries {
		why := try.Failure.Reason
		if try.Slot == o.Slot() && o.Failure != nil {
			why = o.Failure.Reason
		}
		if try.Inclusion.Outcome == order.NoopMined && len(try.Attempts) > 0 && counts(why) && dated(try) > w.wallAt(w.healedAt) {
			n++
		}
	}
	return n
}

func TestTheCheckerBoundsDelaysWithoutACause(t *testing.T) {
	t.Parallel()
	w := tracedWorld(*firstSeed)
	failure := w.play(func() {
		w.relayCount = 1
		w.addChain(publicPool, 2*time.Second, 1, true)
		w.found()
		w.heal()
		w.chains[0].setRelays(relaySwallows)
		w.submitPlain(w.chains[0], 1)
		w.run(3 * time.Minute)
	})
	if !strings.Contains(failure, "has been delayed 2 times") {
		t.Errorf("the checker says %.200q", failure)
	}
}
