package dst

import (
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/lab/testutil/knownbug"
	"github.com/kestrel-perps/kestrel/internal/order"
)

func TestOpenBug571LinesAreClearedInTimeAtTenCallsASecond(t *testing.T) {
	knownbug.Expect(t, 571, "nonces are mined after")
	behindProviders(t, 1e6, func(w *world, c *modelChain) {
		const lanes, count = 4, 24
		c.shunned = calls
		specs := make([]*order.Spec, count)
		for i := range specs {
			specs[i] = w.newOrder(c, 0)
			specs[i].Signer = new(keyAddress(i % lanes))
		}
		began, before := w.now, minedNonces(c)
		w.submit(specs...)
		w.run(2 * time.Second)
		for _, n := range c.nodes {
			n.quota.perSecond = 10
		}
		inTime := w.until(gapLimit-(w.now-began), func() bool { return minedNonces(c)-before >= count })
		require(inTime, "%d of %d nonces are mined after %s", minedNonces(c)-before, count, gapLimit)
		c.shunned = nil
	})
}

func minedNonces(c *modelChain) (sum int) {
	for _, nonce := range c.head.nonces {
		sum += int(nonce)
	}
	return sum
}
