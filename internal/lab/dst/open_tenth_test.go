package dst

import (
	"slices"
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/lab/testutil/knownbug"
)

func TestOpenBug174ATenthOfAQuotaCarriesATenthOfTheOrders(t *testing.T) {
	knownbug.Expect(t, 174, `orders were signed in a second, and \S+ before the fall`)
	onFirstSeeds(t, 8, func(t *testing.T) {
		behindProviders(t, 400, func(w *world, c *modelChain) {
			specs := slices.Concat(w.submitPlain(c, 1000), w.submitPlain(c, 1000), w.submitPlain(c, 1000))
			rate := func(span time.Duration) float64 {
				w.run(span) // The limits are found.
				before := w.signed(specs)
				w.run(span)
				return float64(w.signed(specs)-before) / span.Seconds()
			}
			usual := rate(8 * time.Second)
			for _, n := range c.nodes {
				n.quota.perSecond /= 10
			}
			fallen := rate(15 * time.Second)
			require(fallen >= usual/10, "%.1f orders were signed in a second, and %.1f before the fall", fallen, usual)
		})
	})
}
