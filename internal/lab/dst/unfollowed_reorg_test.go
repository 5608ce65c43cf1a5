package dst

import (
	"testing"
	"time"
)

func TestALaneSendsAgainWhatAReorgDroppedWhileTheFollowerLags(t *testing.T) {
	scenario(t, publicPool, func(w *world, c *modelChain) {
		w.confirms(w.send(c))
		w.rates.failedBlocks = 1
		w.run(time.Second)
		fork, before := c.head.Number, c.head.nonces
		spec := w.send(c)
		for began := w.now; c.head.nonces == before; w.run(10 * time.Millisecond) {
			require(w.now-began < 5*time.Second, "it is not mined")
		}
		mined := c.head.nonces
		w.run(c.BlockTime)
		c.reorg(c.head.Number-fork, false)
		require(c.head.nonces == before, "the reorg has not dropped it")
		w.run(2*time.Second + 2*c.BlockTime)
		require(c.head.nonces == mined, "its nonce is still open")
		w.rates.failedBlocks = 0
		w.confirms(spec)
	}, func(w *world) { w.executorCount = 1 }) // A new holder would ask the chain anyway.
}
