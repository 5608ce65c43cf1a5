package bench

import (
	"context"
	"runtime"
	"slices"
	"time"

	"github.com/kestrel-perps/kestrel/internal/lab/devnet"
	"github.com/kestrel-perps/kestrel/internal/lab/load"
	"github.com/kestrel-perps/kestrel/internal/lab/simchain"
)

var (
	keptPace    = atLeast("pace", 0.98)
	smallStores = atMost("roles.store.peak_node_mib", 4096)
	oneSecond   = []goal{atMost("ready_max_ms", 1000)}
	unstuck     = []goal{atMost("cleared_ms", 5000), atMost("later_orders_p99_ms", 50)}
)

func p99(limit float64) goal { return atMost("ready_p99_ms", limit) }

func one(s scenario) []scenario { return []scenario{s} }

var cases = slices.Concat(roomyCases, tailCases, promptCases, lapseCases, historyCases, fullCases(), realCases())

var roomyCases = []benchCase{
	{name: "T1", title: "Steady load", scenarios: one(scenario{goals: []goal{p99(25), atMost("rpc_calls_per_order", 7), keptPace}})},
	{name: "T2", title: "12,000 more orders at one instant", scenarios: one(scenario{
		plan:     func(p *plan) { p.Orders = 12_000 },
		episodes: []episode{{name: "burst", play: cascade, goals: []goal{atMost("burst_ready_max_ms", 400)}}},
	})},
	{name: "T3", title: "One node or endpoint killed, paused or cut off", scenarios: []scenario{
		{name: "signals", plan: func(p *plan) { inTurns(p); p.spare = true }, episodes: failures(victim.failsOver, killed, paused)},
		{name: "partitions", plan: func(p *plan) { inTurns(p); p.routed, p.spare = true, true }, episodes: failures(victim.failsOver, cutOff)},
		{name: "links", plan: func(p *plan) { inTurns(p); p.routed = true }, episodes: partialCuts(oneSecond)},
	}},
	{name: "T4", title: "2% of sends hang, and half of those never arrive", scenarios: one(scenario{
		episodes: throughout("hanging-sends", "every chain",
			simchain.Faults{Send: simchain.SendFaults{HangLanded: 0.01, HangLost: 0.01}}, simchain.EndpointFaults{}),
		goals: []goal{p99(100)},
	})},
	{name: "T5", title: "A stuck nonce on a lane that carries 200 orders/s", scenarios: []scenario{
		{
			name: "five-keys", plan: func(p *plan) { p.Layout.Keys, p.Seconds = 5, 30*len(p.episodes) },
			episodes: []episode{stuckNonce("dropped", drop, unstuck...), stuckNonce("underpriced", underprice, unstuck...)},
		},
		{
			name: "one-key", plan: func(p *plan) { p.Layout.Keys, p.Rate, p.Seconds = 1, 600, 30 },
			episodes: []episode{{name: "held", play: holdOnlyKey, goals: []goal{atMost("ready_after_release_ms", 2000)}}},
		},
	}},
	{name: "T6", title: "Every executor killed and restarted with 10,000 transactions pending", scenarios: one(scenario{
		plan: func(p *plan) { p.Orders = 10_000 },
		episodes: []episode{{
			name: "restart", play: restartExecutors, goals: []goal{atMost("new_orders_ready_ms", 1000), atMost("reconciled_ms", 5000)},
		}},
	})},
	{name: "T7", title: "A fee spike, and a reorg of 3 blocks every 10 s", scenarios: one(scenario{
		episodes: throughout("spike-and-reorgs", "every chain; fees rise a quarter in", simchain.Faults{
			FeeSpike:   simchain.FeeSpike{BaseFeeFactor: 100, TipFloorFactor: 10, Ramp: simchain.Duration(5 * time.Second)},
			ReorgEvery: simchain.Duration(10 * time.Second), Reorg: simchain.Reorg{Depth: 3, Orphans: simchain.OrphansMixed},
		}, simchain.EndpointFaults{}),
		goals: []goal{p99(1000), atMost("fee_ratio_p90", 2.999)},
	})},
	{name: "T8", title: "Signing takes 100 ms, and RPC round trips 20 ms", scenarios: one(scenario{
		plan: func(p *plan) { p.Set["tuning.sign_delay"] = "100ms" },
		episodes: throughout("slow-rpc", "every endpoint",
			simchain.Faults{}, simchain.EndpointFaults{Delay: simchain.Duration(20 * time.Millisecond)}),
		goals: []goal{p99(250), keptPace},
	})},
	{name: "T9", title: "100 million keys already stored", scenarios: one(scenario{
		plan: fullStores, goals: []goal{p99(25), keptPace, smallStores},
	})},
	{name: "T10", title: "Ten times the load", scenarios: one(scenario{
		plan:  func(p *plan) { tenfold(p); p.Seconds = 120 },
		goals: []goal{p99(150), keptPace, atLeast("orders_per_core", 2000)},
	})},
	{name: "frozen", title: "Ten times the load, and every node and chain is frozen for a second", scenarios: one(scenario{
		plan:     func(p *plan) { tenfold(p); p.Seconds = 30 },
		episodes: []episode{{name: "freeze", play: freeze, goals: []goal{atMost("recovery_ms", 3000)}}},
	})},
	{
		name: "T11", title: "The highest rate carried by one shard, and by four",
		scenarios: []scenario{shards("one-shard", 1), shards("four-shards", 4)},
		compare:   compareShards, goals: []goal{atLeast("shard_gain", 3.2)},
	},
	{name: "T12", title: "A small cluster at a small rate", scenarios: one(scenario{
		plan:  func(p *plan) { p.Rate, p.Bare, p.Layout.Shape = 200, true, "small" },
		goals: []goal{p99(6), atMost("kestrel_cores", 0.7), keptPace},
	})},
	{name: "triggers", title: "A million resting stops, of which one price move fires 12,000", scenarios: one(scenario{
		plan: func(p *plan) { p.Resting, p.Orders, p.Seconds = 1_000_000, 12_000, 20 }, prepare: fillBook,
		episodes: []episode{{name: "price-move", play: crash, goals: []goal{atMost("fired_ready_max_ms", 750)}}},
		goals:    []goal{atMost("reads_per_block_and_shard", load.Markets)},
	})},
	{name: "idle", title: "No orders: CPU, memory and RPC use", scenarios: one(scenario{
		plan: func(p *plan) { p.Rate, p.Seconds = 0, 30 },
	})},
	{name: "slow-finality", title: "A million included orders wait for finality", scenarios: one(scenario{
		plan: func(p *plan) {
			p.Rate, p.Seconds = 10_000, 102
			p.finality = func(load time.Duration) time.Duration { return load + 5*time.Second }
		},
		prepare: countIncluded, goals: []goal{p99(100), smallStores},
	})},
	{name: "catch-up", title: "A wiped store catches up on 100 million keys under steady load", scenarios: one(scenario{
		plan: fullStores, goals: []goal{p99(25), keptPace, smallStores},
		episodes: []episode{{
			name: "store-wiped", play: wipeStore, goals: []goal{atMost("caught_up_ms", millis(overtime)), atLeast("disk_regained", 0.8)},
		}},
	})},
	{name: "anvil", title: "Outside chains: the wait ends when a proxy in front of them receives the transaction", scenarios: []scenario{
		{name: "healthy", plan: outside(0), goals: []goal{keptPace}},
		{name: "replies-lost", plan: outside(0.02), goals: []goal{keptPace}},
	}},
	{name: "rig", title: "The generator and the chains, with a stand-in for Kestrel that keeps nothing", scenarios: one(scenario{
		plan: func(p *plan) {
			tenfold(p)
			p.Seconds, p.mix, p.Layout = 20, unfailing, devnet.Layout{Shape: "small"}
		},
		prepare: standIn, goals: []goal{p99(25), keptPace},
	})},
	backupCase,
	retentionCase,
}

// unfailing is the mix of the cases whose audit expects every order to take effect.
var unfailing = load.Mix{load.Estimated: load.Standard()[load.Estimated]}

func inTurns(p *plan) { p.leastTurn, p.Seconds = 6*time.Second, 8*len(p.episodes) }

func fullStores(p *plan) { p.StoredKeys = 100_000_000 }

func tenfold(p *plan) {
	p.Rate, p.traders, p.Layout.Keys = 10*standardRate, 10*load.DefaultTraders, 160
	p.Requests = Gathered
}

func shards(name string, count int) scenario {
	return scenario{
		name: name, episodes: []episode{{name: name, play: ramp, atOnce: true}},
		plan: func(p *plan) {
			tenfold(p)
			p.Rate, p.Seconds, p.Layout.Shards, p.stages, p.peak = 12_000, 5*rampSteps, count, rampStages, 4
		},
	}
}

func outside(replyLoss float64) func(*plan) {
	return func(p *plan) {
		p.outside, p.replyLoss, p.mix, p.Rate, p.Seconds = true, replyLoss, unfailing, 500, 30
		p.Layout = devnet.Layout{Shape: "small", Keys: 16, Confirmations: new(uint64(2))}
	}
}

// demo has no goal but its audit, since it must pass on any machine.
var demo = benchCase{name: "demo", title: "A short cascade while nodes fail", scenarios: one(scenario{
	plan: func(p *plan) {
		const ratePerCore, outageTurn = 100, 4
		p.Rate = min(standardRate, ratePerCore*runtime.GOMAXPROCS(0))
		p.Layout.Shape, p.Orders, p.Seconds = "small", 2*p.Rate, outageTurn*len(p.episodes)
	},
	episodes: []episode{
		{name: "cascade", play: cascade},
		failure(leader, killed, outage/2), failure(holder, paused, outage/2), failure(signer, killed, outage/2),
	},
})}

// Demo runs a short cascade, sized to this machine, on a small cluster whose nodes it kills and pauses.
func Demo(ctx context.Context, o Options) (*Result, error) { return demo.run(ctx, o) }
