package ledger_test

import (
	"slices"
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

func TestATriggerThatAppendsIsReadAsItsOrdersAreRouted(t *testing.T) {
	runGuarded(t, func(r *guardRig) {
		trigger := &order.Condition{Probe: order.Probe{Data: []byte("read"), Append: &order.Feed{Source: "prices", ID: "a"}}, Op: order.Eq}
		stop := func(key string, to byte) *order.Spec {
			return spec(key, func(s *order.Spec) { s.Trigger, s.Call.To = trigger, common.Address{to} })
		}
		r.accept(stop("a", 1), stop("b", 2))
		r.RetellBook(1)
		expect := func(guarded []byte, updated ...bool) {
			r.Helper()
			var changes wire.BookChanges
			r.RouteBook(1, func(f order.Function) bool { return slices.Contains(guarded, f.To[0]) })
			r.TakeBookChanges(1, &changes, 10, 1<<20)
			same := func(w wire.Watch, updated bool) bool { return w.Updated == updated }
			if !slices.EqualFunc(changes.Watches, updated, same) || len(changes.Gone) != 2-len(updated) {
				r.Fatalf("with %v guarded, the changes are %+v", guarded, changes)
			}
		}
		expect(nil, false)
		expect([]byte{1, 2}, true)
		expect([]byte{1}, false, true)
		r.observe(wire.Observation{At: r.Chain(1).Cursor, Readings: r.Firing(1, []wire.Reading{{Probe: trigger.Probe.Digest(), Updated: true}})})
		if a, b := r.Order("a").State, r.Order("b").State; a != order.Queued || b != order.Waiting {
			r.Fatalf("the guarded stop is %s, and the plain one %s", a, b)
		}
	})
}
