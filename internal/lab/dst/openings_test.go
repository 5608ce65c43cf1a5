package dst

import (
	"testing"
	"time"
)

// refusedAtFirst submits a burst, and returns the share of calls that are refused in its first 2 s.
func (w *world) refusedAtFirst(c *modelChain) float64 {
	for _, n := range c.nodes {
		n.quota.taken, n.quota.refused = 0, 0
	}
	specs := w.submitPlain(c, 1000)
	w.run(2 * time.Second)
	var taken, refused int
	for _, n := range c.nodes {
		taken, refused = taken+n.quota.taken, refused+n.quota.refused
	}
	require(w.signed(specs) > 50, "only %d orders were signed in 2 s", w.signed(specs))
	w.confirms(specs...)
	return float64(refused) / float64(taken+refused)
}

func TestABurstOpensWithinAQuotaThatIsKnown(t *testing.T) {
	for name, learn := range map[string]func(w *world, c *modelChain){
		"stated": func(w *world, c *modelChain) {
			for _, n := range c.nodes {
				n.quota.sendCalls = sendCalls
			}
			w.run(time.Second)
		},
		"learnt a minute before": func(w *world, c *modelChain) {
			w.confirms(w.submitPlain(c, 1000)...)
			w.run(time.Minute)
		},
	} {
		t.Run(name, func(t *testing.T) {
			behindProviders(t, 300, func(w *world, c *modelChain) {
				learn(w, c)
				share := w.refusedAtFirst(c)
				t.Logf("%.0f%% of calls were refused", 100*share)
				require(share < 0.1, "%.0f%% of calls were refused", 100*share)
			})
		})
	}
}
