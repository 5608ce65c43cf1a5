package dst

import (
	"testing"
	"time"
)

// The other endpoint would take the call, but is out.
func TestTheOnlyEndpointThatAnswersCannotHaveACallGivenUp(t *testing.T) {
	scenario(t, publicPool, func(w *world, c *modelChain) {
		c.addNode()
		w.confirms(w.send(c))
		c.refuses = calls
		spec := w.send(c)
		w.awaitAttempts(spec, 1)
		c.nodes[1].tell(silence)
		w.run(90 * time.Second)
		c.refuses = nil
		c.calm()
		w.runsWithoutNoop(spec)
	})
}
