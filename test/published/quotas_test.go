package published_test

import (
	"context"
	"flag"
	"maps"
	"math"
	"math/big"
	"slices"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/client"
	"github.com/kestrel-perps/kestrel/internal/lab/devnet/devnettest"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
)

var (
	positions = flag.Int("positions", 3000, "the loans that rest in R3")
	gasLimit  = flag.Uint64("gas-limit", 0, "that of each order in R1, R3, R7, W1 and W2. With 0, Kestrel chooses it.")
)

func BenchmarkR1(b *testing.B) {
	onEachNode(b, func(b *testing.B, kind string, start func(*testing.B) *node) {
		b.Run("direct", func(b *testing.B) { result[kind+"_r1_direct"] = plainCascade(start(b), false) })
		b.Run("views", func(b *testing.B) { result[kind+"_r1_views"] = plainCascade(start(b), true) })
	})
}

func BenchmarkR3(b *testing.B) {
	onEachNode(b, func(b *testing.B, kind string, start func(*testing.B) *node) {
		result[kind+"_r3"] = watchBook(start(b))
	})
}

// move is what followed one change of a price. Blocks count from the one after the change.
type move struct {
	Crossed       int            `json:"crossed"`
	DueBlocks     uint64         `json:"due_blocks"`
	Blocks        uint64         `json:"blocks"`
	Fill          []uint64       `json:"fill"`
	CallsPerOrder float64        `json:"rpc_calls_per_order"`
	Calls         map[string]int `json:"rpc_calls"`
	Refused       int            `json:"refused"`
}

// plainCascade rests every order on one price, with that price and its loan's health as preconditions.
func plainCascade(n *node, views bool) move {
	l := lend(n, riskyDebts())
	crash := l.prepareFall(0, fallenPrice)
	for trader, o := range l.orders {
		o.Preconditions = []client.Condition{l.priceAtMost(1850), *o.Trigger}
		o.Trigger = new(l.priceAtMost(1800))
		l.orders[trader] = o
	}
	ctx, cancel := context.WithTimeout(n.b.Context(), 2*patience)
	defer cancel()
	return restBehindQuotas(ctx, n, l.venue, route{views: views}).follow(ctx, crash)
}

type book struct {
	Positions  int     `json:"positions"`
	QuotaShare float64 `json:"resting_quota_share"`
	Drift      move    `json:"drift"`
	Crash      move    `json:"crash"`
}

// watchBook rests each order on its own loan's health. The crash crosses about a tenth of them.
// The loan that drifts has a coin to itself, and is the healthiest until then, so only a sweep can find it.
func watchBook(n *node) book {
	l := lend(n, drawDebts(*positions-1, 9100, 15_300), []int64{9000})
	drift, crash := l.prepareFall(1, 1080), l.prepareFall(0, fallenPrice)
	ctx, cancel := context.WithTimeout(n.b.Context(), 2*patience)
	defer cancel()
	w := restBehindQuotas(ctx, n, l.venue, route{})

	const leadBlocks, countedBlocks = 5, 12
	var used usage
	for _, blocks := range []uint64{leadBlocks, countedBlocks} {
		last := n.head() + blocks
		n.mineUntil("the book has rested", func() bool { return n.head() == last })
		used = w.providers.take()
	}
	share := float64(used.units) / time.Since(used.since).Seconds() / w.providers.quota
	return book{Positions: *positions, QuotaShare: math.Round(1000*share) / 1000, Drift: w.follow(ctx, drift), Crash: w.follow(ctx, crash)}
}

// watch is a cluster that holds a venue's orders, and reaches the node only through providers.
type watch struct {
	*node
	venue     venue
	api       *client.Client
	providers *providers
	// begunIn is the last block before any order was submitted.
	begunIn uint64
	// crossed has the traders whose loans a fall has crossed so far.
	crossed map[common.Address]bool
}

func restBehindQuotas(ctx context.Context, n *node, v venue, r route) *watch {
	for trader, o := range v.orders {
		o.GasLimit = *gasLimit
		v.orders[trader] = o
	}
	p := n.startProviders()
	r.rpc = p.urls
	api := startCluster(ctx, n, v, r)
	w := &watch{node: n, venue: v, api: api, providers: p, begunIn: n.head(), crossed: map[common.Address]bool{}}
	n.rest(ctx, api, v)
	return w
}

// follow mines a fall, and then blocks until the orders that it crossed have ended.
func (w *watch) follow(ctx context.Context, f fall) move {
	m, movedIn := move{Crossed: len(f.crosses)}, w.head()+1
	maps.Copy(w.crossed, f.crosses)
	f.send()
	w.mineUntil("the price has moved", func() bool { return w.head() == movedIn })
	w.providers.take()
	w.mineUntil("every crossed order is due", func() bool {
		return devnettest.FullStatus(ctx, w.b, w.api).Counts.Waiting <= uint64(len(w.venue.orders)-len(w.crossed))
	})
	m.DueBlocks = w.head() - movedIn
	w.mineUntil("every due order has ended", func() bool {
		counts := devnettest.FullStatus(ctx, w.b, w.api).Counts
		return counts.Waiting+counts.Queued+counts.Sent+counts.Included <= uint64(len(w.venue.orders)-len(w.crossed))
	})
	used := w.providers.take()
	m.CallsPerOrder, m.Calls, m.Refused = math.Round(100*float64(used.calls)/float64(m.Crossed))/100, used.methods, used.refused
	paid, _ := w.tally(w.venue, movedIn, false)
	m.Blocks, m.Fill = paid.Blocks, paid.Fill
	w.requireOneTradeEach(ctx)
	return m
}

// requireOneTradeEach wants one trade for each crossed order, in the transaction that it shows, and the others unsigned.
// Aave would revert a second liquidation, or one of a healthy loan, and log nothing. So the calls to it are counted too.
func (w *watch) requireOneTradeEach(ctx context.Context) {
	_, trades := w.tally(w.venue, w.begunIn, false)
	for trader := range w.venue.orders {
		o := must.Get(w.api.Order(ctx, keyOf(trader)))
		right := o.State == client.Waiting && len(o.Attempts)+len(o.Tries)+len(trades[trader]) == 0
		if w.crossed[trader] {
			right = o.State == client.Confirmed && slices.Equal(trades[trader], []common.Hash{o.TxHash})
		}
		if !right {
			w.b.Fatalf("%s (crossed: %t) is %s in %s (%+v), and traded in %v", o.Key, w.crossed[trader], o.State, o.TxHash, o.Failure, trades[trader])
		}
	}
	calls := 0
	for number, head := w.begunIn+1, w.head(); number <= head; number++ {
		for _, tx := range must.Get(w.BlockByNumber(ctx, new(big.Int).SetUint64(number))).Transactions() {
			if *tx.To() == w.venue.spender {
				calls++
			}
		}
	}
	if calls != len(w.crossed) {
		w.b.Fatalf("the chain has %d calls to the venue, for %d crossed orders", calls, len(w.crossed))
	}
}
