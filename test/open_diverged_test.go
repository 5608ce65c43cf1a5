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

// These race with the checksum that stops the odd store, so a pass would not show a fix.

func raiseMinBlock(o *order.Order) { o.MinBlock++; o.Spec.MinBlock++ }

// ledByAnOddStore returns a cluster in whose leader alone the resting order "stop" has been altered.
func ledByAnOddStore(t *testing.T, alter func(*order.Order)) *cluster {
	c := startCluster(t, devnet.Options{Layout: devnet.Layout{Stores: 3}, OnExit: new(exits).add})
	stop := c.trade("stop")
	stop.Trigger = &client.Condition{To: perps.Address, Data: perps.Price(1), Op: client.Lte, Value: "5"}
	stop.Preconditions[0].Value = "5"
	must.Get(c.api.Submit(c.ctx(), &stop))
	const odd = "store-2"
	t.Cleanup(func() { _ = c.Kill(odd) }) // It may have stopped itself.
	eventually(t, "the stop is in the store's state", func() bool {
		time.Sleep(time.Second)
		must.Do(t, c.Terminate(odd))
		altered := alterFirstOrder(c.Paths().Data(odd), alter)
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
	knownbug.Rare(t, 80)
	c := ledByAnOddStore(t, raiseMinBlock)
	ctx, cancel := context.WithTimeout(c.ctx(), 10*time.Second)
	defer cancel()
	if result, err := c.api.Cancel(ctx, "stop"); err == nil && result.Order.MinBlock != 0 {
		t.Error("the answer shows what no other store has")
	}
}

func TestOpenBug80ADivergedLeaderGivesNoAnswerToARead(t *testing.T) {
	t.Parallel()
	knownbug.Rare(t, 80)
	if c := ledByAnOddStore(t, raiseMinBlock); c.order("stop").MinBlock != 0 {
		t.Error("the answer shows what no other store has")
	}
}

func TestOpenBug80ADivergedLeaderSignsNoOrderWhosePreconditionItHasLost(t *testing.T) {
	t.Parallel()
	knownbug.Rare(t, 80)
	c := ledByAnOddStore(t, func(o *order.Order) { o.Spec.Preconditions = nil })
	c.setPrice(0, 1)
	c.setPrice(1, 1)
	var stop *client.Order
	eventually(t, "the stop is checked", func() bool {
		stop = c.order("stop")
		return stop.LastCheck != nil && stop.LastCheck.Reason != client.Delayed || stop.State == client.Confirmed
	})
	if stop.State == client.Confirmed {
		t.Error("the stop has traded on a false precondition")
	}
}
