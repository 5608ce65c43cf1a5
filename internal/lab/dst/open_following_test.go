package dst

import (
	"testing"

	"github.com/kestrel-perps/kestrel/internal/lab/testutil/knownbug"
)

func TestOpenBug66ADeadChainStopsNoOtherAfterAPowerCut(t *testing.T) {
	knownbug.Expect(t, 66, `being confirmed did not come within 1m0s`)
	scenario(t, publicPool, func(w *world, c *modelChain) {
		w.cutOff(w.chains[1])
		w.restartStores()
		w.restartExecutors()
		w.confirms(w.submitPlain(c, 1)...)
	}, twoChains)
}
