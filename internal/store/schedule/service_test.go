package schedule

import (
	"testing"
	"time"

	"github.com/holiman/uint256"

	"github.com/kestrel-perps/kestrel/internal/lab/testutil/knownbug"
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

// Bug 212.
func TestUrgentOrdersGoFirstAfterAnOutage(t *testing.T) { serveAfterAnOutage(t, 2*minBatch) } // Bug 416 lets those pass.

func TestOpenBug416NoOrderPassesAnUrgentOneAfterAnOutage(t *testing.T) {
	knownbug.Expect(t, 416, `\d+ normal orders passed, and 50 urgent ones are signed`)
	serveAfterAnOutage(t, 0)
}

func serveAfterAnOutage(t *testing.T, mayPass int) {
	r := newRig(1)
	r.verdict = func(*order.Spec) *wire.Verdict { return new(wire.Verdict) }
	r.flood("urgent", 50, order.Spec{Priority: order.Urgent})
	r.flood("normal", 100, order.Spec{})
	r.scarceRounds(400)
	urgent, passed := 0, 0
	r.verdict = func(spec *order.Spec) *wire.Verdict {
		if spec.Priority == order.Urgent {
			urgent++
		} else if urgent < 50 {
			passed++
		}
		return nil
	}
	r.flood("new", 300, order.Spec{})
	if r.scarceRounds(150); urgent < 50 || passed > mayPass {
		t.Errorf("%d normal orders passed, and %d urgent ones are signed", passed, urgent)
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
