package schedule

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/store/ledger"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// ended reports whether a ruling has failed an order, or sent it back to rest.
func (r *rig) ended() bool {
	return slices.ContainsFunc(r.ruled, func(ruling ledger.Ruling) bool { return ruling.Failure.Reason != order.Undecided })
}

func failure(reason order.Reason, detail string, fetched uint64) *wire.Verdict {
	return &wire.Verdict{Failure: order.Failure{Reason: reason, Detail: detail}, Support: wire.Confirmed, Block: 1, Fetched: fetched, BlockTime: time.Second}
}

// verified is a revert with bytes that an update call has taken.
func verified(detail string, fetched uint64) *wire.Verdict {
	verdict := failure(order.SimulationReverted, detail, fetched)
	verdict.Verified = true
	return verdict
}

// The update call looks only at the signature.
func TestAdaptersThatFrozeOnDifferentPricesFailNoOrder(t *testing.T) {
	r := newRig(16)
	for i, ln := range r.lanes {
		ln.Holder = fmt.Sprint("executor-", i)
	}
	price := uint64(1)
	r.verdict = func(*order.Spec) *wire.Verdict {
		return verified("too old", price+uint64(r.playing.ID.Signer[0]))
	}
	id := r.submit(pulled)
	if r.signFor(8); r.ended() || r.Place(id).WaitingFor != wire.ForSource {
		t.Fatalf("it waits for %s, after %+v", r.Place(id).WaitingFor, r.ruled)
	}
	price += 100
	if r.signFor(3); !r.ended() {
		t.Fatal("it goes on waiting, though it has failed with new bytes")
	}
}

func TestAConditionThatIsFalseForAMomentFailsNoOrderBesideAStaleSource(t *testing.T) {
	for name, c := range map[string]struct {
		at      int
		fetched uint64
	}{"at first": {1, 0}, "later": {6, 0}, "with bytes of its own": {6, 7}} {
		r, checks := newRig(1), 0
		r.verdict = func(*order.Spec) *wire.Verdict {
			if checks++; checks == c.at {
				return failure(order.PreconditionFailed, "preconditions[0]: read 1", c.fetched)
			}
			return failure(order.SimulationReverted, "too old", 1)
		}
		r.submit(pulled)
		if r.signFor(20); r.ended() || checks <= c.at {
			t.Errorf("%s: %d checks gave %+v", name, checks, r.ruled)
		}
	}
}

func TestAStopFindsTheOneAddressThatMaySendIt(t *testing.T) {
	const lanes = 8
	for keeper := range lanes {
		r, sized := newRig(lanes), false
		r.estimates = func(*order.Spec) uint64 { return orderGas }
		r.verdict = func(*order.Spec) *wire.Verdict {
			if r.playing != r.lanes[keeper] {
				return &wire.Verdict{Failure: order.Failure{Reason: order.SimulationReverted}, Block: 1, BlockTime: time.Second}
			}
			if !sized {
				sized = true
				return &wire.Verdict{Gas: orderGas}
			}
			return nil
		}
		r.submit(order.Spec{Key: "stop", Trigger: &order.Condition{}})
		if signed := r.sign(); len(signed) != 1 {
			t.Errorf("with keeper %d it is not signed, after %+v", keeper, r.ruled)
		}
	}
}

func TestARevertIsCrossCheckedFromEveryAddress(t *testing.T) {
	r := newRig(4)
	r.verdict = func(spec *order.Spec) *wire.Verdict {
		if spec.Key != "own keeper" {
			return nil
		}
		return &wire.Verdict{Failure: order.Failure{Reason: order.SimulationReverted}, Block: 1, BlockTime: time.Second}
	}
	r.submit(order.Spec{Key: "own keeper", MinBlock: 1})
	for i := range 100 { // Other traders' calls of the same function pass meanwhile.
		r.submit(order.Spec{Key: fmt.Sprint(i)})
		r.pass(100 * time.Millisecond)
		r.Wake(r.clock)
		for r.HandOut(r.queue, r.clock); len(r.handed) > 0; r.handed = r.handed[1:] {
			if work := r.handed[0]; !work.CrossCheck {
				r.play(work)
			} else if only := work.Items[0].OtherSender; only != ([20]byte{}) {
				t.Fatalf("only %s is asked", only)
			} else {
				return
			}
		}
	}
	t.Fatal("no cross-check was asked for")
}

func TestAFindingThatCrossesACheckStillCounts(t *testing.T) {
	r := newRig(1)
	r.verdict = func(*order.Spec) *wire.Verdict {
		return &wire.Verdict{Failure: order.Failure{Reason: order.SimulationReverted}, Block: 1, BlockTime: time.Second}
	}
	id := r.submit(order.Spec{Key: "a", MinBlock: 1})
	r.signFor(5)
	r.pass(time.Second)
	r.Wake(r.clock)
	r.HandOut(r.queue, r.clock)
	finding := *failure(order.SimulationReverted, "own", 0)
	finding.Order = id
	r.Ready(r.queue.lanes[0], &wire.Ready{Findings: []wire.Verdict{finding}}, r.clock)
	if r.ended() {
		t.Fatal("it has ended while a lane may be signing it")
	}
	if r.play(r.handed[0]); !r.ended() {
		t.Fatal("the finding was dropped")
	}
}

func TestSeparateBlipsOfAConditionFailNoOrderBesideAStaleSource(t *testing.T) {
	r, checks := newRig(1), 0
	r.verdict = func(*order.Spec) *wire.Verdict {
		if checks++; checks%4 == 0 {
			return failure(order.PreconditionFailed, "preconditions[0]: read 1", 0)
		}
		return failure(order.SimulationReverted, "too old", 1)
	}
	r.submit(pulled)
	if r.signFor(30); r.ended() || checks < 12 {
		t.Errorf("%d checks gave %+v", checks, r.ruled)
	}
}

func TestACallThatAlwaysRevertsFailsBesideAConditionThatFlickers(t *testing.T) {
	r, checks := newRig(1), 0
	r.verdict = func(*order.Spec) *wire.Verdict {
		if checks++; checks%2 == 0 {
			return failure(order.PreconditionFailed, "preconditions[0]: read 1", 0)
		}
		return failure(order.SimulationReverted, "own", 0)
	}
	r.submit(order.Spec{Key: "a", MinBlock: 1})
	if r.signFor(5); !r.ended() {
		t.Error("it stays live")
	}
}

func TestAFiredStopWaitsForAStaleSourceUnderAWarning(t *testing.T) {
	r, price, stop := newRig(4), uint64(1), pulled
	r.verdict = func(*order.Spec) *wire.Verdict { return failure(order.SimulationReverted, "too old", price) }
	stop.Trigger = &order.Condition{}
	r.submit(stop)
	if r.signFor(10); r.ended() || r.queue.Unfed(r.clock.Monotonic) == "" {
		t.Fatalf("nothing warns, after %+v", r.ruled)
	}
	r.verdict = func(*order.Spec) *wire.Verdict { return verified("past its limit", price+1) }
	if r.signFor(3); !r.ended() {
		t.Fatal("it does not rest, though it has failed with good bytes")
	}
}

func TestAStaleSourceBlamesNoAddress(t *testing.T) {
	r := newRig(4)
	r.verdict = func(*order.Spec) *wire.Verdict {
		verdict := failure(order.SimulationReverted, "too old", 1)
		verdict.Block = 0 // The rig signs at that block.
		return verdict
	}
	r.submit(pulled)
	r.signFor(8)
	r.verdict = nil
	if signed := r.signFor(3); signed != 1 || r.queue.LackingRights(r.clock.Monotonic) != nil {
		t.Errorf("%d were signed, and the warnings are %v", signed, r.queue.LackingRights(r.clock.Monotonic))
	}
}

func TestALaneIsStarvedWhileItsOwnOrderHasStaleBytes(t *testing.T) {
	for _, trigger := range []*order.Condition{nil, {}} {
		r, spec := newRig(2), pulled
		r.verdict = func(*order.Spec) *wire.Verdict { return failure(order.SimulationReverted, "too old", 1) }
		spec.Signer, spec.Trigger = &r.lanes[1].ID.Signer, trigger
		r.submit(spec)
		if r.signFor(6); !r.queue.lanes[1].Starved(r.clock.Monotonic) || r.queue.lanes[0].Starved(r.clock.Monotonic) {
			t.Errorf("with trigger %v, nothing would move its lane", trigger)
		}
	}
}

// The order reverts from one address, which then gets its right back. The other lane has no room.
func TestAnUrgentOrderIsNotPassedInALaneWhoseRightHasReturned(t *testing.T) {
	r := newRig(2)
	denied, busy := r.queue.lanes[0], r.queue.lanes[1]
	r.Ready(busy, &wire.Ready{Health: wire.Healthy}, r.clock)
	r.verdict = func(*order.Spec) *wire.Verdict {
		return &wire.Verdict{Failure: order.Failure{Reason: order.SimulationReverted}, Block: 1, BlockTime: r.profile.BlockTime}
	}
	urgent := r.submit(order.Spec{Key: "urgent", Priority: order.Urgent})
	r.sign()
	r.verdict = nil
	r.pass(r.profile.BlockTime)
	r.tell(denied, wire.Ready{})
	r.submit(order.Spec{Key: "normal"})
	if signed := keysOf(r.sign()); len(signed) > 0 && r.orders[urgent].State != order.Sent {
		t.Errorf("the lane has signed %q, and the urgent order waits", signed)
	}
}
