package test_test

import (
	"slices"
	"testing"

	"github.com/kestrel-perps/kestrel/client"
	"github.com/kestrel-perps/kestrel/internal/lab/devnet"
	"github.com/kestrel-perps/kestrel/internal/lab/simchain"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
	"github.com/kestrel-perps/kestrel/internal/order"
)

func TestACallSentFromAnotherShardsAddressHoldsItsOrder(t *testing.T) {
	t.Parallel()
	c := startCluster(t, devnet.Options{Layout: devnet.Layout{Shards: 2, Stores: 1, Keys: 2}})
	stop, lanes := c.stopAtZero("by-hand"), must.Get(c.api.Lanes(c.ctx()))
	other := lanes[slices.IndexFunc(lanes, func(ln client.Lane) bool { return ln.Shard != order.ShardOf(stop.Key, 2) })]
	hash := must.Get(c.control().MineOutside(c.ctx(), simchain.Outside{From: other.Signer, To: stop.To, Data: stop.Data}))
	c.awaitAdvice("who used the keys")
	c.submit(stop)
	eventually(t, "it is held", func() bool { return c.order(stop.Key).Held })
	c.crashPrice()
	c.step(true, stop.Key, "list")
	eventually(t, "the transaction is final, and adopted", func() bool {
		_, err := c.tryRecover("adopt", stop.Key, hash.Hex())
		return err == nil
	})
	if o := c.order(stop.Key); o.State != client.Confirmed || o.TxHash != hash || len(o.Attempts) > 0 {
		t.Errorf("adopted as %+v", o)
	}
	c.step(true, "nothing to recover")
}

// The stop's shard comes back alone, to a chain on which the stop is due.
func TestACallSentFromTheAddressOfAShardThatIsDownHoldsItsOrder(t *testing.T) {
	t.Parallel()
	c := startCluster(t, devnet.Options{Layout: devnet.Layout{Shards: 2, Stores: 1, Keys: 2}})
	stop, sound := c.stopAtZero("{a}by-hand"), c.stopAtZero("{a}sound")
	c.submit(stop, sound)
	own, lanes, shards := order.ShardOf(stop.Key, 2), must.Get(c.api.Lanes(c.ctx())), must.Get(c.api.Status(c.ctx())).Shards
	other := lanes[slices.IndexFunc(lanes, func(ln client.Lane) bool { return ln.Shard != own })]
	must.Do(t, c.Kill(shards[own].Leader, shards[other.Shard].Leader))
	hash := must.Get(c.control().MineOutside(c.ctx(), simchain.Outside{From: other.Signer, To: stop.To, Data: stop.Data}))
	c.crashPrice()
	must.Do(t, c.Restart(shards[own].Leader))
	c.reach(client.Included, sound.Key)
	if o := c.order(stop.Key); !o.Held || len(o.Attempts) > 0 {
		t.Fatalf("it is %+v", o)
	}
	must.Do(t, c.Restart(shards[other.Shard].Leader))
	eventually(t, "the transaction is final, and adopted", func() bool {
		_, err := c.tryRecover("adopt", stop.Key, hash.Hex())
		return err == nil
	})
	if o := c.order(stop.Key); o.State != client.Confirmed || o.TxHash != hash || len(o.Attempts) > 0 {
		t.Errorf("adopted as %+v", o)
	}
}

func TestAnOrderIsNotHeldByTheSameCallOfAShardThatIsDown(t *testing.T) {
	t.Parallel()
	c := startCluster(t, devnet.Options{Layout: devnet.Layout{Shards: 2, Stores: 1, Keys: 2}})
	ours := c.stopAtZero("{a}ours")
	own, theirs, shards := order.ShardOf(ours.Key, 2), ours, must.Get(c.api.Status(c.ctx())).Shards
	for theirs.Key = "theirs"; order.ShardOf(theirs.Key, 2) == own; {
		theirs.Key += "s"
	}
	c.submit(theirs)
	must.Do(t, c.Kill(shards[own].Leader))
	c.crashPrice()
	c.reach(client.Confirmed, theirs.Key)
	must.Do(t, c.Kill(shards[1-own].Leader))
	must.Do(t, c.Restart(shards[own].Leader))
	c.submit(ours)
	c.reach(client.Confirmed, ours.Key)
}

// Triggers are read ahead of a follower that is catching up, and so is the stop's check.
func TestACallSentByHandDuringAnOutageHoldsItsOrder(t *testing.T) {
	t.Parallel()
	for name, shards := range map[string]int{"one shard": 1, "two shards": 2} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, devnet.Options{Layout: devnet.Layout{Shards: shards, Stores: 1, Keys: 2}})
			stop, lanes := c.stopAtZero("by-hand"), must.Get(c.api.Lanes(c.ctx()))
			own := slices.IndexFunc(lanes, func(ln client.Lane) bool { return ln.Shard == order.ShardOf(stop.Key, shards) })
			stop.Signer = lanes[own].Signer
			c.submit(stop)
			must.Do(t, c.Kill(c.Names("executor")...))
			must.Get(c.control().Mine(c.ctx(), 400))
			must.Get(c.control().MineOutside(c.ctx(), simchain.Outside{From: lanes[1-own].Signer, To: stop.To, Data: stop.Data}))
			c.crashPrice()
			must.Do(t, c.Restart(c.Names("executor")...))
			eventually(t, "it is held or signed", func() bool { o := c.order(stop.Key); return o.Held || len(o.Attempts) > 0 })
			if o := c.order(stop.Key); len(o.Attempts) > 0 {
				t.Errorf("it is %s", o.State)
			}
		})
	}
}
