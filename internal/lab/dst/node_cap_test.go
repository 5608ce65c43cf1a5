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

var otherNodeFails = map[string]func(other *node, on bool){
	"falls silent": func(other *node, on bool) { other.tell(map[bool]lie{true: silence}[on]) },
	"drops sends":  func(other *node, on bool) { other.swallows = on },
}

// Bug 582. The checker's auditBlame judges each try.
func TestOneNodesCapBlamesNoCall(t *testing.T) {
	for name, fault := range otherNodeFails {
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

// Bug 1110.
func TestACallThatOneOfTwoNodesRefusesAndMinersShunEnds(t *testing.T) {
	for name, fault := range map[string]func(*world){
		"calm":         func(*world) {},
		"an election":  func(w *world) { w.leader().kill() },
		"a new holder": func(w *world) { w.holder().kill() },
	} {
		for capped := range 2 {
			variant(t, fmt.Sprintf("node %d is capped, %s", capped, name), func(w *world, c *modelChain) {
				twoNodes(w, c)
				spec := w.newOrder(c, 0)
				c.feeCapped, c.shunned = c.nodes[capped], calls
				w.submit(spec)
				w.run(40 * time.Second)
				fault(w)
				require(w.until(6*time.Minute, func() bool { return w.order(spec).Ended() }), "it is open after %d tries", len(w.order(spec).Tries))
				w.fails(order.Unincludable, spec)
				c.feeCapped = nil
			})
		}
	}
}

func TestOneNodesCapBlamesNoCallHoweverLongTheOtherFails(t *testing.T) {
	for name, fault := range otherNodeFails {
		variant(t, name, func(w *world, c *modelChain) {
			twoNodes(w, c)
			spec := w.newOrder(c, 0)
			c.feeCapped, c.shunned, spec.NoRearm = c.nodes[0], calls, true
			w.submit(spec)
			w.await("its second try", func() bool { return len(w.order(spec).Tries) == 1 && w.order(spec).HasSlot() })
			fault(c.nodes[1], true)
			w.beyondRemedy = true // No node takes its no-op either.
			w.run(3 * time.Minute)
			fault(c.nodes[1], false)
			c.feeCapped, c.shunned = nil, nil
			w.confirms(spec)
		})
	}
}
