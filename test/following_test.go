package test_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/client"
	"github.com/kestrel-perps/kestrel/internal/lab/devnet"
	"github.com/kestrel-perps/kestrel/internal/lab/devnet/devnettest"
	"github.com/kestrel-perps/kestrel/internal/lab/perps"
	"github.com/kestrel-perps/kestrel/internal/lab/simchain"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
)

// startOn has one node of each role and one key, on a chain that edit has changed.
func startOn(t *testing.T, edit func(*simchain.Config)) *cluster {
	chain := simchain.Default(simulatedID)
	edit(&chain)
	started := devnettest.Start(t, devnet.Options{Layout: devnet.Layout{Stores: 1, Signers: 1, Executors: 1, Keys: 1}, Chains: []simchain.Config{chain}})
	return &cluster{started, newUser(t, started.Info())}
}

func (c *cluster) followed() *client.Chain { return must.Get(c.api.Chain(c.ctx(), simulatedID)) }

// follower waits until each shard has one, which it lacks while a lease moves, and returns a shard's.
func (c *cluster) follower(shard, shards int) string {
	c.t.Helper()
	var followers []string
	eventually(c.t, "each shard has a follower", func() bool { followers = c.followed().Followers; return len(followers) == shards })
	return followers[shard]
}

// awaitFinal waits until so many blocks past the head are final.
func (c *cluster) awaitFinal(blocks uint64) {
	c.t.Helper()
	head := must.Get(c.control().Status(c.ctx())).Head
	eventually(c.t, "more blocks are final", func() bool { return c.followed().FinalBlock >= head+blocks })
}

func TestASoleEndpointThatIsWrongForAWhileLeavesNoHalt(t *testing.T) {
	t.Parallel()
	for lie, meanwhile := range map[simchain.Lie]func(*cluster){
		simchain.LieUsedNonce: func(c *cluster) { c.lanesSay("halted") },
		simchain.LieHugeNonce: func(c *cluster) { c.lanesSay("chain_unreachable") },
		simchain.LieFork:      func(c *cluster) { c.submit(c.trade("during")); c.awaitFinal(2) },
	} {
		t.Run(string(lie), func(t *testing.T) {
			t.Parallel()
			c := startOn(t, func(chain *simchain.Config) { chain.Endpoints = chain.Endpoints[:1] })
			c.confirm(c.trade("before"))
			must.Do(t, c.control().SetEndpointFaults(c.ctx(), 0, simchain.EndpointFaults{Lie: lie}))
			meanwhile(c)
			must.Do(t, c.control().Heal(c.ctx()))
			c.submit(c.trade("after"))
			c.finish()
		})
	}
}

func TestAWalletSpeedsUpAnOrderOnEndpointsThatIndexNothing(t *testing.T) {
	t.Parallel()
	c := startCluster(t, devnet.Options{})
	c.confirm(c.trade("before"))
	must.Do(t, c.control().SetEndpointFaults(c.ctx(), simchain.AllEndpoints, simchain.EndpointFaults{Lie: simchain.LieUnindexed}))
	must.Do(t, c.control().SetFaults(c.ctx(), simchain.Faults{HaltInclusion: true}))
	trade := c.trade("sped-up")
	signer := c.reach(client.Sent, c.submit(trade)...).Signer
	hash := must.Get(c.control().MineOutside(c.ctx(), simchain.Outside{From: signer, To: trade.To, Data: trade.Data}))
	if c.finish(); c.order(trade.Key).TxHash != hash {
		t.Errorf("it does not name the wallet's transaction: %+v", c.order(trade.Key))
	}
	c.lanesSay("halted")
}

func TestAReorgPastEveryRememberedBlockIsResumed(t *testing.T) {
	t.Parallel()
	const mined = 300
	c := startOn(t, func(chain *simchain.Config) { chain.StateBlocks = 5000 })
	c.confirm(c.trade("before"))
	first := c.order("before").BlockNumber
	must.Get(c.control().Mine(c.ctx(), mined))
	c.awaitFinal(0)
	head := must.Get(c.control().Status(c.ctx())).Head
	must.Get(c.control().Reorg(c.ctx(), simchain.Reorg{Depth: head + 1 - first}))
	eventually(t, "the chain halts", func() bool {
		return slices.ContainsFunc(c.lanes(), func(lane client.Lane) bool { return strings.HasPrefix(lane.Detail, "final block") })
	})
	c.submit(c.trade("after"))
	must.Get(c.api.SetChain(c.ctx(), simulatedID, client.Settings{Mode: client.Active, Version: c.followed().Version}))
	c.finish()
}

func TestAStopFiresAfterAnHoursOutageOnArbitrumWithoutItsBlocksBeingRead(t *testing.T) {
	t.Parallel()
	const hour = 14_400
	model := must.Get(simchain.Model("arbitrum"))
	started := devnettest.Start(t, devnet.Options{Layout: devnet.Layout{Stores: 1, Signers: 1, Executors: 2, Keys: 2}, Chains: []simchain.Config{model}})
	c := &cluster{started, newUser(t, started.Info())}
	control := c.control()
	stops, before := c.stops(5), c.submit(c.trades("before", 5)...)
	c.reach(client.Included, before...)
	must.Do(t, control.SetEndpointFaults(c.ctx(), simchain.AllEndpoints, simchain.EndpointFaults{Down: true}))
	c.lanesSay("chain_unreachable")
	must.Get(control.MineOutside(c.ctx(), simchain.Outside{To: perps.Address, Data: perps.SetPrice(0, 1)}))
	for range hour / 400 {
		must.Get(control.Mine(c.ctx(), 400))
	}
	read := must.Get(control.Status(c.ctx())).Calls["eth_getBlockReceipts"]
	must.Do(t, control.SetEndpointFaults(c.ctx(), simchain.AllEndpoints, simchain.EndpointFaults{Delay: simchain.Duration(100 * time.Millisecond)}))
	back := time.Now()
	c.reach(client.Sent, stops...)
	read = must.Get(control.Status(c.ctx())).Calls["eth_getBlockReceipts"] - read
	if t.Logf("they were sent after %s, and %d reads of receipts", time.Since(back), read); read > hour/4 {
		t.Error("the blocks were read")
	}
	c.reach(client.Confirmed, before...)
}
