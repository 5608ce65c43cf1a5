package test_test

import (
	"slices"
	"testing"

	"github.com/kestrel-perps/kestrel/client"
	"github.com/kestrel-perps/kestrel/internal/lab/devnet"
	"github.com/kestrel-perps/kestrel/internal/lab/simchain"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/knownbug"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
	"github.com/kestrel-perps/kestrel/internal/order"
)

func TestOpenBug105ACallSentFromAnotherShardsAddressHoldsItsOrder(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, 105)
	c := startCluster(t, devnet.Options{Layout: devnet.Layout{Shards: 2, Stores: 1, Keys: 2}})
	stop, lanes := c.stopAtZero("by-hand"), must.Get(c.api.Lanes(c.ctx()))
	other := lanes[slices.IndexFunc(lanes, func(ln client.Lane) bool { return ln.Shard != order.ShardOf(stop.Key, 2) })]
	must.Get(c.control().MineOutside(c.ctx(), simchain.Outside{From: other.Signer, To: stop.To, Data: stop.Data}))
	c.awaitAdvice("who used the keys")
	if c.submit(stop); !c.order(stop.Key).Held {
		t.Error("its call has been made, and it is not held")
	}
}
