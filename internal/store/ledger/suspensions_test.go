package ledger_test

import (
	"fmt"
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/internal/lab/testutil/knownbug"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/store/ledger"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

func (r *rig) operate(op ledger.Op, refusal string) {
	r.Helper()
	op.By = "operator"
	got := ""
	if err := r.do(op).Refusal; err != nil {
		got = err.Error()
	}
	r.says(got, refusal)
}

// suspend returns what lifts it.
func (r *rig) suspend(s order.Suspension) *wire.Lift {
	r.Helper()
	s.ChainID = max(s.ChainID, 1)
	r.operate(ledger.Op{Suspend: &s}, "")
	return &wire.Lift{Name: s.Name, SetIn: r.Applied()}
}

func (r *rig) rehearsed(key string, passed bool) {
	o := r.Order(key)
	r.do(ledger.Op{Rehearsed: []ledger.Rehearsed{{Order: o.ID, Revision: o.Spec.Revision, Block: r.Applied(), Passed: passed}}})
}

func TestASuspensionKeepsOnlyWhatItCoversFromAnyRoute(t *testing.T) {
	for name, c := range map[string]struct {
		order.Suspension
		covers bool
	}{
		"the chain": {order.Suspension{}, true}, "another chain": {order.Suspension{ChainID: 2}, false},
		"the contract": {order.Suspension{Contract: common.Address{0xc}}, true}, "another contract": {order.Suspension{Contract: common.Address{0xd}}, false},
		"the function": {order.Suspension{Selector: []byte("stop")}, true}, "another function": {order.Suspension{Selector: []byte("fill")}, false},
		"the prefix": {order.Suspension{Prefix: "stop-"}, true}, "the prefix of another function": {order.Suspension{Prefix: "stop-", Selector: []byte("fill")}, false},
	} {
		t.Run(name, func(t *testing.T) {
			runGuarded(t, func(r *guardRig) {
				c.Name = "halt"
				lift := r.suspend(c.Suspension)
				if r.accept(spec("stop-1")); c.covers {
					r.expectUnsignable("stop-1")
					r.operate(ledger.Op{Lift: lift}, "")
				}
				r.trade("stop-1")
			})
		})
	}
}

func TestWhatIsSignedFinishesUnderASuspensionAndSoDoTopUps(t *testing.T) {
	runGuarded(t, func(r *guardRig) {
		r.accept(spec("signed"), spec(order.TopUpKey(1, 1)))
		must.Do(r, r.try(laneA, noGuard, "signed"))
		r.suspend(order.Suspension{Name: "all"})
		must.Do(r, r.replace(order.Slot{Lane: laneA}, order.FeeBump))
		r.include(laneA)
		r.trade(order.TopUpKey(1, 1))
		r.expect("signed", order.Confirmed, "")
	})
}

func TestLiftingCancelsJustTheOrdersThatHaveBeenDue(t *testing.T) {
	runWatched(t, func(r *guardRig) {
		earlier := r.suspend(order.Suspension{Name: "earlier"})
		r.accept(spec("passed before"))
		r.rehearsed("passed before", true)
		r.operate(ledger.Op{Lift: earlier}, "")
		r.accept(spec("passed before", revisedOnce, stopAtFive))

		lift := r.suspend(order.Suspension{Name: "all"})
		r.accept(spec("passed"), spec("unjudged"), spec("failed"), spec("failed first"), spec("revised"), spec("resting", stopAtFive))
		r.answer(owes(1, 0, ""))
		for _, key := range []string{"failed", "failed first"} {
			r.rehearsed(key, false)
		}
		for _, key := range []string{"passed", "failed first", "revised", runKey(1, 1)} {
			r.rehearsed(key, true)
		}
		first := *r.Order("passed").Rehearsal
		r.rehearsed("passed", true)
		if r.rehearsed("passed", false); *r.Order("passed").Rehearsal != first {
			r.Fatalf("the first pass is replaced by %+v", r.Order("passed").Rehearsal)
		}
		r.accept(spec("revised", revisedOnce, stopAtFive))

		lift.Cancel = true
		r.operate(ledger.Op{Lift: lift}, "")
		for _, key := range []string{"passed", "unjudged", "failed", "failed first", "revised"} {
			r.expect(key, order.Failed, order.Cancelled)
		}
		r.expect("resting", order.Waiting, "")
		r.expect("passed before", order.Waiting, "")
		r.trade(runKey(1, 1))
	})
}

func TestASuspensionThatReplacesAnotherTakesOverItsPasses(t *testing.T) {
	runGuarded(t, func(r *guardRig) {
		wide := r.suspend(order.Suspension{Name: "wide"})
		r.accept(spec("stop"))
		r.rehearsed("stop", true)
		narrow := r.suspend(order.Suspension{Name: "narrow", Prefix: "st"})
		r.operate(ledger.Op{Lift: wide}, "")
		r.rehearsed("stop", false)
		narrow.Cancel = true
		r.operate(ledger.Op{Lift: narrow}, "")
		r.expect("stop", order.Failed, order.Cancelled)
	})
}

func TestASuspensionHoldsUntilItsLastOrderIsCancelled(t *testing.T) {
	runGuarded(t, func(r *guardRig) {
		const count = 9000
		var many []ledger.Submission
		for n := range count {
			many = append(many, ledger.Submission{Spec: spec(fmt.Sprint(n))})
		}
		lift := r.suspend(order.Suspension{Name: "all"})
		r.do(ledger.Op{Submit: many})
		r.operate(ledger.Op{Lift: &wire.Lift{Name: "all", SetIn: lift.SetIn, Cancel: true}}, "")
		if last := fmt.Sprint(count - 1); r.try(laneA, noGuard, last) == nil || r.Order(last).Ended() || !r.HasWork(r.now) {
			r.Fatalf("the last order is %s", r.Order(last).State)
		}
		if r.operate(ledger.Op{Lift: lift}, "released nothing"); r.Counts()[order.Failed] != count || len(r.Suspensions()) != 0 {
			r.Fatalf("the counts are %v", r.Counts())
		}
	})
}

func TestADelayedLiftLeavesALaterSuspensionOfItsName(t *testing.T) {
	runAt(t, 7, func(r *rig) { r.operate(ledger.Op{Suspend: &order.Suspension{Name: "all", ChainID: 1}}, "version 8") })
	run(t, func(r *rig) {
		lift := r.suspend(order.Suspension{Name: "all"})
		r.suspend(order.Suspension{Name: "all"})
		r.operate(ledger.Op{Suspend: &order.Suspension{Name: "all", ChainID: 2}}, "other orders")
		r.operate(ledger.Op{Lift: lift}, "")
		r.operate(ledger.Op{Lift: lift}, "")
		r.suspend(order.Suspension{Name: "all"})
		r.operate(ledger.Op{Lift: &wire.Lift{Name: "all"}}, "stays")
		if r.operate(ledger.Op{Lift: lift}, ""); len(r.Suspensions()) != 1 {
			r.Error("the later one is lifted")
		}
	})
}

func TestOpenBug1004ADelayedRequestWithNoPositionDoesNotUndoALift(t *testing.T) {
	knownbug.Expect(t, 1004, "it is suspended again")
	r := newRig(t, ledger.Format, false)
	bare := order.Suspension{Name: "halt", ChainID: 1}
	r.operate(ledger.Op{Lift: r.suspend(bare)}, "")
	if r.do(ledger.Op{Suspend: &bare}); len(r.Suspensions()) > 0 {
		r.Error("it is suspended again")
	}
}

// Bug 750.
func TestADelayedRequestDoesNotUndoALift(t *testing.T) {
	runGuarded(t, func(r *guardRig) {
		asked := order.Suspension{Name: "halt", ChainID: 1, At: new(r.LiftedIn())}
		lift := r.suspend(asked)
		r.suspend(asked)
		r.operate(ledger.Op{Lift: lift}, "")
		r.operate(ledger.Op{Suspend: &asked}, "lifted since")

		asked.At = new(r.LiftedIn())
		r.operate(ledger.Op{Lift: &wire.Lift{Name: "halt"}}, "no suspension") // Only other shards have it so far.
		if r.operate(ledger.Op{Suspend: &asked}, "lifted since"); len(r.Suspensions()) > 0 {
			r.Error("it is suspended again")
		}
		asked.At = new(r.LiftedIn())
		r.suspend(asked)
	})
}
