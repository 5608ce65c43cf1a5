package dst

import (
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/order"
)

// Outages of several lengths, since a new holder knows nothing of the refusals.
func TestANoopThatNodesHadRefusedIsStillRaised(t *testing.T) {
	for _, outage := range []time.Duration{500 * time.Millisecond, time.Second, 3 * time.Second} {
		t.Run(outage.String(), func(t *testing.T) {
			scenario(t, publicPool, func(w *world, c *modelChain) {
				c.refuses = everything
				spec := w.send(c)
				w.awaitAttempts(spec, 1)
				w.cancel(spec.Key)
				w.awaitAttempts(spec, 2)
				w.run(outage)
				c.refuses, c.tipFloor = nil, 10*usualTip
				w.fails(order.Cancelled, spec)
			})
		})
	}
}
