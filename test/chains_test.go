package test_test

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/params"

	"github.com/kestrel-perps/kestrel/client"
	"github.com/kestrel-perps/kestrel/internal/lab/devnet/devnettest"
	"github.com/kestrel-perps/kestrel/internal/lab/perps"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
)

// scenarios run on every kind of node. What each returns is then audited against the chain.
var scenarios = map[string]func(*node) *dev{
	"main job":       mainJob,
	"fee bump":       feeBump,
	"live fee bump":  liveFeeBump,
	"tip spike":      tipSpike,
	"no-ops":         noops,
	"reorg":          reorg,
	"dead holder":    deadHolder,
	"lost replies":   lostReplies,
	"wrong chain ID": wrongChainID,
	"slow node":      slowNode,
	"automine":       automine,
	"outage":         outage,
	"finalized tag":  finalizedTag,
}

func TestOnChainsThatWeDidNotWrite(t *testing.T) {
	t.Parallel()
	for kind, start := range nodes {
		for name, scenario := range scenarios {
			t.Run(kind+"/"+name, func(t *testing.T) {
				t.Parallel()
				scenario(start(t)).audit()
			})
		}
	}
}

func (d *dev) payments(prefix string, count int) (orders []client.Request) {
	for i := range count {
		orders = append(orders, client.Request{Key: fmt.Sprint(prefix, "-", i), ChainID: d.chainID(), To: payee, Value: client.Int(int64(1000 + i))})
	}
	return orders
}

// mainJob runs the default shape. Its orders arrive before its funds do.
func mainJob(n *node) *dev {
	n.keepMining()
	d := startDev(n, n.url, "--confirmations", "2", "--stores", "3", "--signers", "2", "--executors", "3", "--keys", "4")
	good := append(d.trades("trade", 400), d.payments("pay", 100)...)
	untrue, reverts, trapped := d.trade("untrue"), d.trade("reverts"), d.trade("trapped")
	untrue.Preconditions[0].Op = client.Lt
	reverts.Data = perps.Execute(perps.KeyHash(reverts.Key), trader, 0, 0, 0)
	trapped.Data, trapped.GasLimit = perps.Trap(perps.KeyHash(trapped.Key), false), 100_000
	trapped.Simulate = new(false)
	d.submit(untrue, reverts, trapped)
	keys := d.submit(good...)
	d.lanesSay("unfunded")
	d.unsigned(keys[0])

	n.fund(d.info.Addresses)
	d.reach(client.Confirmed, keys...)
	d.fails("untrue", "precondition_failed")
	contains(n.t, d.fails("reverts", "simulation_reverted").Failure.Detail, "zero size")
	d.fails("trapped", "reverted")
	// Under the race detector, reading all 500 back from disk takes longer than an executor waits for its store.
	for batch := range slices.Chunk(good, 50) {
		for _, again := range must.Get(d.api.SubmitBatch(d.ctx(), batch)) {
			if again.Status != 200 || again.Order.State != client.Confirmed {
				n.t.Fatalf("a repeat was answered %+v", again)
			}
		}
	}

	stop := d.trade("stop")
	stop.Trigger = &client.Condition{To: perps.Address, Data: perps.Price(1), Op: client.Lte, Value: "5"}
	d.submit(stop)
	n.send(1, types.DynamicFeeTx{To: &perps.Address, Data: perps.SetPrice(1, 5), Gas: 100_000})
	d.reach(client.Confirmed, stop.Key)
	return d
}

// feeBump crowds calls out of full blocks until the base fee is above all that they offered.
// Meanwhile Kestrel cannot reach the node, or its first bump would leave room for an original.
func feeBump(n *node) *dev {
	endpoint := n.proxy()
	d := startFunded(n, endpoint.URL, "--confirmations", "1")
	keys := d.submit(d.trades("crowded", 10)...)
	d.delivered("", keys...)
	endpoint.down.Store(true)
	d.lanesSay("chain_unreachable")
	for _, key := range keys {
		for offered := d.order(key).Attempts[0].MaxFeePerGas.Big(); n.head().BaseFee.Cmp(offered) <= 0; {
			n.mineFull()
		}
	}
	endpoint.down.Store(false)
	d.delivered("fee_bump", keys...)
	n.keepMining()
	for _, key := range keys {
		if o := d.reach(client.Confirmed, key); o.TxHash == o.Attempts[0].TxHash {
			n.t.Errorf("%s confirmed without its bump", key)
		}
	}
	return d
}

// liveFeeBump has Kestrel watch the base fee rise. With one order, no bump makes room for another's original.
func liveFeeBump(n *node) *dev {
	d := startFunded(n, n.url, "--confirmations", "1")
	key := d.submit(d.trade("crowded"))[0]
	d.delivered("", key)
	original := d.order(key).Attempts[0]
	for n.head().BaseFee.Cmp(original.MaxFeePerGas.Big()) <= 0 {
		n.mineFull()
	}
	n.mineFull()
	d.delivered("fee_bump", key)
	n.keepMining()
	if d.reach(client.Confirmed, key).TxHash == original.TxHash {
		n.t.Errorf("%s confirmed without its bump", key)
	}
	return d
}

// tipSpike has the node suggest a tip above the ceiling, though its blocks have room.
func tipSpike(n *node) *dev {
	tipped := func(tip int64) {
		n.send(tip, types.DynamicFeeTx{To: &bank, Gas: params.TxGas})
		n.mine()
	}
	endpoint := n.proxy()
	d := startFunded(n, endpoint.URL, "--confirmations", "0", "--keys", "1")
	eventually(n.t, "the node suggests a high tip", func() bool {
		tipped(250)
		return must.Get(n.SuggestGasTipCap(d.ctx())).Int64() > 200*params.GWei
	})
	// One reading may have begun before the spike. The next is reported before a third begins.
	before := endpoint.suggestions.Load()
	eventually(n.t, "Kestrel has heard of it", func() bool { return endpoint.suggestions.Load() >= before+3 })
	key := d.submit(d.trade("thrifty"))[0]
	d.delivered("", key)
	if tip := d.order(key).Attempts[0].MaxPriorityFeePerGas.Big(); tip.Int64() >= params.GWei {
		n.t.Errorf("it offers a tip of %s wei", tip)
	}
	n.keepMining()
	d.reach(client.Confirmed, key)
	return d
}

// noops stops calls that the node has pooled, with another behind them on the same lane.
func noops(n *node) *dev {
	d := startFunded(n, n.url, "--confirmations", "1", "--keys", "1")
	expires := d.trade("expires")
	expires.ExpiresAt = time.Now().Add(10 * time.Second)
	d.submit(expires, d.trade("cancelled"), d.trade("behind"))
	d.delivered("", "expires", "cancelled", "behind")
	if result := must.Get(d.api.Cancel(d.ctx(), "cancelled")); result.Status != 202 {
		n.t.Fatalf("cancelling a pooled call was answered %+v", result)
	}
	d.delivered("noop", "cancelled", "expires")
	n.keepMining()
	d.fails("cancelled", "cancelled")
	d.fails("expires", "expired")
	d.reach(client.Confirmed, "behind")
	return d
}

// reorg takes away included orders. The node forgets them, so only Kestrel can send them again.
func reorg(n *node) *dev {
	const confirmations = 12
	d := startFunded(n, n.url, "--confirmations", fmt.Sprint(confirmations))
	keys, keep := d.submit(append(d.trades("trade", 30), d.payments("pay", 10)...)...), n.head().Number.Uint64()
	d.signed(keys...)
	d.delivered("", keys...)
	n.mine()
	orphan := d.reach(client.Included, keys...).BlockHash
	for n.head().Number.Uint64() < keep+confirmations-1 {
		n.mine()
	}
	n.reorg(keep)
	eventually(n.t, "the reorg shows", func() bool { return d.order(keys[len(keys)-1]).BlockHash != orphan })
	n.keepMining()
	d.reach(client.Confirmed, keys...)
	return d
}

// deadHolder kills an executor that has calls in the pool and more to sign.
func deadHolder(n *node) *dev {
	d := startFunded(n, n.url, "--confirmations", "1")
	keys := d.submit(d.trades("trade", 300)...)
	signer := d.reach(client.Sent, keys[0]).Signer
	var holder string
	eventually(n.t, "its lane has a holder", func() bool {
		holder = must.Get(d.api.Lane(d.ctx(), d.chainID(), signer)).Holder
		return holder != ""
	})
	d.kill(holder)
	n.keepMining()
	d.reach(client.Confirmed, keys...)
	return d
}

// lostReplies has only plain HTTP, and loses the reply to 2% of sends.
func lostReplies(n *node) *dev {
	endpoint := n.proxy()
	endpoint.loseEvery.Store(50)
	d := startFunded(n, endpoint.URL, "--confirmations", "1")
	n.keepMining()
	for round := range 20 {
		d.reach(client.Sent, d.submit(d.trades(fmt.Sprint("round-", round), 15)...)...)
	}
	d.reach(client.Confirmed, d.keys...)
	if endpoint.lost.Load() < 2 {
		n.t.Errorf("only %d replies were lost", endpoint.lost.Load())
	}
	return d
}

// slowNode cannot check a full batch within max_check_age, so a backlog needs smaller ones. So do
// the rechecks after a reorg.
func slowNode(n *node) *dev {
	const backlog = 64
	endpoint := n.proxy()
	endpoint.checkTime.Store(int64(15 * time.Millisecond))
	d := startFunded(n, endpoint.URL, "--confirmations", fmt.Sprint(backlog), "--keys", "1")
	keys, keep := d.submit(d.trades("backlog", backlog)...), n.head().Number.Uint64()
	// A lane signs no more while its first call has long gone unmined. No block becomes final meanwhile.
	for _, key := range keys {
		if d.order(key).State != client.Included {
			d.delivered("", key)
			n.mine()
			d.reach(client.Included, key)
		}
	}
	n.reorg(keep)
	n.keepMining()
	d.reach(client.Confirmed, keys...)
	return d
}

// wrongChainID has the first of three endpoints serve another chain: from the start, and then only
// once the cluster is up.
func wrongChainID(n *node) *dev {
	wrong, right, spare := n.proxy(), n.proxy(), n.proxy()
	all := wrong.URL + "," + right.URL + "," + spare.URL
	wrong.otherChain.Store(true)
	output, err := exec.Command(devnettest.Binary(n.t), "dev", "--dir", n.t.TempDir(), "--rpc", all).CombinedOutput()
	contains(n.t, fmt.Sprint(string(output), err), "its endpoints are on chains 2989 and", "exit status")

	wrong.down.Store(true)
	d := startFunded(n, all, "--confirmations", "1")
	wrong.down.Store(false)
	eventually(n.t, "an executor names the endpoint's chain", func() bool {
		return strings.Contains(string(must.Get(os.ReadFile(filepath.Join(d.dir, "logs", "executor-1.log")))), "its chain ID is 2989")
	})
	n.keepMining()
	d.confirm(d.trades("before", 20)...)
	right.down.Store(true)
	spare.down.Store(true)
	d.lanesSay("chain_unreachable")
	keys := d.submit(d.trades("during", 20)...)
	d.unsigned(keys...)
	right.down.Store(false)
	eventually(n.t, "status says that one endpoint is too few", func() bool {
		return slices.ContainsFunc(must.Get(d.api.Status(d.ctx())).Warnings, func(w client.Warning) bool { return w.Kind == "endpoints_too_few" })
	})
	d.unsigned(keys...)
	spare.down.Store(false)
	d.reach(client.Confirmed, keys...)
	if wrong.sends.Load() > 0 || wrong.calls.Load() > 0 {
		n.t.Errorf("the other chain was sent %d transactions and %d calls", wrong.sends.Load(), wrong.calls.Load())
	}
	return d
}

// automine makes no empty block, so nothing may wait for one.
func automine(n *node) *dev {
	n.automine()
	d := startDev(n, n.url, "--confirmations", "0")
	d.lanesSay("unfunded")
	n.fund(d.info.Addresses)
	d.confirm(d.trade("alone"))
	d.confirm(d.trades("burst", 300)...)
	untrue := d.trade("untrue")
	untrue.Preconditions[0].Op = client.Lt
	d.submit(untrue)
	d.fails(untrue.Key, "precondition_failed")
	return d
}

// outage has the only endpoint down at the start, and later while calls are in flight.
func outage(n *node) *dev {
	endpoint := n.proxy()
	endpoint.down.Store(true)
	output, err := exec.Command(devnettest.Binary(n.t), "dev", "--dir", n.t.TempDir(), "--rpc", endpoint.URL).CombinedOutput()
	contains(n.t, fmt.Sprint(string(output), err), "no endpoint told its chain ID", "exit status")

	endpoint.down.Store(false)
	d := startFunded(n, endpoint.URL, "--confirmations", "1")
	d.signed(d.submit(d.trades("before", 40)...)...)
	endpoint.down.Store(true)
	d.lanesSay("chain_unreachable")
	during := d.submit(d.trades("during", 40)...)
	for range 40 {
		n.mine()
	}
	d.unsigned(during...)
	endpoint.down.Store(false)
	n.keepMining()
	d.reach(client.Confirmed, d.keys...)
	return d
}

// TestAnvilAsNewcomersRunIt has each mode confirm an order, or say what it waits for.
func TestAnvilAsNewcomersRunIt(t *testing.T) {
	t.Parallel()
	for _, mode := range []struct {
		anvil, dev string
		// blocks is how many must be mined by hand on top of the order's.
		blocks int
	}{
		{"", "--confirmations 0", 0},
		{"", "--confirmations 1", 1},
		{"", "--confirmations 3", 3},
		{"", "", 64},
		{"--block-time 1", "--confirmations 0", 0},
		{"--block-time 1", "--confirmations 3", 0},
		{"--no-mining", "--confirmations 0", 0},
	} {
		t.Run(fmt.Sprintf("anvil %s, dev %s", mode.anvil, mode.dev), func(t *testing.T) {
			t.Parallel()
			n := startAnvil(t, strings.Fields(mode.anvil)...)
			d := startDev(n, n.url, strings.Fields(mode.dev)...)
			keys := d.submit(d.trade("first"))
			d.lanesSay("unfunded")
			for _, address := range d.info.Addresses {
				n.call(nil, "anvil_setBalance", address, (*hexutil.Big)(coins(1))) // It makes no block.
			}
			if mode.anvil == "--no-mining" {
				eventually(t, "a lane says why it waits", func() bool { return strings.Contains(d.kestrel("lanes"), "it is not being mined") })
				n.mine()
			}
			if d.reach(client.Included, keys...); mode.blocks > 0 {
				contains(t, d.output(), "--confirmations 0")
				contains(t, d.kestrel("order", "first"), "block 1 to become final")
				contains(t, d.kestrel("orders"), "block 1 is not final yet")
			}
			for range mode.blocks {
				n.mine()
			}
			d.reach(client.Confirmed, keys...)
			d.audit()
		})
	}
}

// People reset their test chain and keep their cluster, whose journal is then of another history.
func TestAChainThatWasResetIsNotCalledHealthy(t *testing.T) {
	t.Parallel()
	n := startAnvil(t)
	d := startDev(n, n.url, "--confirmations", "0")
	var start string
	n.call(&start, "evm_snapshot")
	n.fund(d.info.Addresses)
	d.confirm(d.trade("before"))
	n.call(nil, "evm_revert", start)
	d.lanesSay("chain_unreachable")
	d.unsigned(d.submit(d.trade("after"))...)
	for range 10 {
		n.mine()
	}
	d.lanesSay("halted")
}

// finalizedTag leaves finality to the node, whose tag trails by up to 64 blocks.
func finalizedTag(n *node) *dev {
	d := startFunded(n, n.url)
	keys := d.submit(d.trade("trade"))
	d.delivered("", keys...)
	n.mine()
	if o := d.reach(client.Included, keys...); o.State != client.Included {
		n.t.Fatalf("the order did not wait for the tag: %+v", o)
	}
	for range 64 {
		n.mine()
	}
	d.reach(client.Confirmed, keys...)
	return d
}
