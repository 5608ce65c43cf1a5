package schedule

import (
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

func TestAShortMaxFeeGetsItsWholeWaitAfterARestOrARevision(t *testing.T) {
	for name, edit := range map[string]func(*order.Order){
		"a rest":     func(o *order.Order) { o.State = order.Waiting },
		"a revision": func(o *order.Order) { o.Spec = new(*o.Spec); o.Spec.Revision++ },
	} {
		r, spec := newRig(1), order.Spec{}
		spec.MaxFee.SetOne()
		id := r.submit(spec)
		r.orders[id].Spec.GasLimit = 0
		failsAfter := func(d time.Duration) bool {
			r.pass(d)
			r.now = r.clock
			return r.outOfFees(r.tickets[id], &wire.Verdict{LeastGas: 100_000, LeastPrice: 1}) != nil
		}
		if failsAfter(time.Second) || failsAfter(setAsideFor-time.Second) {
			t.Errorf("it fails early, before %s", name)
		}
		r.change(id, edit)
		r.change(id, func(o *order.Order) { o.State = order.Queued })
		if failsAfter(time.Second) || failsAfter(setAsideFor-time.Second) {
			t.Errorf("its wait before %s counts against it", name)
		}
		if !failsAfter(time.Second) {
			t.Errorf("it outlasts its whole wait after %s", name)
		}
	}
}
