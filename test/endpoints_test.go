package test_test

import (
	"fmt"
	"os/exec"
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
	"github.com/kestrel-perps/kestrel/internal/node/config"
)

// lie makes endpoint 0 lie, or with "" stop.
func (c *cluster) lie(lie simchain.Lie) {
	c.t.Helper()
	faults := simchain.EndpointFaults{Lie: lie}
	if lie == simchain.LieFork { // Of two blocks at one height, the later is taken for the head.
		faults.Delay = simchain.Duration(40 * time.Millisecond)
	}
	must.Do(c.t, c.control().SetEndpointFaults(c.ctx(), 0, faults))
}

// awaitEndpointWarning waits for a warning of a kind about endpoint 0. With no kind, it waits until there is none.
func (c *cluster) awaitEndpointWarning(kind string) {
	c.t.Helper()
	eventually(c.t, "status warns of "+kind, func() bool {
		status, err := c.api.Status(c.ctx())
		if err != nil {
			return false
		}
		about := slices.DeleteFunc(status.Warnings, func(w client.Warning) bool { return !strings.HasPrefix(w.Detail, "RPC endpoint") })
		for _, w := range about {
			if strings.Contains(w.Detail, strings.TrimPrefix(c.info.Chains[0].RPC[0], "http://")) {
				c.t.Fatal("a warning shows a URL:", w.Detail)
			}
		}
		return kind == "" && len(about) == 0 || slices.ContainsFunc(about, func(w client.Warning) bool {
			return w.Kind == kind && (strings.Contains(w.Detail, "endpoint 0") || strings.Contains(w.Detail, "[0 1]"))
		})
	})
}

// stops rest until the price halves.
func (c *cluster) stops(count int) (keys []string) {
	stops := c.trades("stop", count)
	for i := range stops {
		stops[i].Preconditions = nil
		stops[i].Trigger = &client.Condition{To: perps.Address, Data: perps.Price(0), Op: client.Lt, Value: client.Int(int64(perps.InitialPrice(0) / 2))}
	}
	return c.submit(stops...)
}

func (c *cluster) stillRest(keys []string) {
	c.t.Helper()
	for _, key := range keys {
		if o := c.order(key); o.State != client.Waiting {
			c.t.Fatalf("%s fired on a price that has not moved: %+v", key, o)
		}
	}
}

func startWithFarEndpoint(t *testing.T) *cluster { return startFar(t, simchain.Default(simulatedID)) }

func startWithSpareEndpoint(t *testing.T) *cluster {
	return startFar(t, simchain.Default(simulatedID).WithSpareEndpoint())
}

// The wrong endpoint is the nearest, which gets the reads.
func startFar(t *testing.T, chain simchain.Config) *cluster {
	c := startCluster(t, devnet.Options{Layout: devnet.Layout{Keys: 2}, Chains: []simchain.Config{chain}})
	for far := 1; far < len(chain.Endpoints); far++ {
		must.Do(t, c.control().SetEndpointFaults(c.ctx(), far, simchain.EndpointFaults{Delay: simchain.Duration(10 * time.Millisecond)}))
	}
	c.confirm(c.trades("before", 10)...)
	return c
}

func TestOrdersGoOnPastAnEndpointThatIsProvedWrong(t *testing.T) {
	t.Parallel()
	for _, lie := range []simchain.Lie{
		simchain.LieZero, simchain.LieRevert, simchain.LieEstimate, simchain.LieNextNonce, simchain.LieHugeNonce,
		simchain.LieStatus, simchain.LieOmit, simchain.LieAhead, simchain.LieBaseFee, simchain.LieFork,
	} {
		t.Run(string(lie), func(t *testing.T) {
			t.Parallel()
			c := startWithSpareEndpoint(t)
			stops := c.stops(20)
			c.lie(lie)
			c.confirm(c.trades("during", 50)...)
			c.stillRest(stops)
			round := 0
			eventually(t, "the endpoint is named", func() bool { // Wrong receipts show only while there are any.
				round++
				c.confirm(c.trade(fmt.Sprint("more-", round)))
				return c.logged("executor-1", "RPC endpoint 0 is not used")
			})
			c.lanesSay("healthy")

			c.lie("")
			c.awaitEndpointWarning("")
			must.Do(t, c.control().SetEndpointFaults(c.ctx(), 1, simchain.EndpointFaults{Down: true}))
			must.Get(c.control().MineOutside(c.ctx(), simchain.Outside{To: perps.Address, Data: perps.SetPrice(0, 1)}))
			c.reach(client.Included, stops...)
		})
	}
}

func TestOrdersWaitWhileNothingShowsWhichEndpointIsWrong(t *testing.T) {
	t.Parallel()
	for _, lie := range []simchain.Lie{simchain.LieContracts, simchain.LieUsedNonce} {
		t.Run(string(lie), func(t *testing.T) {
			t.Parallel()
			c := startWithFarEndpoint(t)
			c.lie(lie)
			during := c.submit(c.trades("during", 50)...)
			c.awaitEndpointWarning("endpoints_disagree")
			stops := c.stops(20)
			head := must.Get(c.control().Status(c.ctx())).Head
			eventually(t, "6 s of blocks are made", func() bool { return must.Get(c.control().Status(c.ctx())).Head > head+24 })
			c.lie("")
			c.reach(client.Confirmed, during...)
			c.confirm(c.trades("after", 10)...)
			c.stillRest(stops)
			c.lanesSay("healthy")
		})
	}
}

func TestOneEndpointCannotGetAStopSignedWhoseCallReverts(t *testing.T) {
	t.Parallel()
	c := startWithFarEndpoint(t)
	c.lie(simchain.LieSucceeds)
	decoy := c.trade("decoy") // Its estimates show the dispute, so the rest does not depend on speed.
	decoy.Data = perps.Execute(perps.KeyHash(decoy.Key), trader, 0, 0, 0)
	c.submit(decoy)
	c.awaitEndpointWarning("endpoints_disagree")
	sound := c.submit(c.trade("sound"))
	stop := c.trade("stop")
	stop.Trigger, stop.Preconditions, stop.GasLimit = &stop.Preconditions[0], nil, perps.OrderGas
	stop.Data = perps.Execute(perps.KeyHash(stop.Key), trader, 0, 0, 0)
	c.submit(stop)
	eventually(t, "the stop has been checked", func() bool { o := c.order("stop"); return o.LastCheck != nil || len(o.Attempts) > 0 })
	c.lie("")
	c.reach(client.Confirmed, sound...)
	if o := c.order("stop"); o.State.Ended() || len(o.Attempts) > 0 {
		t.Fatalf("the stop does not rest: %+v", o)
	}
}

func TestOneEndpointCannotMakeABlockFinal(t *testing.T) {
	t.Parallel()
	c := startWithFarEndpoint(t)
	c.lie(simchain.LieFinal)
	c.awaitEndpointWarning("endpoints_disagree")
	for round := range 5 {
		keys := c.submit(c.trades(fmt.Sprint("round", round), 20)...)
		c.reach(client.Included, keys...)
		for _, key := range keys {
			o := c.order(key)
			if final := must.Get(c.control().Status(c.ctx())).Finalized; o.State == client.Confirmed && o.BlockNumber > final {
				t.Fatalf("%s is confirmed in block %d, but only %d is final", key, o.BlockNumber, final)
			}
		}
		must.Get(c.control().Reorg(c.ctx(), simchain.Reorg{Depth: 3, Orphans: simchain.OrphansForgotten}))
	}
	c.reach(client.Confirmed, c.keys...)
	c.lanesSay("healthy")
}

func TestOrdersEndBesideASilentEndpoint(t *testing.T) {
	t.Parallel()
	for name, faults := range map[string]simchain.EndpointFaults{
		"paused": {Paused: true}, "frozen": {Lie: simchain.LieFrozen}, "without receipts": {NullReceipts: 1},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startWithSpareEndpoint(t)
			must.Do(t, c.control().SetEndpointFaults(c.ctx(), 0, faults))
			untrue := c.trade("untrue")
			untrue.Preconditions[0].Op = client.Lt
			c.submit(untrue)
			c.confirm(c.trades("during", 20)...)
			c.fails("untrue", "precondition_failed")
			if !c.logged("executor-1", "RPC endpoint 0 has given no") {
				c.awaitEndpointWarning("degraded")
			}
		})
	}
}

// The wrong endpoint passes its canaries, and is the quicker by more than any fixed patience.
func TestAWrongEndpointFiresNoStopBesideASlowOne(t *testing.T) {
	t.Parallel()
	for name, faults := range map[string]simchain.EndpointFaults{
		"250 ms slower": {Delay: simchain.Duration(250 * time.Millisecond)}, "two blocks behind": {Lag: 2},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startPatient(t, faults)
			stops := c.stops(20)
			c.confirm(c.trade("before"))
			c.lie(simchain.LieContracts)
			untrue := c.trade("untrue")
			untrue.GasLimit, untrue.Simulate = perps.OrderGas, new(false)
			untrue.Preconditions = []client.Condition{{To: perps.Address, Data: perps.Price(0), Op: client.Lt, Value: client.Int(1)}}
			c.submit(untrue)
			head := must.Get(c.control().Status(c.ctx())).Head
			eventually(t, "3 s of blocks are made", func() bool { return must.Get(c.control().Status(c.ctx())).Head > head+12 })
			c.stillRest(stops)
			if o := c.order("untrue"); len(o.Attempts) > 0 {
				t.Fatalf("a false precondition passed: %+v", o)
			}
			c.awaitEndpointWarning("endpoints_disagree")
			c.lie("")
			must.Get(c.control().MineOutside(c.ctx(), simchain.Outside{To: perps.Address, Data: perps.SetPrice(0, 1)}))
			c.reach(client.Confirmed, stops...)
		})
	}
}

// startWithEndpoints has one node of each role, and changes the chain's settings.
func startWithEndpoints(t *testing.T, change func(*config.ChainFile)) *cluster {
	return startCluster(t, devnet.Options{
		Layout:    devnet.Layout{Stores: 1, Signers: 1, Executors: 1, Keys: 2},
		Configure: func(f *config.File) { change(&f.Chains[0]) },
	})
}

func TestAURLThatIsListedTwiceIsOneOpinion(t *testing.T) {
	t.Parallel()
	c := startWithEndpoints(t, func(f *config.ChainFile) { f.RPC[1] = f.RPC[0] })
	c.awaitEndpointWarning("degraded")
	c.confirm(c.trade("first"))
}

func TestWithTwoEndpointsRequiredNoCallIsSignedOnOne(t *testing.T) {
	t.Parallel()
	c := startWithEndpoints(t, func(f *config.ChainFile) { f.MinEndpoints = new(2) })
	c.confirm(c.trade("before"))
	must.Do(t, c.control().SetEndpointFaults(c.ctx(), 0, simchain.EndpointFaults{Down: true}))
	during := c.submit(c.trade("during"))
	c.awaitEndpointWarning("degraded")
	c.awaitEndpointWarning("endpoints_too_few")
	c.awaitOrder("during", "has been checked", func(o *client.Order) bool { return o.LastCheck != nil || len(o.Attempts) > 0 })
	if o := c.order("during"); len(o.Attempts) > 0 {
		t.Fatalf("it does not wait: %+v", o)
	}
	must.Do(t, c.control().Heal(c.ctx()))
	c.reach(client.Confirmed, during...)
}

func TestOrdersEndBesideAnEndpointThatAnswersButDoesNotWork(t *testing.T) {
	t.Parallel()
	for name, faults := range map[string]simchain.EndpointFaults{
		"swallows sends":   {Send: simchain.SendFaults{Drop: 1}},
		"refuses sends":    {Send: simchain.SendFaults{ErrorLost: 1}},
		"stuck finality":   {FinalStuck: true},
		"only rate limits": {RateLimit: 0.01},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			start := startWithSpareEndpoint
			if faults.Send != (simchain.SendFaults{}) { // It still gives its opinion.
				start = startWithFarEndpoint
			}
			c := start(t)
			must.Do(t, c.control().SetEndpointFaults(c.ctx(), 0, faults))
			c.confirm(c.trades("during", 40)...)
			c.confirm(c.trades("later", 40)...)
		})
	}
}

func TestOrdersEndThroughEveryDialect(t *testing.T) {
	t.Parallel()
	for name, faults := range map[string]simchain.EndpointFaults{
		"a batch limit in other words": {Dialect: simchain.DialectWords, BatchLimit: 10},
		"a rate limit in other words":  {Dialect: simchain.DialectWords, RateLimit: 150},
		"one call a request":           {BatchLimit: 1},
		"the socket is ahead":          {Dialect: simchain.DialectSocketAhead},
		"no pending nonce":             {Dialect: simchain.DialectNoPending},
		"few methods":                  {Dialect: simchain.DialectFewMethods},
		"no price in receipts":         {Dialect: simchain.DialectNoPrice},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startInDialect(t, faults)
			stops := c.stops(10)
			c.confirm(c.trades("plain", 40)...)
			must.Get(c.control().MineOutside(c.ctx(), simchain.Outside{To: perps.Address, Data: perps.SetPrice(0, 1)}))
			c.reach(client.Confirmed, stops...)
		})
	}
}

// Bug 270. Blocks are slow, so that their count does not depend on the machine's speed.
func TestAnOrderIsPromptWhereNodesSuggestNoTip(t *testing.T) {
	t.Parallel()
	chain := simchain.Default(simulatedID)
	chain.TipFloor *= 10_000
	chain.BlockTime = simchain.Duration(time.Second)
	c := startOnChainInDialect(t, chain, simchain.EndpointFaults{Dialect: simchain.DialectFewMethods})
	c.lanesSay("healthy")
	keys := c.submit(c.trade("first"))
	before := must.Get(c.control().Status(c.ctx())).Head
	c.reach(client.Included, keys...)
	o := c.order("first")
	if o.BlockNumber > before+10 {
		t.Errorf("it took %d blocks, and may take 10", o.BlockNumber-before)
	}
}

func TestAChainWithoutABaseFeeIsNamed(t *testing.T) {
	t.Parallel()
	c := startInDialect(t, simchain.EndpointFaults{})
	c.confirm(c.trade("before"))
	must.Do(t, c.control().SetEndpointFaults(c.ctx(), simchain.AllEndpoints, simchain.EndpointFaults{Dialect: simchain.DialectLegacy}))
	c.awaitEndpointWarning("endpoint_wrong")
	c.lanesSay("chain_unreachable")
}

// startInDialect gives both endpoints the same faults from the start.
func startInDialect(t *testing.T, faults simchain.EndpointFaults) *cluster {
	return startOnChainInDialect(t, simchain.Default(simulatedID), faults)
}

func startOnChainInDialect(t *testing.T, chain simchain.Config, faults simchain.EndpointFaults) *cluster {
	chain.Endpoints[0].Faults, chain.Endpoints[1].Faults = faults, faults
	started := devnettest.Start(t, devnet.Options{Layout: devnet.Layout{Stores: 1, Signers: 1, Executors: 1, Keys: 8}, Chains: []simchain.Config{chain}})
	return &cluster{started, newUser(t, started.Info())}
}

// The staging fork has the chain's ID and contracts, is far ahead, and has another price.
func TestAURLOfAStagingForkFiresNoStop(t *testing.T) {
	t.Parallel()
	c := startWithEndpoints(t, func(*config.ChainFile) {})
	stops := c.stops(5)
	c.confirm(c.trade("before"))
	staging := must.Get(simchain.Start(simchain.Default(simulatedID), t.TempDir()))
	t.Cleanup(func() { _ = staging.Close() })
	must.Get(staging.Control().MineOutside(c.ctx(), simchain.Outside{To: perps.Address, Data: perps.SetPrice(0, 1)}))
	must.Get(staging.Control().Mine(c.ctx(), int(must.Get(c.control().Status(c.ctx())).Head)+40))
	list := func(url string) {
		editTOML(t, c.info.Config, func(f *config.File) { f.Chains[0].RPC[0] = url })
	}
	list(staging.URLs()[0])
	c.awaitEndpointWarning("endpoints_disagree")
	c.stillRest(stops)
	list(c.info.Chains[0].RPC[0])
	c.confirm(c.trade("after"))
	c.stillRest(stops)
}

func TestDoctorNamesWhatAnEndpointLacksAndSendsNothing(t *testing.T) {
	t.Parallel()
	c := startWithEndpoints(t, func(*config.ChainFile) {})
	doctor := func(faults simchain.EndpointFaults, sound bool, lines ...string) {
		t.Helper()
		must.Do(t, c.control().SetEndpointFaults(c.ctx(), 1, faults))
		output, err := exec.CommandContext(c.ctx(), devnettest.Binary(t), "doctor", "--config", c.info.Config).CombinedOutput()
		said := strings.Join(strings.Fields(string(output)), " ")
		if (err == nil) != sound || slices.ContainsFunc(lines, func(line string) bool { return !strings.Contains(said, line) }) {
			t.Errorf("it ended with %v, and should say %q:\n%s", err, lines, output)
		}
	}
	doctor(simchain.EndpointFaults{Dialect: simchain.DialectFewMethods, BatchLimit: 10}, true,
		"endpoint 0 ok receipts", "endpoint 1 warn receipts", "endpoint 1 warn eth_simulateV1", "endpoint 1 warn new heads", "all ok agreement", "all warn spare", "At most")
	doctor(simchain.EndpointFaults{Dialect: simchain.DialectNoOverrides}, false, "endpoint 0 ok overrides", "endpoint 0 ok reverts", "endpoint 1 FAIL overrides")
	doctor(simchain.EndpointFaults{Lie: simchain.LieZero}, false, "endpoint 0 ok state", "endpoint 1 FAIL state")
	if sends := must.Get(c.control().Status(c.ctx())).Calls["eth_sendRawTransaction"]; sends > 0 {
		t.Errorf("%d transactions were sent", sends)
	}
}
