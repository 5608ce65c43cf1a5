package dst

import "testing"

func TestADeadChainStopsNoOtherAfterEveryStoreRestarts(t *testing.T) {
	scenario(t, publicPool, func(w *world, c *modelChain) {
		w.cutOff(w.chains[1])
		w.restartStores()
		w.confirms(w.submitPlain(c, 1)...)
	}, twoChains)
}
