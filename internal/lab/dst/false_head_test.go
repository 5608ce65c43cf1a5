package dst

import (
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/order"
)

// signedOnAFalseHead returns an order that no block has taken, and whose check has read a false head too.
func (w *world) signedOnAFalseHead(c *modelChain) *order.Spec {
	c.nodes[2].tell(falseHead)
	w.run(700 * time.Millisecond)
	c.shunned = everything
	spec := w.newOrder(c, 0)
	spec.Preconditions = []order.Condition{*priceIs(order.Gte, 0)}
	w.submit(spec)
	w.awaitAttempts(spec, 1)
	return spec
}

// Bug 950.
func TestACallThatWasSignedDuringAFalseHeadIsStillBumped(t *testing.T) {
	onThreeNodes(t, func(w *world, c *modelChain) {
		spec := w.signedOnAFalseHead(c)
		c.nodes[2].tell("")
		c.baseFee = 20 * usualBaseFee
		w.run(time.Second)
		c.shunned = nil
		w.confirms(spec)
		require(len(w.order(spec).Tries) == 0, "it has lost a try: %+v", w.order(spec).Tries)
	})
}

func TestACallThatWasSignedDuringAFalseHeadLeavesNoGap(t *testing.T) {
	onThreeNodes(t, func(w *world, c *modelChain) {
		since := w.now
		w.signedOnAFalseHead(c)
		c.shunned = calls
		w.fills(c, 1, since) // The node is wrong throughout.
		c.nodes[2].tell("")
		c.shunned = nil
	})
}

// Bug 953.
func TestANewLeaderSignsWhileOneEndpointShowsAFalseHead(t *testing.T) {
	onThreeNodes(t, func(w *world, c *modelChain) {
		c.nodes[2].tell(falseHead)
		w.run(time.Second)
		w.replaceLeader()
		spec := w.submitPlain(c, 1)[0]
		require(w.until(5*time.Second, func() bool { return w.attempts(spec) > 0 }), "it is not signed")
		w.confirms(spec)
		c.nodes[2].tell("")
	})
}
