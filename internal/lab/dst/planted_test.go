package dst

import (
	"slices"
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/order"
)

func TestTheCheckerKnowsTheTurnsWithinABlock(t *testing.T) {
	scenario(t, publicPool, func(w *world, c *modelChain) {
		entry, exit := w.newOrder(c, 0), w.newOrder(c, 0)
		exit.After = entry.Key
		w.submit(entry, exit)
		w.confirms(entry, exit)
		w.undo(c, entry, true)
		w.run(30 * time.Second)
		require(c.undid(w.order(entry)) && c.head.consumer(w.order(entry)) == c.head.consumer(w.order(exit)), "no block has mined both again")
		blamed := *w.order(exit)
		require(blamed.Amends == nil && blamed.Dependency != order.OutOfTurn, "the exit has not ended in its turn")
		blamed.Dependency = order.OutOfTurn
		objects("says wrongly whether it ran out of turn", func() { w.checker.auditItsTurn(&blamed) })
		receipts := c.head.consumer(&blamed).receipts
		slices.Reverse(receipts)
		w.checker.auditItsTurn(&blamed)
		slices.Reverse(receipts)
	})
}

func TestTheCheckerKnowsWhichOrdersHaveLeftTheGuard(t *testing.T) {
	scenario(t, publicPool, func(w *world, c *modelChain) {
		stop := w.newOrder(c, 0)
		stop.Trigger = priceIs(order.Lte, lowPrice)
		w.submit(stop)
		w.run(time.Second)
		onIt, revised := w.order(stop), *stop
		w.move(false)
		revised.Revision = 1
		w.submit(&revised)
		w.run(time.Second)
		offIt, plain := w.order(stop), *w.order(stop)
		plain.LeftGuard = false
		objects("the guard's meaning", func() { w.checker.auditLeftGuard(onIt, &plain) })
		objects("the guard's meaning", func() { w.checker.auditLeftGuard(&plain, offIt) })
	}, guarded)
}

func TestATrapThatRestsStopsNoOtherOrdersClock(t *testing.T) {
	scenario(t, publicPool, func(w *world, c *modelChain) {
		doomed, other := w.newOrder(c, 0), w.newOrder(c, 0)
		doomed.Call, doomed.Once, doomed.Rearm, other.Trigger = w.call(trap, 0, anyPrice), false, 1, priceIs(order.Lte, lowPrice)
		w.submit(doomed, other)
		w.awaitState(order.Sent, doomed)
		w.submitPlain(c, 1) // It shows that the relay works.
		require(w.until(2*time.Minute, func() bool { return w.isRestingTrap(w.checker.record(doomed.Key)) }), "it does not rest")
		times := ownTimes{}
		times.advance(w, time.Second)
		require(times[w.checker.record(other.Key)] == time.Second && times[w.checker.record(doomed.Key)] == 0, "the wrong clock has stopped")
	}, relays(1), func(w *world) { w.keys = 2 })
}

func TestATrappedLaneStopsNoClockOfAnOrderInAnother(t *testing.T) {
	scenario(t, publicPool, func(w *world, c *modelChain) {
		doomed, behind, beside := w.newOrder(c, 0), w.newOrder(c, 1), w.newOrder(c, 2)
		doomed.Call, doomed.Signer, behind.Signer, beside.Signer = w.call(trap, 0, anyPrice), new(keyAddress(0)), new(keyAddress(0)), new(keyAddress(1))
		c.shunned = calls
		for _, spec := range []*order.Spec{doomed, behind, beside} {
			w.submit(spec)
			w.awaitState(order.Sent, spec)
		}
		times := ownTimes{}
		times.advance(w, time.Second)
		require(times[w.checker.record(beside.Key)] == time.Second && times[w.checker.record(behind.Key)] == 0, "the wrong clock has stopped")
		c.shunned = nil
	}, relays(1), knownToBeLate, func(w *world) { w.keys = 2 })
}

// givesUp has the checker judge a no-op that a signed order would get now.
func (w *world) givesUp(spec *order.Spec, why order.Reason) func() {
	o := *w.order(spec)
	o.Failure = &order.Failure{Reason: why}
	return func() { w.checker.auditPatience(&o) }
}

const tooSoon = "gets a no-op after only"

func TestTheCheckerAllowsAnEarlyNoop(t *testing.T) {
	variant(t, "to no stop, though a reorg has unfired it and no pool holds it", func(w *world, c *modelChain) {
		stop := w.newOrder(c, 0)
		stop.Trigger, c.shunned = priceIs(order.Lte, 0), calls
		w.submit(stop)
		w.awaitAttempts(stop, 1)
		c.price = 1
		w.run(6 * time.Second)
		c.emptyPools()
		objects(tooSoon, w.givesUp(stop, order.Delayed))
		number := w.order(stop).Attempts[0].Checked.Number
		blocks := c.atHeight[number]
		c.atHeight[number] = append(slices.Clip(blocks), c.head)
		objects(tooSoon, w.givesUp(stop, order.Delayed))
		objects(tooSoon, w.givesUp(stop, order.Unincludable))
		objects(tooSoon, w.givesUp(stop, order.FeeLimit))
		c.atHeight[number], c.shunned = blocks, nil
	})
	variant(t, "to no first call before 25 s, and to no sound one behind it before the clearing", func(w *world, c *modelChain) {
		c.shunned = calls
		first, second := w.send(c), w.send(c)
		w.run(23 * time.Second)
		objects(tooSoon, w.givesUp(first, order.Unincludable))
		period := c.period
		c.period = 30 * time.Second
		objects(tooSoon, w.givesUp(first, order.Unincludable))
		c.period, c.shunned = period, everything
		w.run(10 * time.Second)
		w.givesUp(first, order.Unincludable)()
		objects(tooSoon, w.givesUp(second, order.Delayed))
		c.shunned = nil
	})
}

func TestTheCheckerLetsAnOldPriceEndATryOnlyWithNoEarlierCallOfItsTagUnmined(t *testing.T) {
	scenario(t, publicPool, func(w *world, c *modelChain) {
		c.source.mark, c.shunned = "-first", calls
		var specs []*order.Spec
		for key, position := range []byte{0, 0, 1} {
			specs = append(specs, fed(w.newOrder(c, position), "prices", "a"))
			specs[key].Signer = new(keyAddress(key))
			w.submit(specs[key])
			w.run(time.Second)
		}
		objects(tooSoon, w.givesUp(specs[0], order.Delayed))
		c.source.tooOld = c.source.mark
		w.givesUp(specs[0], order.Delayed)()
		objects(tooSoon, w.givesUp(specs[0], order.Unincludable))
		objects(tooSoon, w.givesUp(specs[1], order.Delayed))
		w.givesUp(specs[2], order.Delayed)()
		c.source.tooOld, c.shunned = "", nil
	}, threeKeys)
}

// Bug 429. The lane keeps to the rule that the checker now has.
func TestACallWithAnOldPriceWaitsForAnEarlierOneOfItsTag(t *testing.T) {
	scenario(t, publicPool, func(w *world, c *modelChain) {
		earlier, later := w.newOrder(c, 0), fed(w.newOrder(c, 0), "prices", "a")
		earlier.Signer, later.Signer, c.source.mark, c.shunned = new(keyAddress(0)), new(keyAddress(1)), "-first", calls
		for _, spec := range []*order.Spec{earlier, later} {
			w.submit(spec)
			w.run(time.Second)
		}
		c.source.tooOld, c.source.mark = c.source.mark, ""
		c.emptyPools()
		w.run(20 * time.Second)
		require(w.order(later).Newest().Kind != order.Noop, "it has not waited")
		c.shunned = nil
		w.confirms(earlier, later)
	}, threeKeys)
}

func TestTheCheckerHoldsAnExpiredRevisionToStayRefused(t *testing.T) {
	scenario(t, publicPool, func(w *world, c *modelChain) {
		stop := w.newOrder(c, 0)
		stop.Trigger = priceIs(order.Lte, lowPrice)
		w.submit(stop)
		w.run(time.Second)
		late := *stop
		late.Revision, late.ExpiresAt = 1, w.wall().Add(-time.Minute)
		w.submit(&late)
		w.run(time.Second)
		planted, saved := *w.checker.record(stop.Key), *w.order(stop)
		saved.Spec = &late
		planted.versions = append(slices.Clip(planted.versions), &saved)
		objects("had expired", func() { w.checker.auditExpiredStayRefused(&planted) })
	})
}
