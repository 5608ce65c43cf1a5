package dst

import (
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/order"
)

// While the price is negative, no simulation shows that the entry would mend the exit's check.
func TestAnExitWaitsForAnEntryThatWouldNotFillYet(t *testing.T) {
	pacedScenario(t, publicPool, time.Second, func(w *world, c *modelChain) {
		from, price := c.head.Number, c.price
		entry, exit := w.newOrder(c, 0), w.newOrder(c, 0)
		entry.Call, exit.Preconditions = w.call(trade, 0, unlessNegative), []order.Condition{*condition(readPosition, 0, order.Ne, 0)}
		for key, spec := range []*order.Spec{entry, exit} {
			spec.Signer, spec.Once = new(keyAddress(key)), true
			w.submit(spec)
			w.awaitState(order.Included, spec)
		}
		c.price, c.shunned = -1, func(tx *transaction) bool { return tx.from == keyAddress(0) && calls(tx) }
		c.fork(from, false)
		w.run(15 * time.Second)
		require(w.order(exit).Newest().Kind != order.Noop, "the exit has not waited")
		c.price, c.shunned = price, nil
		w.confirms(entry, exit)
	}, threeKeys, func(w *world) { w.confirmations = 40 })
}
