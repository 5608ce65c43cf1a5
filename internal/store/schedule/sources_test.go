package schedule

import (
	"strings"
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

var pulled = order.Spec{Key: "pulled", MinBlock: 1, Append: &order.Feed{Source: "prices", ID: "ETH"}}

// signFor goes on for some seconds, and returns how many orders were signed.
func (r *rig) signFor(seconds int) (count int) {
	for range seconds {
		r.pass(time.Second)
		count += len(r.sign())
	}
	return count
}

func TestOrdersThatWaitForASourceTakeNoRoomFromOthers(t *testing.T) {
	r := newRig(4)
	r.limits.MaxQueued = 10
	r.elect()
	r.verdict = func(spec *order.Spec) *wire.Verdict {
		if spec.Append == nil {
			return nil
		}
		return &wire.Verdict{Unfed: true, Failure: order.Failure{Detail: "it is down"}}
	}
	r.flood("f", 20, pulled)
	if r.signFor(2); r.queue.Unfed(r.clock.Monotonic) != "" {
		t.Error("it warns of a short wait")
	}
	r.submit(order.Spec{Key: "plain"})
	if got := r.signFor(6); got != 1 || !r.HasRoom(&order.Spec{ChainID: 1, Priority: order.Low}) || r.queue.Movable() != 0 {
		t.Errorf("%d were signed, and %d count as due", got, r.queue.Movable())
	}
	if r.HasRoom(&order.Spec{ChainID: 1, Priority: order.Low, Append: pulled.Append}) {
		t.Error("there is room for ever more of them")
	}
	if place, why := r.Place(1), r.queue.Unfed(r.clock.Monotonic); place.WaitingFor != wire.ForSource || why != "it is down" {
		t.Errorf("it waits for %s, and the warning is %q", place.WaitingFor, why)
	}
	r.verdict = nil
	if got := r.signFor(7); got != 20 || r.queue.Unfed(r.clock.Monotonic) != "" {
		t.Errorf("once it was mended %d were signed, and the warning is %q", got, r.queue.Unfed(r.clock.Monotonic))
	}
}

func TestAVerifiedRevertCountsOnlyOnceItsSourceHasGivenOtherBytes(t *testing.T) {
	r := newRig(1)
	fetched := uint64(1)
	r.verdict = func(*order.Spec) *wire.Verdict {
		return &wire.Verdict{Failure: order.Failure{Reason: order.SimulationReverted}, Support: wire.Confirmed, Block: 1, Fetched: fetched, Verified: true, BlockTime: time.Second}
	}
	ended := func() bool { return len(r.ruled) > 0 && r.ruled[len(r.ruled)-1].Failure.Reason != order.Undecided }
	id := r.submit(pulled)
	if r.signFor(30); ended() || r.Place(id).WaitingFor != wire.ForSource {
		t.Fatalf("it waits for %s, after %+v", r.Place(id).WaitingFor, r.ruled)
	}
	fetched++
	if r.signFor(2); !ended() {
		t.Fatalf("it goes on waiting for %s", r.Place(id).WaitingFor)
	}
}

func TestManyOrdersTryTheirSourceSeldomAndGoOnTogether(t *testing.T) {
	const waiting = 20_000
	r := newRig(4)
	tries := 0
	r.verdict = func(*order.Spec) *wire.Verdict {
		tries++
		return &wire.Verdict{Unfed: true}
	}
	r.flood("f", waiting, pulled)
	r.signForAbout(20 * time.Second)
	tries = 0
	if took := r.signForAbout(20 * time.Second); float64(tries) > 2500*took.Seconds() {
		t.Errorf("they were tried %d times in %s", tries, took)
	}
	r.verdict = nil
	for r.signForAbout(100 * time.Millisecond); r.lanes[0].Next == 0; {
		r.signForAbout(100 * time.Millisecond)
	}
	if asleep := r.SetAside(); asleep != 0 {
		t.Errorf("%d still wait for a source that has mended", asleep)
	}
}

// signForAbout plays the lanes even if they are never left without work, and returns for how long.
func (r *rig) signForAbout(span time.Duration) time.Duration {
	began := r.clock.Monotonic
	for r.clock.Monotonic < began+span {
		r.pass(r.limits.BatchInterval)
		r.finishSteps()
		handed := r.handed
		r.handed = nil
		for _, work := range handed {
			r.play(work)
		}
	}
	return r.clock.Monotonic - began
}

func TestALaneTakesOtherOrdersWhileSomeWaitInItForASource(t *testing.T) {
	r := newRig(1)
	handOut := func() (handed []*wire.Work) {
		r.pass(r.limits.BatchInterval)
		r.HandOut(r.queue, r.clock)
		handed, r.handed = r.handed, nil
		return handed
	}
	first := r.submit(pulled)
	r.submit(order.Spec{Key: "with it"})
	handed := handOut()
	if len(handed) != 2 || !handed[0].Aside || len(handed[0].Items) != 1 || handed[1].Aside || len(r.play(handed[1])) != 1 {
		t.Fatalf("it handed out %d batches", len(handed))
	}
	r.submit(order.Spec{Key: "later"})
	if got := r.sign(); len(got) != 1 || got[0].Spec.Key != "later" {
		t.Fatalf("%d were signed while the source was silent", len(got))
	}
	r.pass(r.limits.MaxCheckAge + time.Millisecond)
	r.Tick(r.queue, r.clock)
	if got := r.sign(); len(got) != 1 || got[0].ID != first || r.queue.out != 0 {
		t.Errorf("%d were signed once the batch was taken back, and %d are out", len(got), r.queue.out)
	}
}

// Bug 38: prices that moved, and were all too old, too new or wrongly signed, failed sound orders at once. Bug 247 ends the wait.
func TestARevertWithBytesThatNothingVerifiesWaitsUnderASteadyWarning(t *testing.T) {
	for reason, detail := range map[order.Reason]string{order.SimulationReverted: "too old", order.PreconditionFailed: "preconditions[0]: its call reverted: too old"} {
		r, fetched := newRig(4), uint64(0)
		r.submit(pulled)
		r.verdict = func(*order.Spec) *wire.Verdict {
			fetched++
			return failure(reason, detail, fetched)
		}
		for second := range 29 {
			r.signFor(1)
			if why := r.queue.Unfed(r.clock.Monotonic); second > 10 && !strings.Contains(why, "names no update call") || r.ended() {
				t.Fatalf("after %d s the warning is %q, and the rulings are %+v", second, why, r.ruled)
			}
		}
		if r.verdict = nil; r.signFor(2) != 1 {
			t.Error("it is not signed once the source has mended")
		}
		r.submit(order.Spec{Key: "second", Append: pulled.Append})
		r.verdict = func(*order.Spec) *wire.Verdict { return failure(reason, detail, 1) }
		if r.signFor(33); !r.ended() {
			t.Errorf("a revert as %s does not count after 30 s", reason)
		}
	}
}

func TestACheckThatDecidesNothingDoesNotEndTheWarningOfASource(t *testing.T) {
	r, unanswered := newRig(1), false
	r.verdict = func(*order.Spec) *wire.Verdict {
		if unanswered {
			unanswered = false
			return &wire.Verdict{Failure: order.Failure{Reason: order.Undecided, Detail: "the call could not be simulated"}}
		}
		return &wire.Verdict{Unfed: true, Failure: order.Failure{Detail: "no bytes"}}
	}
	r.submit(pulled)
	r.signFor(10)
	for second := range 30 {
		unanswered = unanswered || second%3 == 0
		if r.signFor(1); r.queue.Unfed(r.clock.Monotonic) == "" {
			t.Fatalf("nothing warns after %d s", second)
		}
	}
}

func TestTheWarningOfASourceStandsWhileItsOrdersGiveWay(t *testing.T) {
	r, fetched := newRig(4), uint64(0)
	r.profile.BlockTime = time.Second
	r.flood("blamed", 40, pulled)
	r.verdict = func(*order.Spec) *wire.Verdict {
		fetched++
		return &wire.Verdict{Failure: order.Failure{Reason: order.SimulationReverted}, Block: 1, Fetched: fetched, BlockTime: time.Second}
	}
	for step := range 600 {
		r.pass(100 * time.Millisecond)
		r.Wake(r.clock)
		for r.HandOut(r.queue, r.clock); len(r.handed) > 0; r.handed = r.handed[1:] {
			r.play(r.handed[0])
		}
		if step > 200 && r.queue.Unfed(r.clock.Monotonic) == "" {
			t.Fatalf("nothing warns after %d s", step/10)
		}
	}
}
