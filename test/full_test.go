package test_test

import (
	"crypto/ecdsa"
	"fmt"
	"math"
	"math/big"
	"slices"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/params"

	"github.com/kestrel-perps/kestrel/client"
	"github.com/kestrel-perps/kestrel/internal/lab/perps"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/gethtest"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
)

const (
	// A small block holds 40 heavy orders, or the gas of 20 bidders.
	smallBlock, heavyGas, bidderGas = 12_000_000, 300_000, smallBlock / 20
	// There are more bidders than fit.
	bidderCount = 24
)

// bidders are a node's other users. Each wants a place in every block, at its own tip, until the base fee passes its
// own limit.
type bidders struct {
	*node
	keys []*ecdsa.PrivateKey
	sent []uint64
	// full counts the blocks that had no room for another of them.
	full int
}

func newBidders(n *node) *bidders {
	b := &bidders{node: n, sent: make([]uint64, bidderCount)}
	var addresses []common.Address
	for range bidderCount {
		key := must.Get(crypto.GenerateKey())
		b.keys, addresses = append(b.keys, key), append(addresses, crypto.PubkeyToAddress(key.PublicKey))
	}
	n.fund(addresses)
	n.mine()
	return b
}

// block lets them bid, and mines.
func (b *bidders) block() {
	ctx, baseFee := b.t.Context(), b.head().BaseFee
	signer := types.LatestSignerForChainID(must.Get(b.ChainID(ctx)))
	for i, key := range b.keys {
		limit := big.NewInt(int64(2 * params.GWei * math.Pow(1.12, float64(i))))
		if limit.Cmp(new(big.Int).Lsh(baseFee, 1)) < 0 || must.Get(b.NonceAt(ctx, crypto.PubkeyToAddress(key.PublicKey), nil)) < b.sent[i] {
			continue
		}
		tip := big.NewInt(int64(1+i*7%bidderCount) * params.GWei / 20)
		must.Do(b.t, b.SendTransaction(ctx, types.MustSignNewTx(key, signer, &types.DynamicFeeTx{
			Nonce: b.sent[i], To: &burner, Gas: bidderGas, GasTipCap: tip, GasFeeCap: limit,
		})))
		b.sent[i]++
	}
	time.Sleep(2 * blockTime)
	if b.mine(); b.head().GasUsed+bidderGas > smallBlock {
		b.full++
	}
}

func TestACascadeOnAFullChainThatWeDidNotWrite(t *testing.T) {
	t.Parallel()
	for kind, start := range map[string]func(*testing.T) *node{
		"geth": func(t *testing.T) *node {
			geth := gethtest.Start(t, gethtest.Options{Funded: []common.Address{bank}, Contracts: contracts, GasLimit: smallBlock})
			return &node{Client: geth.Client, t: t, url: geth.URL, mine: func() { geth.Mine() }}
		},
		"anvil": func(t *testing.T) *node { return startAnvil(t, "--no-mining", "--gas-limit", fmt.Sprint(smallBlock)) },
	} {
		t.Run(kind, func(t *testing.T) {
			t.Parallel()
			fullCascade(start(t)).audit()
		})
	}
}

// fullCascade fires ten blocks of one account's stops into blocks that others already fill. None may be lost or
// replaced by a no-op, an urgent order must be in one of the next two blocks, and another account's must pass them.
func fullCascade(n *node) *dev {
	t, others := n.t, newBidders(n)
	d := startFunded(n, n.url, "--confirmations", "1", "--keys", "4")
	heavy := func(key string, priority client.Priority) client.Request {
		order := d.trade(key)
		order.Data, order.Priority = perps.Heavy(order.Data, heavyGas), priority
		return order
	}
	stops := make([]client.Request, 10*smallBlock/heavyGas)
	for i := range stops {
		stops[i] = heavy(fmt.Sprint("{whale}stop-", i), client.Normal)
		stops[i].Trigger = &client.Condition{To: perps.Address, Data: perps.Price(1), Op: client.Lte, Value: "5"}
	}
	d.submit(stops...)
	n.send(20, types.DynamicFeeTx{To: &perps.Address, Data: perps.SetPrice(1, 5), Gas: 100_000})
	counts := func() client.Counts { return must.Get(d.api.Status(d.ctx())).Counts }
	others.block()
	eventually(t, "the stops have fired", func() bool { return counts().Waiting == 0 })

	passing := d.submit(heavy("{trader}stop", client.Normal))
	for i := range 2 {
		others.block()
		key := d.submit(heavy(fmt.Sprint("{liquidator}", i), client.Urgent))[0]
		d.delivered("", key)
		others.block()
		others.block()
		mined := d.minedByHash()
		if !slices.ContainsFunc(d.order(key).Attempts, func(a client.Attempt) bool { return mined[a.TxHash].receipt != nil }) {
			t.Errorf("%s is not in the next two blocks: %+v", key, d.order(key))
		}
		passing = append(passing, key)
	}
	eventually(t, "every order has ended", func() bool {
		others.block()
		c := counts()
		return c.Confirmed+c.Failed == uint64(len(d.keys))
	})

	if others.full < 3 {
		t.Errorf("only %d blocks were full", others.full)
	}
	var lastStop uint64
	for _, key := range d.keys {
		o := d.reach(client.Confirmed, key)
		if slices.ContainsFunc(o.Attempts, func(a client.Attempt) bool { return a.Kind == "noop" }) {
			t.Errorf("%s has a no-op: %+v", key, o)
		}
		if o.Trigger != nil {
			lastStop = max(lastStop, o.BlockNumber)
		}
	}
	for _, key := range passing {
		if block := d.order(key).BlockNumber; block >= lastStop {
			t.Errorf("%s is in block %d, and did not pass the stops, which end in block %d", key, block, lastStop)
		}
	}
	return d
}
