package ledger_test

import (
	"slices"
	"testing"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

func TestATriggerThatAppendsIsReadAsItsOrdersWereAccepted(t *testing.T) {
	runGuarded(t, func(r *guardRig) {
		trigger := &order.Condition{Probe: order.Probe{Data: []byte("read"), Append: &order.Feed{Source: "prices", ID: "a"}}, Op: order.Eq}
		stop := func(key string, guarded bool) *order.Spec {
			return spec(key, func(s *order.Spec) { s.Trigger, s.Guarded = trigger, guarded })
		}
		r.accept(stop("a", true))
		r.RetellBook(1)
		expect := func(updated ...bool) {
			r.Helper()
			var changes wire.BookChanges
			r.TakeBookChanges(1, &changes, 10, 1<<20)
			same := func(w wire.Watch, updated bool) bool { return w.Updated == updated }
			if !slices.EqualFunc(changes.Watches, updated, same) || len(changes.Gone) != 2-len(updated) {
				r.Fatalf("the changes are %+v", changes)
			}
		}
		expect(true)
		r.accept(stop("b", false))
		r.RetellBook(1)
		expect(false, true)
		r.observe(wire.Observation{At: r.Chain(1).Cursor, Readings: r.Firing(1, []wire.Reading{{Probe: trigger.Probe.Digest(), Updated: true}})})
		if a, b := r.Order("a").State, r.Order("b").State; a != order.Queued || b != order.Waiting {
			r.Fatalf("the guarded stop is %s, and the plain one %s", a, b)
		}
	})
}

func TestATriggerCallIsToldAsGuardedOnlyWhileNoPlainOrderRestsOnIt(t *testing.T) {
	runGuarded(t, func(r *guardRig) {
		trigger := &order.Condition{Probe: order.Probe{Data: []byte("read")}, Op: order.Eq}
		for _, step := range []struct {
			key           string
			guarded, told bool
		}{{"a", true, true}, {"b", false, false}, {"c", true, false}} {
			r.accept(spec(step.key, func(s *order.Spec) { s.Trigger, s.Guarded = trigger, step.guarded }))
			r.RetellBook(1)
			var changes wire.BookChanges
			if r.TakeBookChanges(1, &changes, 10, 1<<20); len(changes.Watches) != 1 || changes.Watches[0].Guarded != step.told {
				r.Fatalf("after %s the changes are %+v", step.key, changes)
			}
		}
	})
}
