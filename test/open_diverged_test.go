package test_test

import (
	"context"
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/client"
	"github.com/kestrel-perps/kestrel/internal/lab/devnet"
	"github.com/kestrel-perps/kestrel/internal/lab/perps"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/knownbug"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
	"github.com/kestrel-perps/kestrel/internal/order"
)

// ledByAnOddStore returns a cluster whose leader alone has a min_block in the order "stop".
func ledByAnOddStore(t *testing.T) *cluster {
	c := startCluster(t, devnet.Options{Layout: devnet.Layout{Stores: 3}, OnExit: new(exits).add})
	stop := c.trade("stop")
	stop.Trigger = &client.Condition{To: perps.Address, Data: perps.Price(1), Op: client.Lte, Value: "5"}
	must.Get(c.api.Submit(c.ctx(), &stop))
	const odd = "store-2"
	t.Cleanup(func() { _ = c.Kill(odd) }) // It may have stopped itself.
	eventually(t, "the stop is in the store's state", func() bool {
		time.Sleep(time.Second)
		must.Do(t, c.Terminate(odd))
		altered := alterFirstOrder(c.Paths().Data(odd), func(o *order.Order) { o.MinBlock++; o.Spec.MinBlock++ })
		must.Do(t, c.Restart(odd))
		c.awaitReady(odd)
		return altered
	})
	eventually(t, "it leads", func() bool {
		leader := must.Get(c.api.Status(c.ctx())).Shards[0].Leader
		if leader != odd && leader != "" {
			must.Do(t, c.Terminate(leader))
			must.Do(t, c.Restart(leader))
			c.awaitReady(leader)
		}
		return leader == odd
	})
	return c
}

func TestOpenBug80ADivergedLeaderGivesNoAnswerToAChange(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, 80)
	c := ledByAnOddStore(t)
	ctx, cancel := context.WithTimeout(c.ctx(), 10*time.Second)
	defer cancel()
	if result, err := c.api.Cancel(ctx, "stop"); err == nil && result.Order.MinBlock != 0 {
		t.Error("the answer shows what no other store has")
	}
}

func TestOpenBug80ADivergedLeaderGivesNoAnswerToARead(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, 80)
	if c := ledByAnOddStore(t); c.order("stop").MinBlock != 0 {
		t.Error("the answer shows what no other store has")
	}
}
