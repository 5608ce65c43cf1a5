package test_test

import (
	"net/http"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/kestrel-perps/kestrel/client"
	"github.com/kestrel-perps/kestrel/internal/lab/devnet"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
	"github.com/kestrel-perps/kestrel/internal/node/config"
	"github.com/kestrel-perps/kestrel/internal/order"
)

func TestANearlyFullDiskRefusesNewOrdersAndFinishesTheRest(t *testing.T) {
	t.Parallel()
	c := startCluster(t, devnet.Options{})
	leave := func(bytes uint64) {
		editTOML(t, c.info.Config, func(f *config.File) { f.Tuning.MinFreeDisk = &config.Size{Bytes: bytes} })
		must.Do(t, c.Restart("store-1"))
	}
	c.setMode(client.Draining)
	accepted := c.trades("accepted", 20)
	c.submit(append(accepted, c.trade("cancelled"))...)
	leave(1 << 60)

	c.refused(c.trade("late"), http.StatusServiceUnavailable, client.CodeDiskFull)
	c.notSaved("late")
	if again := must.Get(c.api.Submit(c.ctx(), &accepted[0])); again.Status != http.StatusOK {
		t.Fatalf("a repeat was answered %+v", again)
	}
	must.Get(c.api.Cancel(c.ctx(), "cancelled"))
	c.fails("cancelled", "cancelled")
	c.keys = c.keys[:len(accepted)]
	c.setMode(client.Active)
	c.finish()

	leave(1)
	c.submit(c.trade("late"))
	c.finish()
}

// Only store-3 can serve. It is down during an election, and must then be handed the leadership.
func TestALeaderThatCannotServeHandsOverToAStoreThatCan(t *testing.T) {
	t.Parallel()
	others := []string{"store-1", "store-2"}
	for cause, handicap := range map[string]func(*cluster){
		"its disk is nearly full": func(c *cluster) {
			for _, name := range others {
				c.restartApart(name, func(f *config.File) { f.Tuning.MinFreeDisk = &config.Size{Bytes: 1 << 60} })
			}
		},
		"no executor or no signer reaches it": func(c *cluster) {
			unused := []string{must.Get(c.FreeAddress()), must.Get(c.FreeAddress())}
			c.restartApart("executor-1", func(f *config.File) { f.Stores[0].Address, f.Stores[1].Address = unused[0], unused[1] })
		},
	} {
		t.Run(cause, func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, devnet.Options{Layout: devnet.Layout{Stores: 3}})
			handicap(c)
			must.Do(t, c.Kill("store-3"))
			eventually(t, "another leader", func() bool {
				log := string(must.Get(os.ReadFile(c.Log("store-1"))))
				return max(strings.LastIndex(log, "leader=store-1"), strings.LastIndex(log, "leader=store-2")) > strings.LastIndex(log, "leader=store-3")
			})
			must.Do(t, c.Restart("store-3"))
			eventually(t, "a hand-over", func() bool {
				return slices.ContainsFunc(others, func(name string) bool { return c.logged(name, cause) })
			})
			c.submit(c.trades("after", 20)...)
			c.finish()
		})
	}
}

func TestAFullQueueAnswers429(t *testing.T) {
	t.Parallel()
	const most = 5
	c := startCluster(t, devnet.Options{Configure: func(f *config.File) { f.Tuning.MaxQueued = new(most) }})
	c.setMode(client.Draining)
	accepted := c.trades("accepted", most)
	c.submit(accepted...)
	c.refused(c.trade("late"), http.StatusTooManyRequests, client.CodeOverloaded)
	c.notSaved("late")
	if again := must.Get(c.api.Submit(c.ctx(), &accepted[0])); again.Status != http.StatusOK {
		t.Fatalf("a repeat was answered %+v", again)
	}
	c.setMode(client.Active)
	c.submit(c.trade("late"))
	c.finish()
}

func TestOrdersAreRefusedWhileTheStoresHaveNoMajority(t *testing.T) {
	t.Parallel()
	c := startCluster(t, devnet.Options{Layout: devnet.Layout{Stores: 3}})
	c.submit(c.trades("before", 50)...)
	must.Do(t, c.Kill("store-1", "store-2"))
	// The first try may reach a leader that does not know yet, so its outcome can be unknown.
	unsure := c.trade("unsure")
	c.refused(unsure, http.StatusServiceUnavailable, client.CodeUnavailable)
	if got := c.post(c.trade("late")); got.code != client.CodeUnavailable {
		t.Fatalf("answered %+v", got)
	}
	must.Do(t, c.Restart("store-1", "store-2"))
	c.notSaved("late")
	c.submit(unsure)
	c.finish()
}

func TestOrdersWaitOutASignerOrAChain(t *testing.T) {
	t.Parallel()
	for name, health := range map[string]string{"signer-1": "no_signer", simulatedChain: "chain_unreachable"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, devnet.Options{})
			c.submit(c.trades("before", 50)...)
			must.Do(t, c.Kill(name))
			c.lanesSay(health)
			during := c.submit(c.trades("during", 20)...)
			c.submit(c.trade("cancelled"))
			must.Get(c.api.Cancel(c.ctx(), "cancelled"))
			c.fails("cancelled", "cancelled")
			c.keys = c.keys[:len(c.keys)-1]
			c.unsigned(during...)
			must.Do(t, c.Restart(name))
			c.finish()
		})
	}
}

func TestAShardFailsAlone(t *testing.T) {
	t.Parallel()
	const shards = 3
	c := startCluster(t, devnet.Options{Layout: devnet.Layout{Shards: shards, Keys: shards}})
	c.confirm(append(c.trades("spread", 60), c.trades("{tag}", 10)...)...)
	for _, lane := range c.lanes() {
		if lane.NextNonce == 0 {
			t.Errorf("shard %d sent nothing", lane.Shard)
		}
		for o, err := range c.api.Journal(c.ctx(), simulatedID, lane.Signer, 0) {
			if must.Do(t, err); order.ShardOf(o.Key, shards) != lane.Shard {
				t.Errorf("%s was sent by shard %d", o.Key, lane.Shard)
			}
		}
	}

	must.Do(t, c.Kill("store-1"))
	var refused []client.Request
	for _, trade := range c.trades("during", 30) {
		if order.ShardOf(trade.Key, shards) == 0 {
			c.refused(trade, http.StatusServiceUnavailable, client.CodeUnavailable)
			refused = append(refused, trade)
		} else {
			c.submit(trade)
		}
	}
	c.reach(client.Confirmed, c.keys[70:]...)
	must.Do(t, c.Restart("store-1"))
	c.submit(refused...)
	c.finish()
}
