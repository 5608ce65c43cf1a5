package schedule

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// round hands out what it can, and returns that after the time that a check takes.
func (r *rig) round() (handed []*wire.Work) {
	for range 10 {
		r.finishSteps()
		r.pass(10 * time.Millisecond)
	}
	handed, r.handed = r.handed, nil
	return handed
}

// rounds plays lanes whose checks take 100 ms, and returns what they signed.
func (r *rig) rounds(count int) (signed []*order.Order) {
	for range count {
		for _, work := range r.round() {
			signed = append(signed, r.play(work)...)
		}
	}
	return signed
}

func TestOrdersThatCannotBeCheckedDoNotStarveLaterOnes(t *testing.T) {
	r := newRig(4)
	r.verdict = func(spec *order.Spec) *wire.Verdict {
		if spec.Key == "sound" {
			return nil
		}
		return &wire.Verdict{Failure: order.Failure{Detail: "it has no code"}}
	}
	const unreadable = 3000
	for i := range unreadable {
		r.submit(order.Spec{Key: fmt.Sprint(i)})
	}
	r.rounds(300)
	r.submit(order.Spec{Key: "sound"})
	if signed := r.rounds(10); len(signed) != 1 {
		t.Fatal("a sound order is unsigned after a second")
	}
	r.verdict = nil
	r.rounds(20)
	r.requireOnlyRoomHolds(t)
}

// requireOnlyRoomHolds requires that every order is signed, or else that the lanes have taken all that they may.
func (r *rig) requireOnlyRoomHolds(t *testing.T) {
	t.Helper()
	c := r.queue
	if napping := c.sleeping[wire.ForCheck] - c.failing.waiting.Len(); napping > 0 {
		t.Fatalf("%d still sleep after their cause has ended", napping)
	}
	if c.Queued() > 0 && (c.ready() == 0 || len(r.round()) > 0) {
		t.Fatalf("%d are unsigned after their cause has ended, though there is room", c.Queued())
	}
}

func noValue() *wire.Verdict {
	return &wire.Verdict{Failure: order.Failure{Detail: "preconditions[0] could not be read"}}
}

// A rate limit leaves room for four orders in each check of 100 ms.
func TestOrdersWhoseConditionsHaveNoValueDoNotStarveLaterOnesBehindARateLimit(t *testing.T) {
	r := newRig(1)
	r.verdict = func(spec *order.Spec) *wire.Verdict {
		if spec.Preconditions == nil {
			return nil
		}
		return noValue()
	}
	limited := func(rounds int) (signed int) {
		for range rounds {
			r.queue.window = minBatch
			signed += len(r.rounds(1))
		}
		return signed
	}
	for i := range 200 {
		r.submit(order.Spec{Key: fmt.Sprint("odd", i), Preconditions: make([]order.Condition, 1)})
	}
	limited(150)
	for second := range 30 {
		if r.submit(order.Spec{Key: fmt.Sprint(second)}); limited(10) != 1 {
			t.Fatalf("sound order %d is unsigned after a second", second)
		}
	}
	r.verdict = nil
	r.rounds(30)
	r.requireOnlyRoomHolds(t)
}

func TestAnOrderWhoseConditionHasNoValueForAMomentIsSoonTriedAgain(t *testing.T) {
	r := newRig(4)
	r.verdict = func(*order.Spec) *wire.Verdict { return noValue() }
	r.flood("odd", 200, order.Spec{})
	r.rounds(300)
	checks := 0
	r.verdict = func(spec *order.Spec) *wire.Verdict {
		if spec.Key == "sound" {
			if checks++; checks > 1 {
				return nil
			}
		}
		return noValue()
	}
	if r.submit(order.Spec{Key: "sound"}); len(r.rounds(10)) != 1 {
		t.Fatal("it is unsigned after a second")
	}
}

func TestAnOrderThatKeepsChangingDoesNotSpoilEveryWrite(t *testing.T) {
	for name, change := range map[string]func(*rig, order.ID) order.ID{
		"revised": func(r *rig, id order.ID) order.ID {
			r.change(id, func(o *order.Order) { o.Spec = new(*o.Spec) })
			return id
		},
		"cancelled": func(r *rig, id order.ID) order.ID {
			r.change(id, func(o *order.Order) { o.State = order.Failed })
			return r.submit(order.Spec{Key: fmt.Sprint(id), Priority: order.Urgent})
		},
	} {
		r := newRig(1)
		fickle, other := r.submit(order.Spec{Key: "fickle", Priority: order.Urgent}), r.submit(order.Spec{Key: "other"})
		for range 2 {
			work, stale := r.round()[0], fickle
			fickle = change(r, fickle)
			work.Items = work.Items[:slices.IndexFunc(work.Items, func(item wire.Item) bool { return item.Order == stale })]
			r.play(work)
		}
		if r.orders[other].State != order.Sent {
			t.Errorf("%s: the other order has lost two writes", name)
		}
	}
}

func TestOrdersOfDifferentSourcesWaitApart(t *testing.T) {
	r := newRig(1)
	for i, source := range []string{"slow", "prompt", "slow"} {
		r.submit(order.Spec{Key: fmt.Sprint(i), Append: &order.Feed{Source: source, ID: fmt.Sprint(i)}})
	}
	if handed := r.round(); len(handed) != 2 || len(handed[0].Items) != 2 || handed[1].Items[0].Spec.Append.Source != "prompt" {
		t.Fatalf("they went as %d batches", len(handed))
	}
}

// backlogged returns a rig whose last lane is kept for urgent orders.
func backlogged() (*rig, *Lane) {
	r := newRig(6)
	r.flood("flood", 1000, order.Spec{})
	r.sign()
	return r, r.queue.reserved
}

func TestAnUrgentOrderLeavesALaneThatCannotPayForIt(t *testing.T) {
	r, poor := backlogged()
	r.verdict = func(*order.Spec) *wire.Verdict {
		if r.playing != poor.state {
			return nil
		}
		return &wire.Verdict{Failure: order.Failure{Detail: wire.Unaffordable}}
	}
	id := r.submit(order.Spec{Key: "urgent", Priority: order.Urgent})
	if r.rounds(10); r.orders[id].State != order.Sent {
		t.Fatal("it is unsigned after a second")
	}
}

func TestAnUrgentOrderAvoidsALaneThatCannotSign(t *testing.T) {
	r, slow := backlogged()
	r.Ready(slow, &wire.Ready{Health: wire.SlowChecks, Room: laneRoom}, r.clock)
	id := r.submit(order.Spec{Key: "urgent", Priority: order.Urgent})
	for _, work := range r.round() {
		if work.Lane != slow.state.ID {
			r.play(work)
		}
	}
	if r.orders[id].State != order.Sent {
		t.Fatal("no other lane has signed it")
	}
}

func TestNoOrderIsSignedThatExpiresBehindWhatIsSignedAlready(t *testing.T) {
	r := newRig(8)
	// The next block takes 200 of them, and they expire before the one after.
	r.flood("slices", 1000, order.Spec{ExpiresAt: r.clock.Wall.Add(r.profile.BlockTime * 3 / 2)})
	if signed := len(r.sign()); signed == 0 || signed > blockGas/orderGas {
		t.Fatalf("%d are signed", signed)
	}
}

func TestABurstThatJustOutlivesTheNextBlockIsSignedLikeOneThatDoesNotExpire(t *testing.T) {
	lasting, brief := newRig(8), newRig(8)
	lasting.flood("burst", 600, order.Spec{})
	brief.flood("burst", 600, order.Spec{ExpiresAt: brief.clock.Wall.Add(brief.profile.BlockTime + 2*time.Second)})
	if signed, room := len(brief.sign()), min(len(lasting.sign()), blockGas/orderGas); signed < room*9/10 {
		t.Fatalf("%d are signed, and the next block has room for %d", signed, room)
	}
}

func TestOrdersThatWaitForASourceAreTriedInFewBatches(t *testing.T) {
	r := newRig(4)
	r.verdict = func(*order.Spec) *wire.Verdict { return &wire.Verdict{Unfed: true} }
	batches := 0
	for step := range 2000 {
		if step < 300 {
			r.flood(fmt.Sprint(step), 2, pulled)
		}
		r.pass(10 * time.Millisecond)
		r.Wake(r.clock)
		for r.HandOut(r.queue, r.clock); len(r.handed) > 0; r.handed = r.handed[1:] {
			if r.play(r.handed[0]); step >= 1000 {
				batches++
			}
		}
	}
	// Each costs its lane a round trip, and four lanes have time for 400 of 100 ms.
	if batches == 0 || batches > 100 {
		t.Errorf("they took %d batches in 10 s", batches)
	}
}

func TestAnExclusiveOrderKeepsItsTurnThroughLateBatchesButHoldsNoUrgentOne(t *testing.T) {
	r := newRig(2)
	r.flood("tag", 2, order.Spec{Exclusive: true})
	for range 900 { // No lane answers for 90 s.
		for _, work := range r.round() {
			if key := work.Items[0].Spec.Key; key != "{tag}0" && !work.CrossCheck {
				t.Fatalf("%s has passed it", key)
			}
		}
		r.Tick(r.queue, r.clock)
		for _, ln := range r.queue.lanes {
			r.tell(ln, wire.Ready{})
		}
	}
	r.submit(order.Spec{Key: "{tag}liquidation", Exclusive: true, Priority: order.Urgent})
	for range 600 {
		r.Tick(r.queue, r.clock)
		for _, ln := range r.queue.lanes {
			r.tell(ln, wire.Ready{})
		}
		if handed := r.round(); len(handed) > 0 && handed[0].Items[0].Spec.Key == "{tag}liquidation" {
			return
		}
	}
	t.Fatal("it holds its tag for ever")
}

func TestALaneGetsNoMoreBatchesOfOneSourceThanItCanCheckInTime(t *testing.T) {
	r := newRig(1)
	var handed []*wire.Work
	for i := range 4 {
		r.flood(fmt.Sprint(i), 1, pulled)
		handed = append(handed, r.round()...)
		r.tell(r.queue.lanes[0], wire.Ready{})
	}
	r.submit(order.Spec{Key: "plain"})
	if handed = append(handed, r.round()...); len(handed) != 3 || handed[2].Aside {
		t.Fatalf("it has %d batches", len(handed))
	}
	r.play(handed[2])
	if r.play(handed[0]); len(r.round()[0].Items) != 2 {
		t.Fatal("those that waited do not go together")
	}
}

func TestALaneGetsNoMoreBatchesOfManySourcesThanItCanCheckInTime(t *testing.T) {
	for _, named := range []bool{false, true} {
		r, asides := newRig(1), 0
		for round := range 4 {
			for i := range 6 {
				spec := order.Spec{Append: &order.Feed{Source: fmt.Sprint(round, i)}}
				if named {
					spec.Signer = &r.lanes[0].ID.Signer
				}
				r.flood(spec.Append.Source, 1, spec)
			}
			asides += len(r.round())
			r.tell(r.queue.lanes[0], wire.Ready{})
		}
		r.submit(order.Spec{Key: "plain"})
		if handed := r.round(); asides > maxAsides || len(handed) != 1 || handed[0].Aside {
			t.Errorf("named %t: it has %d batches that fetch, and then gets %d", named, asides, len(handed))
		}
	}
}

func TestOrdersThatWaitForManySourcesShareOneBatchAndOnePace(t *testing.T) {
	const sources, each = 8, 250
	r, tries := newRig(1), 0
	r.verdict = func(*order.Spec) *wire.Verdict {
		tries++
		return &wire.Verdict{Unfed: true}
	}
	for i := range sources {
		r.flood(fmt.Sprint(i), each, order.Spec{Append: &order.Feed{Source: fmt.Sprint(i)}})
	}
	r.signForAbout(10 * time.Second)
	tries = 0
	if took := r.signForAbout(10 * time.Second); float64(tries) > 700*took.Seconds() {
		t.Errorf("they were tried %d times in %s", tries, took)
	}
	r.pass(10 * time.Second)
	retries := len(r.round())
	r.tell(r.queue.lanes[0], wire.Ready{})
	if retries += len(r.round()); retries != 1 {
		t.Errorf("they take %d of the lane's batches", retries)
	}
}

// holdAsides plays a lane for 300 ms. It returns the batches that fetch, which keep their room meanwhile.
func (r *rig) holdAsides(ln *Lane) (out []*wire.Work) {
	for room, rounds := laneRoom-ln.state.Unmined(), 0; rounds < 3; rounds++ {
		for _, work := range r.round() {
			if room -= len(work.Items); work.Aside {
				out = append(out, work)
			} else {
				r.play(work)
			}
		}
		r.Ready(ln, &wire.Ready{Health: wire.Healthy, Room: room}, r.clock)
	}
	return out
}

// The lane has room for 64 orders, and is through with a batch of retries after each 300 ms.
func TestRetriesThatALaneCannotKeepUpWithHoldNoOtherOrder(t *testing.T) {
	const waiting = 600
	for _, named := range []bool{false, true} {
		r, plain, tried := newRig(1), order.Spec{Key: "plain"}, map[order.ID]bool{}
		ln, stale := r.queue.lanes[0], pulled
		if r.profile.BlockTime = time.Hour; named {
			plain.Signer, stale.Signer = &ln.state.ID.Signer, &ln.state.ID.Signer
		}
		r.verdict = func(spec *order.Spec) *wire.Verdict {
			if spec.Append == nil {
				return nil
			}
			return &wire.Verdict{Unfed: true}
		}
		r.flood("stale", waiting, stale)
		r.signFor(4)
		for step := range 40 {
			id := r.submit(plain)
			out := r.holdAsides(ln)
			if r.orders[id].State != order.Sent {
				t.Fatalf("named %t: plain order %d waits", named, step)
			}
			ln.state.Mined = ln.state.Next
			for _, work := range out {
				for _, item := range work.Items {
					tried[item.Order] = true
				}
				r.play(work)
			}
		}
		if len(tried) != waiting {
			t.Errorf("named %t: only %d have had a try", named, len(tried))
		}
	}
}

func TestASlowStaleSourceDoesNotShrinkEveryonesBatches(t *testing.T) {
	r := newRig(1)
	r.verdict = func(*order.Spec) *wire.Verdict { return failure(order.SimulationReverted, "too old", 1) }
	r.flood("stale", 100, pulled)
	for range 20 {
		handed := r.round()
		r.pass(r.limits.MaxCheckAge * 7 / 10)
		for _, work := range handed {
			r.play(work)
		}
	}
	if r.queue.window < firstWindow {
		t.Errorf("the window is %d", r.queue.window)
	}
}

func TestUrgentRetriesKeepNoLaneToThemselves(t *testing.T) {
	r, stale := newRig(1), pulled
	ln := r.queue.lanes[0]
	stale.Priority, stale.Signer = order.Urgent, &ln.state.ID.Signer
	r.verdict = func(spec *order.Spec) *wire.Verdict {
		if spec.Append == nil {
			return nil
		}
		return &wire.Verdict{Unfed: true}
	}
	r.flood("stale", 600, stale)
	r.signFor(4)
	r.pass(2 * time.Second)
	r.flood("plain", 2*laneRoom, order.Spec{}) // They make a backlog.
	for range 3 {
		for _, work := range r.holdAsides(ln) {
			r.play(work)
		}
	}
	if ln.state.Next == 0 {
		t.Error("no plain order is signed")
	}
}
