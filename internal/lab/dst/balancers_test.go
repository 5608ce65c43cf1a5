package dst

import (
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/lab/testutil/knownbug"
)

// The checker fails at a halt that has no cause.
func TestOpenBug82BalancersWithANodeOnALostForkHaltNothing(t *testing.T) {
	knownbug.Expect(t, 82)
	scenario(t, publicPool, func(w *world, c *modelChain) {
		c.addNode()
		w.confirms(w.send(c))
		lost := c.head
		w.every(blockTime, func() {
			lost = c.seal(c.open(lost))
			for _, n := range c.nodes {
				if n.astray = lost; w.healed {
					n.astray = nil
				}
			}
		})
		w.confirms(w.flow(c, 4, time.Minute)...)
	})
}
