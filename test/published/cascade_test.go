// Package published_test is cases R1, R3 and R7 of docs/benchmarks.md: cascades on contracts and nodes that we did not write. Start it with ./run.
package published_test

import (
	"context"
	"encoding/json"
	"flag"
	"maps"
	"math"
	"math/rand/v2"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/accounts/abi"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"

	"github.com/kestrel-perps/kestrel/client"
	"github.com/kestrel-perps/kestrel/internal/contracts"
	"github.com/kestrel-perps/kestrel/internal/lab/devnet"
	"github.com/kestrel-perps/kestrel/internal/lab/devnet/devnettest"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
	"github.com/kestrel-perps/kestrel/internal/node/config"
)

var (
	orders     = flag.Int("orders", 4000, "the size of each cascade")
	bookSize   = flag.Int("book", 0, "the sound loans whose orders rest beside a cascade on Aave")
	blockTime  = flag.Duration("block-time", 2*time.Second, "the time between blocks")
	blockGas   = flag.Uint64("block-gas", 30_000_000, "each block's gas limit")
	seed       = flag.Uint64("seed", uint64(rand.Uint32()), "decides the orders' sizes and markets")
	nodes      = flag.String("nodes", "", "another build for the cluster's nodes, by its absolute path")
	enforced   = flag.Bool("enforced", false, "declare that Aave enforces each loan's trigger")
	declared   = flag.Bool("declared", false, "declare that the guarded venue reverts without gas")
	lift       = flag.Float64("lift", 0, "the chain's max_fee_lift, in place of its default")
	resultFile = flag.String("result", "", "where to write the JSON")
)

// comparison is one cascade, both ways.
type comparison struct {
	Plain    cost    `json:"plain"`
	Guarded  cost    `json:"guarded"`
	GasRatio float64 `json:"gas_ratio"`
	// BlocksOver is by how much the guarded cascade passes half the blocks that the plain one's gas would fill, and one.
	BlocksOver float64 `json:"blocks_over"`
}

var venues = map[string]func(*node) venue{"aave": deployAave, "pools": deployUniswap}

// BenchmarkGas sets a guarded cascade beside a plain one, with nothing between the cluster and the node.
func BenchmarkGas(b *testing.B) {
	onEachNode(b, func(b *testing.B, kind string, start func(*testing.B) *node) {
		b.Run("guard", func(b *testing.B) { result[kind+"_guard"] = weighGuard(start(b)) })
		for _, name := range slices.Sorted(maps.Keys(venues)) {
			b.Run(name, func(b *testing.B) { result[kind+"_"+name] = compare(b, start, venues[name]) })
		}
	})
}

// result gathers the figures of every case that has run.
var result = map[string]any{}

// onEachNode runs a case on anvil and on go-ethereum, and saves the result.
func onEachNode(b *testing.B, run func(b *testing.B, kind string, start func(*testing.B) *node)) {
	if *resultFile == "" {
		b.Skip("test/published/run installs the contracts, and starts this")
	}
	maps.Copy(result, map[string]any{"seed": *seed, "orders": *orders, "book": *bookSize, "block_gas": *blockGas, "block_time": blockTime.String(), "declared": *declared})
	b.Run("anvil", func(b *testing.B) { run(b, "anvil", startAnvil) })
	b.Run("geth", func(b *testing.B) { run(b, "geth", startGeth) })
	must.Do(b, os.WriteFile(*resultFile, append(must.Get(json.Marshal(result)), '\n'), 0o600))
}

func compare(b *testing.B, start func(*testing.B) *node, deploy func(*node) venue) (c comparison) {
	b.Run("plain", func(b *testing.B) { c.Plain = cascade(start(b), deploy, false) })
	b.Run("guarded", func(b *testing.B) { c.Guarded = cascade(start(b), deploy, true) })
	if c.Plain.Gas > 0 && c.Guarded.Gas > 0 {
		c.GasRatio = math.Round(1000*float64(c.Guarded.Gas)/float64(c.Plain.Gas)) / 1000
		filled := math.Ceil(float64(c.Plain.Gas) * float64(*orders) / float64(*blockGas))
		c.BlocksOver = float64(c.Guarded.Blocks) - filled/2 - 1
	}
	return c
}

// cascade rests a venue's orders on a new cluster, moves the price, and reads from the chain what followed.
func cascade(n *node, deploy func(*node) venue, guarded bool) cost {
	v := deploy(n)
	ctx, cancel := context.WithTimeout(n.b.Context(), 2*patience)
	defer cancel()
	api := startCluster(ctx, n, v, route{rpc: []string{n.url}, guarded: guarded})
	n.rest(ctx, api, v)

	v.crash()
	crashedIn := n.head() + 1
	n.mineUntil("every order has ended", func() bool { return unended(ctx, api) == len(v.book) })
	paid, trades := n.tally(v, crashedIn, guarded)
	for trader := range v.orders {
		o := must.Get(api.Order(ctx, keyOf(trader)))
		if o.State != client.Confirmed || !slices.Equal(trades[trader], []common.Hash{o.TxHash}) {
			n.b.Fatalf("%s is %s in %s (%+v), and traded in %v", o.Key, o.State, o.TxHash, o.Failure, trades[trader])
		}
	}
	return paid
}

// One order in cappedEvery gives a max_fee, which would pay for ten liquidations at 500 gwei.
const cappedEvery = 10

var generousFee = units(15, 17)

// rest submits a venue's orders, and returns once the cluster is ready for them to fire.
func (n *node) rest(ctx context.Context, api *client.Client, v venue) {
	var requests []client.Request
	all, chainID := map[common.Address]client.Request{}, n.chainID()
	maps.Copy(all, v.orders)
	maps.Copy(all, v.book)
	for trader, request := range all {
		request.Key, request.ChainID = keyOf(trader), chainID
		if len(requests)%cappedEvery == 0 {
			request.MaxFee = client.Big(generousFee)
		}
		requests = append(requests, request)
	}
	must.Get(api.SubmitBatch(ctx, requests))
	const restingBlocks, bookRound = 2, 15 * time.Second
	calmUntil := n.head() + restingBlocks
	if len(v.book) > 0 { // The cluster has then read all of it.
		calmUntil += uint64(bookRound / *blockTime)
	}
	n.mineUntil("every lane is healthy", func() bool {
		return n.head() >= calmUntil && !slices.ContainsFunc(must.Get(api.Lanes(ctx)), func(l client.Lane) bool { return l.Health != client.Healthy })
	})
}

func keyOf(trader common.Address) string { return "{" + trader.Hex() + "}close" }

// route is how a cluster reaches the node and the venue.
type route struct {
	rpc            []string
	guarded, views bool
}

// startCluster returns once the guard and each key hold the venue's token, and have approved it.
func startCluster(ctx context.Context, n *node, v venue, r route) *client.Client {
	guard := n.deployGuard()
	n.cluster = devnettest.Start(n.b, devnet.Options{
		Binary: *nodes,
		Layout: devnet.Layout{RPC: [][]string{r.rpc}, Confirmations: new(uint64(1)), Allow: []common.Address{v.spender, v.token.address}},
		Configure: func(file *config.File) {
			chain := &file.Chains[0]
			chain.BlockTime, chain.Guard, chain.Allow[0].Guarded = &config.Duration{Value: *blockTime}, new(config.Address(guard)), r.guarded
			chain.Allow[0].Batched, chain.Allow[0].RevertsWithoutGas = r.guarded, r.guarded && *declared
			if *gasLimit != 0 { // The resolvers give none.
				chain.Allow[0].GasLimit = gasLimit
			}
			if *lift != 0 {
				chain.MaxFeeLift = lift
			}
			if r.views {
				chain.ViewGas = new(uint32(300_000))
			}
		},
	})
	info := n.cluster.Info()
	api := must.Get(client.New(client.Config{URLs: info.API, Token: info.Token}))
	n.b.Cleanup(api.Close)

	approve := v.token.data("approve", v.spender, abi.MaxUint256)
	asOwner := func(data []byte) { n.send(n.admin, types.DynamicFeeTx{To: &guard, Data: data, Gas: smallGas}) }
	v.token.mint(guard)
	asOwner(contracts.CallAsGuard(v.token.address, zero, approve))
	var approvals []client.Request
	for _, key := range info.Addresses {
		n.fund(units(100, 18), key)
		v.token.mint(key)
		asOwner(contracts.SetKeeper(key, true))
		approvals = append(approvals, client.Request{Key: "approve-" + key.Hex(), ChainID: n.chainID(), Signer: key, To: v.token.address, Data: approve})
	}
	n.settle()
	must.Get(api.SubmitBatch(ctx, approvals))
	n.mineUntil("the keys have approved the venue", func() bool { return unended(ctx, api) == 0 })
	return api
}

func unended(ctx context.Context, api *client.Client) int {
	counts := must.Get(api.Status(ctx)).Counts
	return int(counts.Waiting + counts.Queued + counts.Sent + counts.Included)
}

func (n *node) deployGuard(keepers ...common.Address) common.Address {
	n.send(n.admin, types.DynamicFeeTx{Data: contracts.DeployGuard(n.admin.address, keepers), Gas: setupGas})
	return n.settle().ContractAddress
}
