package ledger_test

import (
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/store/ledger"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// loseNoop keeps a stop that is signed, and loses its no-op. meanwhile comes after the fence has started, and before that no-op is seen.
func (r *rig) loseNoop(stop *order.Spec, meanwhile func()) {
	r.submit(stop, wire.Saved)
	r.sign(laneB, stop.Key, order.Original)
	r.restore()
	r.step(wire.Recover{Fence: true})
	meanwhile()
	r.mine(outsideTx(laneB, 0, order.Call{To: laneB.Signer}))
	r.finalize()
}

func TestAKeyWhoseSuccessorMayHaveRunIsNotCalledCancelled(t *testing.T) {
	for _, rearm := range []uint8{0, 1} {
		runAt(t, 5, func(r *rig) {
			stop := spec("stop", rearms(rearm))
			r.loseNoop(stop, func() {})
			hash := r.ranOutside(stop)
			r.cancel("stop", wire.MayExecute)
			r.submit(stop, wire.AlreadySaved)
			r.fence()
			r.adopt("stop", hash, "")
			r.endRecovery("")
			if r.adopt("stop", hash, ""); r.Counts()[order.Confirmed] != 1 {
				r.Fatal("it is not adopted")
			}
		})
	}
}

func TestAStopThatWasRearmedInTheLostHistoryComesBack(t *testing.T) {
	for _, cancelled := range []bool{false, true} {
		runAt(t, 5, func(r *rig) {
			stop := spec("stop", rearms(1))
			r.loseNoop(stop, func() {
				if cancelled {
					r.cancel("stop", wire.MayExecute)
				}
				r.submit(stop, wire.AlreadySaved)
			})
			r.fence()
			r.endRecovery("")
			if r.expectSuccessor("stop", "stop/1"); cancelled {
				r.expect("stop/1", order.Failed, order.Cancelled)
			} else {
				r.expect("stop/1", order.Queued, "")
			}
		})
	}
}

func TestAnAdoptedKeyEndsOnceThoughItsOrderComesLater(t *testing.T) {
	run(t, func(r *rig) {
		r.restore()
		hash := r.ranOutside(spec("lost"))
		r.finalize()
		r.adopt("lost", hash, "")
		last := r.LastEvent()
		if r.submit(spec("lost"), wire.AlreadySaved); r.LastEvent() != last || r.Order("lost").Spec.Call.To == (common.Address{}) {
			r.Fatalf("%d more events, for %+v", r.LastEvent()-last, r.Order("lost").Spec)
		}
	})
}

func TestAReplayedOrderThatHasExpiredEndsItsDependents(t *testing.T) {
	run(t, func(r *rig) {
		entry := spec("{t}entry", func(s *order.Spec) { s.ExpiresAt = r.now.Add(7 * time.Second) })
		r.restore()
		r.submit(entry, wire.Recovering)
		r.pass(time.Hour)
		r.fence()
		r.endRecovery("")
		r.submit(entry, wire.AlreadySaved)
		r.submit(spec("{t}stop", after(entry.Key)), wire.Saved)
		r.expect(entry.Key, order.Failed, order.Expired)
		r.expect("{t}stop", order.Failed, order.DependencyFailed)
		r.pass(24 * time.Hour)
		r.submit(spec("new", func(s *order.Spec) { s.ExpiresAt = r.now.Add(-time.Second) }), wire.AlreadyExpired)
	})
}

func TestAReplayedRevisionThatHasExpiredEndsItsOrder(t *testing.T) {
	run(t, func(r *rig) {
		entry := spec("{t}entry", revisedOnce, func(s *order.Spec) { s.ExpiresAt = r.now.Add(7 * time.Second) })
		r.submit(spec(entry.Key), wire.Saved)
		r.restore()
		r.submit(entry, wire.Recovering)
		r.pass(time.Minute)
		r.fence()
		r.endRecovery("")
		r.submit(entry, wire.AlreadySaved)
		r.expect(entry.Key, order.Failed, order.Expired)
	})
}

func TestAStopThatEndedBeforeTheRollbackWasNoticedComesBack(t *testing.T) {
	r := newRig(t, 5, false)
	stop, servedSince := spec("stop", rearms(1)), r.now
	r.submit(stop, wire.Saved)
	r.sign(laneB, stop.Key, order.Original)
	r.mine(outsideTx(laneB, 0, order.Call{To: laneB.Signer}))
	r.finalize()
	r.do(ledger.BeginRecovery("noticed", r.now, servedSince))
	r.submit(stop, wire.AlreadySaved)
	r.fence()
	r.endRecovery("")
	if o := r.Order(stop.Key); o.Successor == "" {
		t.Errorf("it is %s as %s, with no successor", o.State, o.Failure.Reason)
	}
}

func TestAStopComesBackIfTheUpgradeIsRepeatedBeforeItsLostNoopIsSeen(t *testing.T) {
	runAt(t, 4, func(r *rig) {
		r.loseNoop(spec("stop", rearms(1)), func() { r.do(ledger.Op{Raise: 5}) })
		r.expectSuccessor("stop", "stop/1")
	})
}

func TestALateSuccessorIsOnlyForAStopThatIsStillWanted(t *testing.T) {
	for _, when := range []string{"never", "before the recovery", "before the replay", "after the replay"} {
		runAt(t, 5, func(r *rig) {
			stop, servedSince := spec("stop", rearms(1)), r.now
			cancelIf := func(now string, want wire.Status) {
				if when == now {
					r.cancel(stop.Key, want)
				}
			}
			r.submit(stop, wire.Saved)
			r.sign(laneB, stop.Key, order.Original)
			r.mine(outsideTx(laneB, 0, order.Call{To: laneB.Signer}))
			r.finalize()
			cancelIf("before the recovery", wire.NeverExecutes)
			r.do(ledger.BeginRecovery("noticed", r.now, servedSince))
			cancelIf("before the replay", wire.MayExecute)
			r.submit(stop, wire.AlreadySaved)
			cancelIf("after the replay", wire.MayExecute)
			r.fence()
			r.endRecovery("")
			if next := r.Order(order.SuccessorKey(stop.Key)); (next != nil && next.State == order.Queued) != (when == "never") {
				r.Errorf("cancelled %s, its successor is %+v", when, next)
			}
		})
	}
}
