package dst

import (
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/lab/testutil/knownbug"
)

func TestOpenBug35AShortLivedOrderIsMinedWhereMinersWantMoreThanNodesSuggest(t *testing.T) {
	knownbug.Expect(t, 35)
	scenario(t, publicPool, func(w *world, c *modelChain) {
		c.tipFloor = 20 * usualTip
		for range 10 {
			w.submitTimed(c, 0, 2*time.Second)
			w.run(3 * time.Second)
		}
		last := w.submitTimed(c, 0, 2*time.Second)
		w.run(10 * time.Second)
		require(w.order(last).Failure == nil, "the eleventh in a row has failed: %+v", w.order(last).Failure)
	})
}
