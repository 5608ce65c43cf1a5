package ledger_test

import (
	"testing"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/store/ledger"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// Bug 1130.
func TestAFullShardForgetsOnlyTheOldestClosedSubjectsOfItsLargeWatch(t *testing.T) {
	const full = 500_000
	r := newGuardRig(newRig(t, ledger.Format, false))
	r.define(stops())
	r.define(stops(func(w *order.Watch) { w.Name, w.Resolver[0] = "loans", 1 }))
	lend := func(answers ...wire.Answer) {
		report := r.report(answers...)
		report.Watch, report.Generation = "loans", r.Watch("loans").Generation
		r.do(ledger.Op{Resolved: report})
	}
	expect := func(loans int, kept, forgotten []int) {
		t.Helper()
		if large, small := r.Watch("stops"), r.Watch("loans"); large.Subjects() != full-loans || small.Subjects() != loans || large.Dropped+small.Dropped != 0 {
			t.Fatalf("the watches have %d and %d subjects, and have dropped %d and %d", large.Subjects(), small.Subjects(), large.Dropped, small.Dropped)
		}
		for _, n := range kept {
			if r.record(n) == nil {
				t.Errorf("subject %d is forgotten", n)
			}
		}
		for _, n := range forgotten {
			if r.record(n) != nil {
				t.Errorf("subject %d is kept", n)
			}
		}
	}
	past := []wire.Answer{says(1, wire.OwesUnknown)}
	for n := range full {
		past = append(past, says(n+10, wire.OwesNothing))
	}
	r.include(laneA)
	r.answer(past...)
	expect(0, []int{1, 10}, []int{full + 9})

	r.include(laneA)
	r.answer(says(1, wire.OwesNothing), owes(2, 0, ""))
	lend(says(1, wire.OwesNothing), says(2, wire.OwesUnknown))
	lend(says(2, wire.OwesNothing))
	r.expectSubject(2, order.Armed, 1)
	expect(2, []int{1, 13}, []int{10, 11, 12})

	r.finalize()
	r.answer(says(3, wire.OwesNothing))
	expect(2, []int{1, 3}, []int{13})
}
