package dst

import (
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// A write that commits slowly outlasts its batch, so the tag's next order is handed out as if none were ahead of it.
func TestAnExclusiveOrderDoesNotFailOnOneThatCommittedDuringItsCheck(t *testing.T) {
	scenario(t, publicPool, func(w *world, c *modelChain) {
		busy := map[string]bool{}
		for _, id := range w.lanes { // Each executor keeps one lane.
			holder := w.checker.lane(id).Holder
			if busy[holder] {
				w.configure(wire.Configure{Lane: id, Mode: order.Paused})
			}
			busy[holder] = true
		}
		w.run(blockTime)
		head := c.head
		w.await("a new block", func() bool { return c.head != head })
		w.run(blockTime / 10)
		overtaken, other := w.newOrder(c, 0), w.newOrder(c, 0)
		overtaken.Exclusive, other.Exclusive, overtaken.MinBlock = true, true, c.head.Number
		overtaken.Preconditions = []order.Condition{*priceIs(order.Eq, 1), *condition(readPosition, 0, order.Eq, 0)}
		other.Call = w.call(trade, 0, 0)
		w.submit(overtaken)
		w.run(blockTime / 5) // The first check is false of a price that is about to change.

		var sender *host
		stall := w.tuning.MaxCheckAge + 100*time.Millisecond
		w.ambush(afterCheck, func(h *host) { sender = h })
		w.submit(other)
		w.await("the check", func() bool { return sender != nil })
		for _, s := range w.followers() {
			s.stalledUntil = w.now + stall
		}
		c.price = 1
		w.run(w.tuning.MaxCheckAge - 50*time.Millisecond)
		for _, e := range w.executors { // The other lane gets its batch only once the write is mined.
			w.leader().cutFrom[e.host] = e.host != sender
		}
		w.await("the block", func() bool { return c.head.market.positions[0] != 0 })
		w.run(blockTime / 10)
		w.mendNetwork()
		w.run(blockTime)

		c.price = -1
		c.reorg(finalityBlocks, true)
		c.price = 1
		w.fails(order.Reverted, other)
		w.confirms(overtaken)
	}, threeKeys)
}
