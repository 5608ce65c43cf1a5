package ledger_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/store/ledger"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// Bug 1131.
func TestNeitherNewTermsNorFinalityBeginAPauseAfterManyTradesAgain(t *testing.T) {
	for _, becomeFinal := range []bool{false, true} {
		runWatched(t, func(r *guardRig) {
			for number := range 8 {
				r.answer(owes(1, number, ""))
				must.Do(r, r.try(laneA, noGuard, runKey(1, uint64(number+1))))
				r.include(laneA)
			}
			for second := range 15 {
				r.answer(owes(1, 8, fmt.Sprint(second)))
				r.expectSubject(1, order.Cooling, 8)
				if r.pass(time.Second); becomeFinal && second == 10 {
					r.finalize()
				}
			}
			r.answer(owes(1, 8, "last"))
			r.expectSubject(1, order.Armed, 9)
		})
	}
}

// Bug 1132.
func TestASubjectIsNotArmedWhileItWaitsForARunOfARemovedWatch(t *testing.T) {
	for _, route := range []common.Address{noGuard, guardA} {
		for _, c := range []struct {
			version    int
			addedFirst bool
		}{{0, false}, {0, true}, {1, false}, {1, true}} {
			runWatched(t, func(r *guardRig) {
				owed := owes(1, c.version, "")
				r.answer(owed)
				must.Do(r, r.try(laneA, route, runKey(1, 1)))
				r.change(wire.WatchChange{Name: "stops"}, "")
				r.do(ledger.Op{})
				if r.define(stops()); c.addedFirst {
					r.answer(owed)
				}
				must.Do(r, r.replace(order.Slot{Lane: laneA}, order.Noop))
				r.include(laneA)
				if r.answer(owed); r.record(1).State == order.Armed {
					r.Fatalf("it is %+v", r.record(1))
				}
				r.finalize()
				r.answer(owed)
				r.expectSubject(1, order.Armed, 2)
				r.trade(runKey(1, 2))
			})
		}
	}
}
