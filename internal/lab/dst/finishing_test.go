package dst

import (
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// Bug 232. A reorg forgets 400 sound calls on two lanes, and new orders then want all of the quota.
func TestWhatIsSignedIsFinishedBeforeMoreIsSigned(t *testing.T) {
	for name, test := range map[string]struct {
		priority order.Priority
		// The first calls are refused for so long, while the others have their checks.
		refused, limit time.Duration
	}{
		"amid normal orders":                {order.Normal, 0, 20 * time.Second},
		"amid urgent orders":                {order.Urgent, 0, gapLimit},
		"once their checks are out of date": {order.Normal, 15 * time.Second, 20 * time.Second},
	} {
		priority, limit := test.priority, test.limit
		t.Run(name, func(t *testing.T) {
			behindProviders(t, 1e6, func(w *world, c *modelChain) {
				const each = 200
				var undone []*order.Spec
				for i := range 2 * each {
					undone = append(undone, w.newOrder(c, 0))
					undone[i].Signer = new(keyAddress(i % 2))
				}
				from := c.head.Number
				allMined := func() bool { return min(c.head.nonces[0], c.head.nonces[1]) >= each }
				w.submit(undone...)
				w.await("their blocks", allMined)
				w.run(time.Second)
				for _, n := range c.nodes {
					n.quota.perSecond, n.quota.sendCalls = 300, 10
				}
				w.run(time.Second)
				c.reorg(c.head.Number-from, false)
				require(c.head.nonces[0] == 0, "the reorg undid too little")
				c.refuses = func(tx *transaction) bool { return tx.nonce == 0 }
				w.run(test.refused)
				c.refuses = nil

				flood := make([]*order.Spec, 1000)
				for i := range flood {
					flood[i] = w.newOrder(c, 0)
					flood[i].Priority = priority
				}
				since := w.now
				w.submit(flood...)
				for ; !allMined() && w.now-since < limit; w.run(c.BlockTime) {
					require(w.health() != wire.ChainUnreachable, "sound endpoints are blamed: %s", w.leader().running.leader.Overview().Lanes[0].Detail)
				}
				t.Logf("it took %s, and %d new orders were signed", w.now-since, w.signed(flood))
				require(allMined(), "after %s the nonces are %v", limit, c.head.nonces)
				if priority == order.Urgent {
					require(w.signed(flood) >= each/2, "only %d urgent orders were signed meanwhile", w.signed(flood))
				} else {
					require(w.signed(flood) < each/10, "%d new orders were signed meanwhile", w.signed(flood))
				}
				w.runsWithoutNoop(undone...)
			}, func(w *world) { w.confirmations = 40 })
		})
	}
}

// Bug 337.
func TestALaneThatNoQuotaWouldMoveHoldsNoOtherBack(t *testing.T) {
	for name, block := range map[string]func(*modelChain){
		"its key is dry":            func(c *modelChain) { c.funds[0] = 0 },
		"its first call is refused": func(c *modelChain) { c.refuses = func(tx *transaction) bool { return tx.nonce == 0 && calls(tx) } },
	} {
		t.Run(name, func(t *testing.T) {
			behindProviders(t, 1e6, func(w *world, c *modelChain) {
				c.shunned = everything
				line := make([]*order.Spec, 48)
				for i := range line {
					line[i] = w.newOrder(c, 0)
					line[i].Signer = new(keyAddress(0))
				}
				w.submit(line...)
				w.awaitState(order.Sent, line...)
				for _, n := range c.nodes {
					n.quota.perSecond, n.quota.sendCalls = 120, 10
				}
				block(c)
				w.run(time.Second)
				c.emptyPools()
				c.shunned = nil
				w.run(2 * time.Second)
				for range 15 {
					sound := w.submitPlain(c, 2)
					require(w.until(2*time.Second, func() bool { return w.signed(sound) == 2 }), "sound orders wait for it")
					w.run(time.Second)
				}
			})
		})
	}
}
