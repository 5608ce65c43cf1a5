package dst

import (
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/order"
)

// underAnEstimate signs shunned calls that offer all of fee_ceiling. Endpoints then suggest a tip that no no-op could pay.
func (w *world) underAnEstimate(c *modelChain) (line []*order.Spec) {
	ceilings := w.policy.Ceilings
	c.tipFloor = ceilings.Noop / 50 // Kestrel ignores a suggestion that is far above any tip that it has needed.
	c.suggestedTip = c.tipFloor
	for range 4 {
		spec := w.newOrder(c, 0)
		w.submit(spec)
		w.confirms(spec)
	}
	c.baseFee, c.shunned = ceilings.Call/100*90, calls
	w.run(3*c.period + 3*time.Second)
	for range 6 {
		line = append(line, w.newOrder(c, 0))
	}
	w.submit(line...)
	w.awaitAttempts(line[5], 1)
	c.suggestedTip = ceilings.Noop - c.baseFee/2
	return line
}

// Bug 436.
func TestAWrongEstimateLeavesNoGapOnAQuietChain(t *testing.T) {
	for name, killsHolder := range map[string]bool{"one holder": false, "two holders": true} {
		variant(t, name, func(w *world, c *modelChain) {
			usual := c.baseFee
			line := w.underAnEstimate(c)
			end := c.head.nonces[0] + order.Nonce(len(line))
			if killsHolder {
				w.after(30*time.Second, func() { w.crash(w.holder()) })
			}
			require(w.until(gapLimit, func() bool { return c.head.nonces[0] >= end }), "the lane is at nonce %d", c.head.nonces[0])
			c.baseFee, c.suggestedTip, c.shunned = usual, c.tipFloor, nil
			w.confirms(line...)
		})
	}
}

func TestATipThatNoNoopCouldPayEndsNoOrder(t *testing.T) {
	scenario(t, publicPool, func(w *world, c *modelChain) {
		usual := c.baseFee
		line := w.underAnEstimate(c)
		c.tipFloor, c.shunned = c.suggestedTip, nil
		w.run(3 * time.Minute)
		c.baseFee, c.suggestedTip, c.tipFloor = usual, 0, 0
		w.confirms(line...)
		for _, spec := range line {
			for _, try := range w.order(spec).Tries {
				require(try.Failure.Reason == order.Delayed, "a try of %s ended as %s", spec.Key, try.Failure.Reason)
			}
		}
	})
}
