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
