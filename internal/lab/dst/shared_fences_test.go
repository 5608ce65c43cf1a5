package dst

import (
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/order"
)

// Bug 1113. Together the fences need two minutes of full blocks. The checker times each gap.
func TestTwoShardsFencesShareSmallBlocks(t *testing.T) {
	sweep(t, *seedCount/50, func(w *world) {
		w.keys, w.inFlight = keyRoom, 5000
		w.addChain(privatePool, 2*time.Second, 2, true, func(c *modelChain) { c.crowded(30, 0.5, 0.5) })
		c := w.chains[0]
		w.divide()
		inEveryShard((*world).found)(w)
		for _, shard := range w.shards {
			shard.confirms(shard.submitPlain(c, 8)...)
		}
		c.tipFloor = pick[uint64](w, 0, 10*usualTip)
		c.suggestedTip = max(c.tipFloor, usualTip)
		for _, shard := range w.shards {
			w.after(w.upTo(3*time.Second), shard.cutThePower)
		}
		w.run(time.Minute)
		for key := range w.keys {
			if seen := c.seen[order.Slot{Lane: c.laneOf(key), Nonce: c.head.nonces[key] + 1}]; len(seen) > 0 {
				tip := seen[len(seen)-1].fees.Tip
				require(tip <= 100*usualTip, "the shards have bid each other up to %d", tip)
			}
		}
		w.run(90 * time.Second)
		for key := range w.keys {
			require(c.head.nonces[key] > genesisNonce(key)+200, "key %d has had no fence", key)
		}
	})
}
