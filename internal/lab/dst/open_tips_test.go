package dst

import (
	"testing"

	"github.com/kestrel-perps/kestrel/internal/lab/testutil/knownbug"
)

func TestOpenBug35TheFirstOrderToMeetAHiddenFloorIsMinedInAFewBlocks(t *testing.T) {
	knownbug.Expect(t, 35)
	scenario(t, publicPool, func(w *world, c *modelChain) {
		c.tipFloor = 20 * usualTip
		w.confirms(w.submitTimed(c, 0, 3*blockTime))
	})
}
