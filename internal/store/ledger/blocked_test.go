package ledger_test

import (
	"testing"
	"time"

	"github.com/holiman/uint256"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/store/ledger"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

func TestABlockedStopWaitsUntilItIsWoken(t *testing.T) {
	run(t, func(r *rig) {
		fail := func() {
			r.do(ledger.Op{Rulings: []ledger.Ruling{{Order: 1, Block: r.Chain(1).Cursor.Number, Failure: order.Failure{Reason: order.SimulationReverted}}}})
		}
		wake := func(revision uint64, unfired bool) {
			r.do(ledger.Op{Wake: &ledger.Wake{Orders: []ledger.Woken{{Order: 1, Revision: revision}, {Order: 9}}, Block: r.Chain(1).Cursor.Number, Unfired: unfired}})
		}
		r.submit(spec("stop", func(s *order.Spec) { s.Trigger = &order.Condition{Op: order.Eq} }), wire.Saved)
		r.read(new(uint256.Int))
		fail()
		since := r.Order("stop").BlockedSince()
		r.pass(time.Hour)
		r.read(new(uint256.Int))
		wake(1, false)
		r.expect("stop", order.Waiting, "")
		wake(0, false)
		if o := r.Order("stop"); o.State != order.Queued || o.MinBlock != r.Chain(1).Cursor.Number {
			r.Fatalf("%+v", o)
		}
		if fail(); since == 0 || r.Order("stop").BlockedSince() != since || !r.Order("stop").Blocked() {
			r.Fatalf("it was blocked at %d, and is now %+v", since, r.Order("stop").LastCheck)
		}
		wake(0, true)
		r.expect("stop", order.Waiting, "")
		r.read(new(uint256.Int))
		r.expect("stop", order.Queued, "")
	})
}
