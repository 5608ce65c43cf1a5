package ledger_test

import (
	"strings"
	"testing"
	"time"

	"github.com/holiman/uint256"

	"github.com/kestrel-perps/kestrel/internal/contracts"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/store/ledger"
)

func (r *guardRig) lastsADay(s *order.Spec) { s.ExpiresAt = r.now.Add(24 * time.Hour) }

func TestAnOrderThatIsAlwaysSkippedRestsWhereFinalityIsQuick(t *testing.T) {
	runGuarded(t, func(r *guardRig) {
		r.accept(spec("a", r.lastsADay))
		r.fates(outcomes{"a": contracts.ConditionFalse})
		for range 100 {
			_ = r.try(laneA, guardA, "a") // It is refused while the order rests.
			r.include(laneA)
			r.finalize()
			r.pass(200 * time.Millisecond)
		}
		if carriers := r.lane(laneA).Next; carriers > 10 {
			r.Fatalf("it paid for %d carriers in 100 blocks", carriers)
		}
		r.pass(time.Hour)
		for range 3 {
			if err := r.try(laneA, guardA, "a"); err != nil {
				r.Fatalf("skips of an hour ago make it rest: %v", err)
			}
			r.include(laneA)
			r.finalize()
		}
	})
}

func TestAnOrderThatLeavesEachCarrierBeforeItIsSkippedRestsToo(t *testing.T) {
	runGuarded(t, func(r *guardRig) {
		r.accept(spec("a", r.lastsADay))
		r.fates(outcomes{"a": contracts.UpdateFailed})
		for range 100 {
			if r.try(laneA, guardA, "a") == nil {
				r.do(ledger.Op{Stuck: []order.ID{r.Order("a").Seat.Carrier}})
			}
			r.include(laneA)
			r.finalize()
			r.pass(200 * time.Millisecond)
		}
		if carriers := r.lane(laneA).Next; carriers < 3 || carriers > 10 {
			r.Fatalf("it paid for %d carriers in 100 blocks", carriers)
		}
		if o := r.Order("a"); o.LastCheck == nil || o.LastCheck.Failure != o.Tries[0].Failure {
			r.Fatalf("it rests for %+v", o.LastCheck)
		}
	})
}

func TestSkipsThatAreNoLongerListedKeepWhatTheyPaidToUpdates(t *testing.T) {
	const tries, fee = 40, 7
	feed := order.Feed{Source: "prices", ID: "ETH"}
	runGuarded(t, func(r *guardRig) {
		r.accept(spec("order", r.lastsADay, func(s *order.Spec) { s.Append = &feed }))
		r.fate = func(string) contracts.Outcome { return contracts.ConditionFalse }
		for range tries {
			m, specs := r.manifest(laneA, guardA, "order")
			m.Supplies = []order.Supply{{Feed: feed, Data: []byte{1}, Update: &order.Update{Call: order.Call{Value: uint256.Int{fee}}}}}
			r.refuses(r.offerCarrier(laneA, m, specs).Refusal, nil)
			r.include(laneA)
			r.finalize()
			r.pass(20 * time.Minute)
		}
		o := r.Order("order")
		paid := o.Forgotten.UpdateFees.Uint64()
		for _, try := range o.Tries {
			paid += try.Inclusion.UpdateFee.Uint64()
		}
		if paid != tries*fee {
			r.Fatalf("it shows %d wei", paid)
		}
	})
}

// Bug 519.
func TestASkipGivesItsReadingInDecimalFromVersion8(t *testing.T) {
	endsIn := func(want string) func(*guardRig) {
		return func(r *guardRig) {
			r.accept(spec("a"))
			r.fates(outcomes{"a": contracts.ConditionFalse})
			must.Do(r, r.try(laneA, guardA, "a"))
			r.include(laneA)
			r.finalize()
			if got := r.Order("a").Tries[0].Failure.Detail; !strings.HasSuffix(got, want) {
				r.Fatalf("it says %q", got)
			}
		}
	}
	runGuarded(t, endsIn("it read 0x0, which is 0"))
	runGuardedAt6(t, endsIn("it read 0x0"))
}
