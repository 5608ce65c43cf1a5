package ledger_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/store/ledger"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

func (r *rig) liftAndCancel(lift *wire.Lift, refusal string) {
	r.Helper()
	r.operate(ledger.Op{Lift: &wire.Lift{Name: lift.Name, SetIn: lift.SetIn, Cancel: true}}, refusal)
}

// failCheck blocks a queued stop, or sends it back to rest.
func (r *rig) failCheck(key string, triggerFalse bool) {
	failure := order.Failure{Reason: order.PreconditionFailed}
	r.do(ledger.Op{Rulings: []ledger.Ruling{{Order: r.Order(key).ID, Block: r.Chain(1).Cursor.Number, Failure: failure, TriggerFalse: triggerFalse}}})
}

// submitLongSweep saves more orders than the next few entries sweep.
func (r *rig) submitLongSweep() (count int) {
	many := make([]ledger.Submission, 20_000)
	for n := range many {
		many[n].Spec = spec(fmt.Sprint(n))
	}
	r.restarts = false
	r.do(ledger.Op{Submit: many})
	return len(many)
}

func (r *rig) finishLift() {
	for len(r.Suspensions()) > 0 {
		r.pass(0)
	}
}

// Bugs 838 to 840. The raise comes before the suspension, or under it.
func TestALiftCancelsWhatHasBeenDueWhateverBecameOfIt(t *testing.T) {
	for _, version := range []uint8{8, ledger.Format} {
		runAt(t, version, func(r *rig) {
			for _, key := range []string{"blocked", "unfired", "rested before"} {
				r.submit(spec(key, stopAtFive), wire.Saved)
			}
			r.submit(spec("revised stop", stopAtFive), wire.Saved)
			r.fall()
			r.failCheck("blocked", false)
			r.failCheck("unfired", false)
			r.failCheck("rested before", true)
			r.pass(time.Second)

			lift := r.suspend(order.Suspension{Name: "all"})
			for _, key := range []string{"failed", "put off"} {
				r.submit(spec(key), wire.Saved)
				r.rehearsed(key, false)
			}
			r.submit(spec("put off", revisedOnce, func(s *order.Spec) { s.NotBefore = r.now.Add(time.Minute) }), wire.Saved)
			r.submit(spec("revised stop", revisedOnce, stopAtFive), wire.Saved)
			r.submit(spec("resting", stopAtFive), wire.Saved)
			r.do(ledger.Op{Wake: &ledger.Wake{Orders: []ledger.Woken{{Order: r.Order("unfired").ID}}, Unfired: true}})

			r.raiseTo(ledger.Format)
			r.pass(time.Second)
			next := r.suspend(order.Suspension{Name: "next"})
			r.operate(ledger.Op{Lift: lift}, "")
			r.liftAndCancel(next, "")
			for _, key := range []string{"blocked", "unfired", "revised stop", "failed", "put off"} {
				r.expect(key, order.Failed, order.Cancelled)
			}
			r.expect("rested before", order.Waiting, "")
			r.expect("resting", order.Waiting, "")
		})
	}
}

// With version 8 at first, this is bug 961.
func TestAStopThatFiredWhileNothingCoveredItIsSpared(t *testing.T) {
	for _, version := range []uint8{8, ledger.Format} {
		runAt(t, version, func(r *rig) {
			r.suspend(order.Suspension{Name: "others", Prefix: "other"})
			r.raiseTo(ledger.Format)
			r.pass(time.Second)
			r.submit(spec("stop", stopAtFive), wire.Saved)
			r.fall()
			r.failCheck("stop", true)
			r.liftAndCancel(r.suspend(order.Suspension{Name: "all"}), "")
			r.expect("stop", order.Waiting, "")
		})
	}
}

// Bug 841.
func TestALiftAfterARestoreCancelsWhatWasDue(t *testing.T) {
	run(t, func(r *rig) {
		lift := r.suspend(order.Suspension{Name: "all"})
		timed := spec("due in the lost history", func(s *order.Spec) { s.NotBefore = r.now.Add(time.Second) })
		specs := []*order.Spec{spec("due"), spec("fired", stopAtFive), timed}
		for _, s := range specs {
			r.submit(s, wire.Saved)
		}
		r.fall()
		r.submit(spec("resting", stopAtFive), wire.Saved)
		r.restore()
		r.pass(time.Minute)
		r.fenceAndResume()
		r.liftAndCancel(lift, "")
		for _, s := range specs {
			r.submit(s, wire.AlreadySaved)
			r.expect(s.Key, order.Failed, order.Cancelled)
		}
		r.expect("resting", order.Waiting, "")
	})
}

func TestALiftThatCancelsWaitsForTheEndOfARecovery(t *testing.T) {
	run(t, func(r *rig) {
		lift := r.suspend(order.Suspension{Name: "all"})
		r.submit(spec("kept"), wire.Saved)
		r.restore()
		r.liftAndCancel(lift, "recovering")
		r.submit(spec("lost"), wire.Recovering)
		r.submit(spec("kept", revisedOnce), wire.Recovering)
		r.fenceAndResume()
		r.liftAndCancel(lift, "")
		r.expect("kept", order.Failed, order.Cancelled)
		r.expect("lost", order.Failed, order.Cancelled)
	})
}

func TestALiftThatARecoveryInterruptsCancelsAllTheSame(t *testing.T) {
	r := newRig(t, ledger.Format, false)
	lift := r.suspend(order.Suspension{Name: "all"})
	count := r.submitLongSweep()
	r.submit(spec(fmt.Sprint(count), stopAtFive), wire.Saved)
	r.fall()
	r.liftAndCancel(lift, "")
	r.restore()
	r.finishLift()
	for n := range count + 1 {
		if o := r.Order(fmt.Sprint(n)); o.Failure == nil {
			t.Fatalf("%d is not cancelled", n)
		}
	}
}

// Bug 842.
func TestWhatALiftCancelsIsFixedByItsEntry(t *testing.T) {
	r := newRig(t, ledger.Format, false)
	lift := r.suspend(order.Suspension{Name: "venue", Contract: common.Address{0xc}})
	elsewhere := func(s *order.Spec) { s.Call.To = common.Address{0xd} }
	r.submitLongSweep()
	for _, s := range []*order.Spec{spec("fires later", stopAtFive), spec("leaves"), spec("joins", elsewhere)} {
		r.submit(s, wire.Saved)
	}
	r.liftAndCancel(lift, "")
	r.fall()
	r.submit(spec("joins", revisedOnce), wire.Saved)
	if r.submit(spec("leaves", revisedOnce, elsewhere), wire.TooLate); len(r.Suspensions()) == 0 {
		t.Fatal("the sweep is over")
	}
	r.finishLift()
	r.expect("leaves", order.Failed, order.Cancelled)
	r.expect("fires later", order.Queued, "")
	r.expect("joins", order.Queued, "")
}

// Bug 844.
func TestALiftThatAnotherHasOvertakenSaysSo(t *testing.T) {
	run(t, func(r *rig) {
		released := r.suspend(order.Suspension{Name: "all"})
		r.operate(ledger.Op{Lift: released}, "")
		cancelled := r.suspend(order.Suspension{Name: "all"})
		r.liftAndCancel(released, "cancelled nothing")
		r.liftAndCancel(cancelled, "")
		r.liftAndCancel(cancelled, "")
		r.operate(ledger.Op{Lift: cancelled}, "released nothing")
		for range 64 {
			r.operate(ledger.Op{Lift: r.suspend(order.Suspension{Name: "other"})}, "")
		}
		r.liftAndCancel(released, "is not known")
	})
}

// Bug 884.
func TestWhatAReportNeedsIsNotOfferedToShrink(t *testing.T) {
	run(t, func(r *rig) {
		lift := r.suspend(order.Suspension{Name: "all"})
		var ended []ledger.Archived
		for _, key := range []string{"passed", "failed"} {
			r.submit(spec(key), wire.Saved)
			r.rehearsed(key, key == "passed")
			r.cancel(key, wire.NeverExecutes)
			ended = append(ended, ledger.ArchivedAs(r.Order(key)))
		}
		if got := r.Unreported(ended); len(got) != 1 || got[0] != ended[1] {
			r.Errorf("got %v", got)
		}
		if r.operate(ledger.Op{Lift: lift}, ""); len(r.Unreported(ended)) != 2 {
			r.Error("one is kept for a suspension that has gone")
		}
	})
}

// Bug 893.
func TestALiftTakesAClientsKeyThatStartsAsARunsDoes(t *testing.T) {
	run(t, func(r *rig) {
		lift := r.suspend(order.Suspension{Name: "all"})
		r.submit(spec("{kestrel-watch:mine"), wire.Saved)
		r.liftAndCancel(lift, "")
		r.expect("{kestrel-watch:mine", order.Failed, order.Cancelled)
	})
}

// Bug 960.
func TestALiftKnowsWhatWasDueUnderASuspensionThatVersion8Replaced(t *testing.T) {
	runAt(t, 8, func(r *rig) {
		r.do(ledger.Op{Term: 1})
		r.submit(spec("fired a term before", stopAtFive), wire.Saved)
		r.fall()
		r.failCheck("fired a term before", true)
		r.pass(time.Second)
		r.do(ledger.Op{Term: 2})
		first := r.suspend(order.Suspension{Name: "first"})
		r.submit(spec("stop", stopAtFive), wire.Saved)
		r.submit(spec("fired a term before", revisedOnce, stopAtFive, func(s *order.Spec) { s.MinBlock = 1 << 40 }), wire.Saved)
		r.fall()
		r.submit(spec("stop", revisedOnce, stopAtFive), wire.Saved)
		r.pass(time.Second)
		second := r.suspend(order.Suspension{Name: "second"})
		r.operate(ledger.Op{Lift: first}, "")
		r.raiseTo(ledger.Format)
		r.liftAndCancel(second, "")
		r.expect("stop", order.Failed, order.Cancelled)
		r.expect("fired a term before", order.Waiting, "")
	})
}
