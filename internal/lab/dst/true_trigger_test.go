package dst

import (
	"fmt"
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/order"
)

// Bug 511. A book of 300 takes every place among the calls that are read at each block.
func TestATriggerThatIsAlreadyTrueIsReadAtOnce(t *testing.T) {
	for _, book := range []int{0, 300} {
		t.Run(fmt.Sprint("beside ", book), func(t *testing.T) {
			pacedScenario(t, publicPool, 12*time.Second, func(w *world, c *modelChain) {
				for i := range book {
					resting := w.newOrder(c, 0)
					resting.Trigger, resting.ExpiresAt = condition(readPrice, 0, order.Gt, c.price+1), w.wall().Add(time.Minute)
					resting.Trigger.Probe.Data = append(resting.Trigger.Probe.Data, byte(i>>8), byte(i))
					w.submit(resting)
				}
				w.run(2 * time.Second)
				head := c.head.Number
				w.await("a block", func() bool { return c.head.Number > head })
				for value := range int64(3) {
					w.run(700 * time.Millisecond)
					stop := w.newOrder(c, byte(value))
					stop.Trigger, stop.MinBlock = condition(readPrice, byte(value), order.Gte, c.price), c.head.Number
					w.submit(stop)
					require(w.until(50*time.Millisecond, func() bool { return w.attempts(stop) > 0 }), "%s is not read at once", stop.Key)
				}
				w.run(time.Minute)
			})
		})
	}
}
