package dst

import (
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/order"
)

// Bug 571.
func TestLinesAreClearedInTimeAtTenCallsASecond(t *testing.T) {
	for name, sendCalls := range map[string]int{"learnt": 0, "stated": sendCalls} {
		t.Run(name, func(t *testing.T) {
			behindProviders(t, 1e6, func(w *world, c *modelChain) { w.clearLinesAtTenCalls(c, sendCalls) })
		})
	}
}

// Bug 571. Three seeds in four were late.
func TestNoLineIsLateAtTenCallsASecondThatAreNotStated(t *testing.T) {
	sweep(t, max(*seedCount/50, 4), func(w *world) {
		w.executorCount, w.keys = 8, maxKeys
		w.addChain(publicPool, blockTime, 3, true)
		w.found()
		for _, n := range w.chains[0].nodes {
			n.delay, n.quota = 40*time.Millisecond, &providerQuota{perSecond: 1e6}
		}
		w.run(4 * time.Second)
		w.clearLinesAtTenCalls(w.chains[0], 0)
	})
}

// clearLinesAtTenCalls takes a sendCalls as providerQuota does.
func (w *world) clearLinesAtTenCalls(c *modelChain, sendCalls int) {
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
		n.quota.perSecond, n.quota.sendCalls = 10, sendCalls
	}
	inTime := w.until(gapLimit-(w.now-began), func() bool { return minedNonces(c)-before >= count })
	require(inTime, "%d of %d nonces are mined after %s", minedNonces(c)-before, count, gapLimit)
	c.shunned = nil
}

func minedNonces(c *modelChain) (sum int) {
	for _, nonce := range c.head.nonces {
		sum += int(nonce)
	}
	return sum
}
