package dst

import (
	"fmt"
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/order"
)

func twoNodes(w *world, c *modelChain) {
	c.addNode()
	w.restartExecutors()
	w.run(5 * time.Second)
}

// Bug 582. The checker's auditBlame judges each try.
func TestOneNodesCapBlamesNoCall(t *testing.T) {
	for name, fault := range map[string]func(other *node, on bool){
		"falls silent": func(other *node, on bool) { other.tell(map[bool]lie{true: silence}[on]) },
		"drops sends":  func(other *node, on bool) { other.swallows = on },
	} {
		for capped := range 2 {
			variant(t, fmt.Sprintf("node %d is capped, and the other %s", capped, name), func(w *world, c *modelChain) {
				twoNodes(w, c)
				other, spec := c.nodes[1-capped], w.newOrder(c, 0)
				c.feeCapped, spec.NoRearm = c.nodes[capped], true
				w.submit(spec)
				w.awaitState(order.Sent, spec)
				fault(other, true)
				w.run(40 * time.Second)
				fault(other, false)
				c.feeCapped = nil
				w.confirms(spec)
			})
		}
	}
}
