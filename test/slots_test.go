package test_test

import (
	"slices"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/params"
	"github.com/holiman/uint256"

	"github.com/kestrel-perps/kestrel/client"
	"github.com/kestrel-perps/kestrel/internal/lab/devnet"
	"github.com/kestrel-perps/kestrel/internal/lab/perps"
	"github.com/kestrel-perps/kestrel/internal/lab/simchain"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
	"github.com/kestrel-perps/kestrel/internal/node/config"
)

func (c *cluster) setFaults(faults simchain.Faults) {
	must.Do(c.t, c.control().SetFaults(c.ctx(), faults))
}

func (c *cluster) letBlocksPass(count uint64) {
	c.awaitBlock(must.Get(c.control().Status(c.ctx())).Head + count)
}

func (c *cluster) hold(hold simchain.Hold) {
	hold.Sender = c.info.Addresses[0]
	must.Get(c.control().Hold(c.ctx(), hold))
}

// finishWithoutNoops is finish for orders that never had a no-op signed.
func (c *cluster) finishWithoutNoops() {
	c.t.Helper()
	c.finish()
	for _, key := range c.keys {
		if attempts := c.order(key).Attempts; slices.ContainsFunc(attempts, func(a client.Attempt) bool { return a.Kind == "noop" }) {
			c.t.Errorf("%s had a no-op: %+v", key, attempts)
		}
	}
}

func TestSignedOrdersWaitOutAFeeSpike(t *testing.T) {
	t.Parallel()
	const gas, baseFee = 200_000, params.GWei / 10
	for name, spike := range map[string]struct {
		factor float64
		maxFee client.Amount
		health string
	}{
		"past their max_fee": {factor: 4, maxFee: client.Int(2 * baseFee * gas), health: "stuck"},
		"past the ceiling":   {factor: 600, health: "fees_too_high"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, devnet.Options{})
			orders := c.trades("trade", 20)
			for i := range orders {
				orders[i].GasLimit, orders[i].MaxFee = gas, spike.maxFee
			}
			c.setMode(client.Draining)
			c.submit(orders...)
			c.setFaults(simchain.Faults{Send: simchain.SendFaults{ErrorLost: 1}})
			c.setMode(client.Active)
			c.reach(client.Sent, c.keys[0])
			c.setFaults(simchain.Faults{Send: simchain.SendFaults{ErrorLost: 1}, FeeSpike: simchain.FeeSpike{BaseFeeFactor: spike.factor}})
			c.letBlocksPass(2)
			c.setFaults(simchain.Faults{FeeSpike: simchain.FeeSpike{BaseFeeFactor: spike.factor}})
			c.letBlocksPass(12)
			if c.lanesSay(spike.health); c.fills() != 0 {
				t.Fatal("an order ran during the spike")
			}
			c.setFaults(simchain.Faults{})
			c.finishWithoutNoops()
		})
	}
}

func TestAWickDoesNotKeepASignedStopFromItsBump(t *testing.T) {
	t.Parallel()
	c := startCluster(t, devnet.Options{})
	setPrice := func(price uint64) {
		must.Get(c.control().MineOutside(c.ctx(), simchain.Outside{To: perps.Address, Data: perps.SetPrice(1, price)}))
	}
	stop := c.trade("stop")
	stop.Trigger = &client.Condition{To: perps.Address, Data: perps.Price(1), Op: client.Lte, Value: "5"}
	c.submit(stop)
	c.setFaults(simchain.Faults{Send: simchain.SendFaults{ErrorLost: 1}})
	setPrice(5)
	c.reach(client.Sent, stop.Key)
	setPrice(6)
	// The node wants double the tip and the cap of what it first gets.
	c.hold(simchain.Hold{OutbidPercent: 100})
	c.setFaults(simchain.Faults{})
	c.finishWithoutNoops()
	if o := c.order(stop.Key); o.TxHash == o.Attempts[0].TxHash {
		t.Errorf("it ran without a bump: %+v", o)
	}
}

func TestAnOutageOfTheChainIsNotHeldAgainstAnOrder(t *testing.T) {
	t.Parallel()
	c := startCluster(t, devnet.Options{})
	c.setFaults(simchain.Faults{HaltInclusion: true})
	first := c.reach(client.Sent, c.submit(c.trade("first"))...).Attempts[0].At
	c.setFaults(simchain.Faults{Halt: true})
	c.submit(c.trades("behind", 5)...)
	eventually(t, "the outage has outlasted the time for a no-op", func() bool { return time.Since(first) > 35*time.Second })
	c.setFaults(simchain.Faults{HaltInclusion: true})
	c.letBlocksPass(4)
	c.setFaults(simchain.Faults{})
	c.finishWithoutNoops()
}

func TestANoopReplacesACallThatWasSignedUnderHigherCeilings(t *testing.T) {
	t.Parallel()
	c := startCluster(t, devnet.Options{})
	c.hold(simchain.Hold{Calls: 1})
	key := c.submit(c.trade("shunned"))[0]
	const ceiling = params.GWei
	if offered := c.reach(client.Sent, key).Attempts[0].MaxFeePerGas.Big(); offered.Int64() <= 2*ceiling {
		t.Fatalf("its cap of %s is under the new ceilings", offered)
	}
	for _, name := range c.Names(devnet.RoleStore, devnet.RoleSigner, devnet.RoleExecutor) {
		c.restartApart(name, func(f *config.File) {
			f.Chains[0].FeeCeiling, f.Chains[0].NoopFeeCeiling = &config.Amount{Wei: uint256.Int{ceiling}}, &config.Amount{Wei: uint256.Int{2 * ceiling}}
		})
	}
	c.confirm(c.trade("behind"))
	if o := c.reach(client.Confirmed, key); len(o.Tries) != 1 || o.Tries[0].Failure.Reason != "unincludable" {
		t.Errorf("the shunned order had the tries %+v", o.Tries)
	}
}

func TestLapsedCallsThatAReorgDropsGetNoopsAndTheRestRun(t *testing.T) {
	t.Parallel()
	c := startCluster(t, devnet.Options{Chains: []simchain.Config{slowToFinalize()}})
	var sound, lapsing []string
	orders := c.trades("trade", 30)
	for i := range orders {
		if i%5 != 0 {
			sound = append(sound, orders[i].Key)
			continue
		}
		lapsing = append(lapsing, orders[i].Key)
		orders[i].Preconditions = []client.Condition{{To: perps.Address, Data: perps.Price(1), Op: client.Gt, Value: "5"}}
	}
	before := must.Get(c.control().Status(c.ctx())).Head
	c.reach(client.Included, c.submit(orders...)...)
	c.setFaults(simchain.Faults{Halt: true})
	depth := must.Get(c.control().Status(c.ctx())).Head - before
	lapse := simchain.Outside{To: perps.Address, Data: perps.SetPrice(1, 5)}
	must.Get(c.control().Reorg(c.ctx(), simchain.Reorg{Depth: depth, Orphans: simchain.OrphansForgotten, First: []simchain.Outside{lapse}}))
	c.setFaults(simchain.Faults{})
	eventually(t, "the sound orders have run again", func() bool { return c.fills() == len(sound) })
	must.Get(c.control().Mine(c.ctx(), int(slowToFinalize().FinalityDepth)))
	c.reach(client.Confirmed, sound...)
	for _, key := range lapsing {
		c.fails(key, "precondition_failed")
	}
}

func slowToFinalize() simchain.Config {
	chain := simchain.Default(simulatedID)
	chain.FinalityDepth = 100
	return chain
}
