package schedule

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/holiman/uint256"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// failAllBut makes every other order revert, and counts each key's checks until that one has had its own.
func (r *rig) failAllBut(key string) map[string]int {
	checks := map[string]int{}
	r.verdict = func(spec *order.Spec) *wire.Verdict {
		if checks[key] == 0 {
			checks[spec.Key]++
		}
		if spec.Key == key {
			return nil
		}
		return failure(order.SimulationReverted, "paused", 0)
	}
	return checks
}

// Bug 194.
func TestASoundStopPassesAnotherTagsBurstOfItsKindThatFails(t *testing.T) {
	r, stop := newRig(1), order.Spec{Key: "sound", Trigger: &order.Condition{}, Priority: order.Urgent}
	r.failAllBut(stop.Key)
	r.flood("broken", 2000, stop)
	r.scarceRounds(20)
	id := r.submit(stop)
	if r.scarceRounds(3); r.orders[id].State != order.Sent {
		t.Error("it is unsigned")
	}
}

func TestASoundStopInABurstOfManyTagsWaitsForOneCheckOfEachAhead(t *testing.T) {
	r, stop := newRig(1), order.Spec{Key: "sound", Trigger: &order.Condition{}, Priority: order.Urgent}
	checks := r.failAllBut(stop.Key)
	r.burst(200, stop)
	id := r.submit(stop)
	r.flood("later", 200, stop)
	if r.scarceRounds(200/minBatch + 3); r.orders[id].State != order.Sent || len(checks) != 201 {
		t.Errorf("it is %s after checks of %d orders", r.orders[id].State, len(checks))
	}
}

// Bugs 212 and 416.
func TestNoOrderPassesAnUrgentOneAfterAnOutage(t *testing.T) {
	for _, lanes := range []int{1, 3} {
		for outage := 400; outage < 410; outage++ {
			r := newRig(lanes)
			r.verdict = func(*order.Spec) *wire.Verdict { return new(wire.Verdict) }
			r.flood("urgent", 50, order.Spec{Priority: order.Urgent})
			r.flood("normal", 100, order.Spec{})
			r.scarceRounds(outage)
			r.verdict = nil
			r.flood("new", 300, order.Spec{})
			var signed []*order.Order
			for range 150 {
				r.queue.window = minBatch
				signed = append(signed, r.rounds(1)...)
			}
			if at := slices.IndexFunc(signed, func(o *order.Order) bool { return o.Spec.Priority != order.Urgent }); at != 50 {
				t.Errorf("%d lanes, %d rounds: the first normal order is signed after %d urgent ones, of 50", lanes, outage, at)
			}
		}
	}
}

func TestUrgentOrdersThatStaySilentAfterAnOutageHoldUpNoOthers(t *testing.T) {
	r, checks := newRig(1), 0
	r.verdict = func(*order.Spec) *wire.Verdict { return new(wire.Verdict) }
	r.flood("urgent", 600, order.Spec{Priority: order.Urgent})
	r.scarceRounds(600)
	id := r.submit(order.Spec{Key: "sound"})
	r.verdict = func(spec *order.Spec) *wire.Verdict {
		if checks++; spec.Key == "sound" {
			return nil
		}
		return new(wire.Verdict)
	}
	for r.orders[id].State != order.Sent && checks < 600 {
		r.scarceRounds(1)
	}
	if checks > 2*cheapBatch {
		t.Errorf("it took %d checks", checks)
	}
}

// Bug 335.
func TestAnOrderThatWaitsForFeesWakesWhenItsReserveComesBack(t *testing.T) {
	r := newRig(1)
	r.verdict = func(*order.Spec) *wire.Verdict { return &wire.Verdict{Needs: 1} }
	id := r.submit(order.Spec{Key: "stop", MaxFee: uint256.Int{100}})
	reserve := func(part *uint256.Int) {
		r.change(id, func(o *order.Order) { o.Tries = []order.Try{{Open: true, Seat: &order.Seat{Reserved: part}}} })
	}
	reserve(uint256.NewInt(90))
	r.sign()
	r.verdict = nil
	if reserve(nil); len(r.sign()) != 1 {
		t.Errorf("it waits for %s", r.Place(id).WaitingFor)
	}
}

// Bug 358.
func TestAnOrderThatMetAnOutageDoesNotStandBehindThoseThatTheirOwnLimitsKeepOut(t *testing.T) {
	r, checks := newRig(1), 0
	r.verdict = func(spec *order.Spec) *wire.Verdict {
		if spec.Key != "sound" {
			return &wire.Verdict{Needs: wire.NoKnownPrice}
		} else if checks++; checks <= failingNaps {
			return new(wire.Verdict)
		}
		return nil
	}
	crowd := r.burst(500, order.Spec{MaxFee: uint256.Int{1}})
	r.scarceRounds(400)
	id := r.submit(order.Spec{Key: "sound"})
	if r.scarceRounds(15); r.orders[id].State != order.Sent {
		t.Errorf("it is unsigned after %d checks", checks)
	}
	if shown := r.queue.View().PricedOut; shown < len(crowd)*9/10 {
		t.Errorf("only %d say that they wait for fees", shown)
	}
}

// Bug 358.
func TestFailingOrdersDoNotFillEveryBatchThatAQuotaAllows(t *testing.T) {
	r := newRig(4)
	r.verdict = func(spec *order.Spec) *wire.Verdict {
		if spec.Key != "sound" {
			return &wire.Verdict{Needs: wire.NoKnownPrice}
		}
		return nil
	}
	r.burst(500, order.Spec{MaxFee: uint256.Int{1}})
	behindAQuota := func(rounds int) {
		for range rounds {
			r.queue.orderTime = 100 * time.Millisecond
			r.scarceRounds(1)
		}
	}
	r.rounds(50)
	behindAQuota(100)
	id := r.submit(order.Spec{Key: "sound"})
	if behindAQuota(20); r.orders[id].State != order.Sent {
		t.Error("it is unsigned after 2 s")
	}
}

func TestIdleLanesTakeNoMoreFailingOrdersThanAQuotaSoonPaysFor(t *testing.T) {
	r := newRig(4)
	r.verdict = func(*order.Spec) *wire.Verdict { return &wire.Verdict{Needs: wire.NoKnownPrice} }
	r.burst(500, order.Spec{MaxFee: uint256.Int{1}})
	r.rounds(50)
	r.scarceRounds(30)
	r.queue.window, r.queue.orderTime = firstWindow, 25*time.Millisecond
	before := r.queue.ready()
	if !r.letIdle(r.queue) || r.queue.ready()-before > cheapBatch {
		t.Errorf("%d more stand ahead of any new order", r.queue.ready()-before)
	}
}

func TestUrgentOrdersThatOverflowTheirLaneShareOneMore(t *testing.T) {
	r := newRig(5)
	r.flood("f", 1000, order.Spec{})
	r.sign()
	used := map[common.Address]int{}
	for i := range laneRoom + 4 {
		r.submit(order.Spec{Key: fmt.Sprint("urgent-", i), Priority: order.Urgent})
		for _, o := range r.sign() {
			used[o.Signer]++
		}
	}
	if len(used) != 2 {
		t.Errorf("they went to the lanes %v", used)
	}
}

func TestALaneIsNotClearBehindWhatAReorgHasUndoneOfAnEarlierTerm(t *testing.T) {
	r := newRig(1)
	id := r.submit(order.Spec{Key: "slow"})
	r.sign()
	r.change(id, func(o *order.Order) { o.State, o.Inclusion = order.Included, new(order.Inclusion) })
	r.block(wire.Load{})
	r.elect()
	ln := r.queue.lanes[0]
	ln.state.Mined--
	if r.change(id, func(o *order.Order) { o.State, o.Inclusion = order.Sent, nil }); ln.clear() {
		t.Error("it is clear")
	}
}
