package ledger_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/store/ledger"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

func rearms(times uint8) func(*order.Spec) { return func(s *order.Spec) { s.Rearm = times } }

// giveUp signs a queued order and then its no-op, and returns both receipts.
func (r *rig) giveUp(key string, why order.Reason) (call, noop wire.Receipt) {
	r.Helper()
	call = r.sign(laneB, key, order.Original)
	write := r.write(laneB, key, order.Noop)
	write.Txs[0].Tx.Why = &order.Failure{Reason: why, Detail: "given up"}
	r.journal(write, nil)
	return call, wire.Receipt{Signer: laneB.Signer, Hash: write.Txs[0].Hash}
}

func (r *rig) endByNoop(key string, why order.Reason) {
	r.Helper()
	_, noop := r.giveUp(key, why)
	r.mine(noop)
	r.finalize()
	r.expect(key, order.Failed, why)
}

func (r *rig) expectSuccessor(key, want string) {
	r.Helper()
	if got := r.Order(key).Successor; got != want || (r.Order(order.SuccessorKey(key)) != nil) != (want != "") {
		r.Fatalf("the successor of %s is %q, want %q", key, got, want)
	}
}

func TestOnlyANoopForAPassingCauseMakesASuccessor(t *testing.T) {
	for why, want := range map[order.Reason]string{
		order.PreconditionFailed: "a/1", order.SimulationReverted: "a/1", order.FeeLimit: "a/1", order.Unincludable: "a/1",
		order.Expired: "", order.Policy: "",
	} {
		runAt(t, 5, func(r *rig) {
			r.submit(spec("a", rearms(1)), wire.Saved)
			r.endByNoop("a", why)
			r.expectSuccessor("a", want)
		})
	}
}

func TestAStopComesBackAsOftenAsItMay(t *testing.T) {
	runAt(t, 5, func(r *rig) {
		stop := spec("stop", stopAtFive, rearms(2))
		r.submit(stop, wire.Saved)
		r.fall()
		_, noop := r.giveUp("stop", order.FeeLimit)
		r.mine(noop)
		r.expectSuccessor("stop", "")
		before := r.LastEvent()
		r.finalize()
		if events, known := r.RecentEvents(before, 3); known && (len(events) != 2 || events[0].Successor != "stop/1" || events[1].Key != "stop/1") {
			r.Fatalf("the events are %+v", events)
		}
		for _, key := range []string{"stop/1", "stop/2"} {
			r.expect(key, order.Waiting, "")
			r.submit(stop, wire.AlreadySaved)
			r.submit(spec("stop", revisedOnce), wire.TooLate)
			r.submit(spec(key, revisedOnce), wire.Forbidden)
			r.fall()
			r.endByNoop(key, order.Unincludable)
		}
		r.expectSuccessor("stop/1", "stop/2")
		r.expectSuccessor("stop/2", "")
	})
}

func TestAnOrderWhoseCallWasMinedHasNoSuccessor(t *testing.T) {
	for _, reverted := range []bool{false, true} {
		runAt(t, 5, func(r *rig) {
			r.submit(spec("a", rearms(1)), wire.Saved)
			call, _ := r.giveUp("a", order.FeeLimit)
			call.Reverted = reverted
			r.mine(call)
			r.finalize()
			r.expectSuccessor("a", "")
		})
	}
}

func TestWhatEndsAnOrderDuringItsNoopEndsItForGood(t *testing.T) {
	const key = "{t}stop"
	for because, meanwhile := range map[string]func(*rig){
		"cancelled": func(r *rig) { r.cancel(key, wire.MayExecute) },
		"expired":   func(r *rig) { r.pass(2 * time.Hour) },
		"oco": func(r *rig) { // Only an adoption can win while another member has the turn.
			hash := r.ranOutside(spec("{t}take"))
			r.submit(spec("{t}take", func(s *order.Spec) { s.OCO = "exit" }), wire.Saved)
			r.finalize()
			r.adopt("{t}take", hash, "")
		},
	} {
		for _, mined := range []bool{false, true} {
			if mined && because == "oco" { // Its finality would be the no-op's too.
				continue
			}
			runAt(t, 5, func(r *rig) {
				r.submit(spec(key, rearms(1), func(s *order.Spec) { s.OCO = "exit" }), wire.Saved)
				_, noop := r.giveUp(key, order.PreconditionFailed)
				if mined {
					r.mine(noop)
				}
				if meanwhile(r); !mined {
					r.mine(noop)
				}
				r.finalize()
				r.expect(key, order.Failed, order.PreconditionFailed)
				r.expectSuccessor(key, "")
				r.says(r.Order(key).Failure.Detail, "no successor")
			})
		}
	}
}

func TestCancellingAnyKeyOfALineCancelsItsNewest(t *testing.T) {
	for _, key := range []string{"a", "a/1", "a/7"} {
		runAt(t, 5, func(r *rig) {
			r.submit(spec("a", rearms(9)), wire.Saved)
			deadline := r.Order("a").Deadline
			r.pass(time.Minute)
			r.endByNoop("a", order.FeeLimit)
			r.endByNoop("a/1", order.FeeLimit)
			result := r.do(ledger.Op{Cancel: []string{key}}).Results[0]
			if o := result.Order.Order(); result.Status != wire.NeverExecutes || o.Spec.Key != "a/2" || o.Deadline != deadline {
				r.Fatalf("cancelling %s gave %d, %+v", key, result.Status, o)
			}
			r.expect("a/2", order.Failed, order.Cancelled)
		})
	}
}

func TestAReorgOfTheFinalNoopStopsTheSuccessor(t *testing.T) {
	runAt(t, 5, func(r *rig) {
		r.submit(spec("a", rearms(1)), wire.Saved)
		r.endByNoop("a", order.FeeLimit)
		fork := r.block(firstBlock + 1)
		r.show(fork)
		r.resume(wholeChain)
		r.journal(r.write(laneA, "a/1", order.Original), ledger.ErrMode)
		r.show(fork)
		r.expect("a/1", order.Failed, order.Superseded)
	})
}

func TestARecoveryTreatsALineAsOneOrder(t *testing.T) {
	for _, rearmedFirst := range []bool{false, true} {
		for _, ran := range []bool{false, true} {
			runAt(t, 5, func(r *rig) {
				stop := spec("stop", stopAtFive, rearms(1))
				r.submit(stop, wire.Saved)
				r.fall()
				_, noop := r.giveUp("stop", order.FeeLimit)
				if !rearmedFirst {
					r.restore()
				}
				r.mine(noop)
				if r.finalize(); rearmedFirst {
					r.restore()
				}
				if r.Order("stop/1").Hold != order.InDoubt {
					r.Fatalf("the successor is %+v", r.Order("stop/1"))
				}
				if r.submit(stop, wire.AlreadySaved); ran {
					hash := r.ranOutside(stop)
					r.finalize()
					r.holds(hash, "stop/1")
					r.adopt("stop", hash, "")
				}
				r.fence()
				r.endRecovery("")
				if o := r.Order("stop/1"); o.Hold != 0 || (o.State == order.Confirmed) != ran {
					r.Fatalf("the successor is %+v", o)
				}
			})
		}
	}
}

func TestAReplayVouchesForASuccessorThatIsMadeAfterIt(t *testing.T) {
	runAt(t, 5, func(r *rig) {
		stop := spec("stop", stopAtFive, rearms(1))
		r.submit(stop, wire.Saved)
		r.fall()
		_, noop := r.giveUp("stop", order.FeeLimit)
		r.restore()
		r.submit(stop, wire.AlreadySaved)
		r.mine(noop)
		r.finalize()
		r.fence()
		r.endRecovery("")
		if o := r.Order("stop/1"); o.Hold != 0 {
			r.Fatalf("the successor is still held: %+v", o)
		}
	})
}

func TestAStoppedLineDoesNotEndWhileItsLostSuccessorMayHaveRun(t *testing.T) {
	for _, ran := range []bool{false, true} {
		runAt(t, 5, func(r *rig) {
			stop := spec("stop", stopAtFive, rearms(1))
			r.submit(stop, wire.Saved)
			r.fall()
			_, noop := r.giveUp("stop", order.FeeLimit)
			r.restore()
			r.cancel("stop", wire.MayExecute)
			r.submit(stop, wire.AlreadySaved)
			r.mine(noop)
			r.finalize()
			r.cancel("stop", wire.MayExecute)
			if ran {
				hash := r.ranOutside(stop)
				r.finalize()
				r.holds(hash, "stop/1")
				r.adopt("stop", hash, "")
			}
			r.fence()
			if r.endRecovery(""); ran {
				r.expect("stop/1", order.Confirmed, "")
			} else {
				r.expect("stop/1", order.Failed, order.Cancelled)
			}
		})
	}
}

func TestASuccessorStaysInItsShard(t *testing.T) {
	for i := range 100 {
		for _, key := range []string{fmt.Sprint("plain-", i), fmt.Sprintf("{%d}tagged", i), strings.Repeat("{", i+1)} {
			if next := order.SuccessorKey(order.SuccessorKey(key)); next != key+"/2" || order.Bucket(next) != order.Bucket(key) {
				t.Fatalf("%s is followed by %s", key, next)
			}
		}
	}
}

func TestAPolicyEndsNoUnsignedOrderFromVersion4(t *testing.T) {
	for version, want := range map[uint8]order.State{3: order.Failed, 4: order.Queued} {
		runAt(t, version, func(r *rig) {
			r.submit(spec("a"), wire.Saved)
			r.do(ledger.Op{Rulings: []ledger.Ruling{{Order: r.Order("a").ID, Failure: order.Failure{Reason: order.Policy}}}})
			if got := r.Order("a").State; got != want {
				r.Errorf("at version %d the order is %s", version, got)
			}
		})
	}
}

func TestAReplayIsRepeatedUntilItsSuccessorIsHeld(t *testing.T) {
	runAt(t, 5, func(r *rig) {
		crowd := make([]ledger.Submission, 20_000)
		for i := range crowd {
			crowd[i].Spec = spec(fmt.Sprint(i))
		}
		r.do(ledger.Op{Submit: crowd})
		r.submit(spec("a", rearms(1)), wire.Saved)
		r.endByNoop("a", order.FeeLimit)
		r.restore()
		r.submit(spec("a", rearms(1)), wire.Overloaded)
		for r.HasWork(r.now) {
			r.pass(0)
		}
		if r.submit(spec("a", rearms(1)), wire.AlreadySaved); r.Order("a/1").Hold != order.Wanted {
			r.Fatalf("the successor is %+v", r.Order("a/1"))
		}
	})
}
