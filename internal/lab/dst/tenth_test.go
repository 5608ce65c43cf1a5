package dst

import (
	"slices"
	"testing"
	"time"
)

// Bug 174.
func TestStopsGoFirstAndOtherOrdersGoOnBehindATenthOfAQuota(t *testing.T) {
	onFirstSeeds(t, 4, func(t *testing.T) {
		behindProviders(t, 400, func(w *world, c *modelChain) {
			specs := slices.Concat(w.submitPlain(c, 1000), w.submitPlain(c, 1000), w.submitPlain(c, 1000))
			w.run(8 * time.Second)
			for _, n := range c.nodes {
				n.quota.perSecond /= 10
			}
			w.run(15 * time.Second)
			before := w.signed(specs)
			w.firesWithin(c, 5*time.Second)
			w.run(15 * time.Second)
			require(before < w.signed(specs) && w.signed(specs) < len(specs), "%d orders were signed, and then %d", before, w.signed(specs))
		})
	})
}
