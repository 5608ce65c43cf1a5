package published_test

import (
	"context"
	"maps"
	"math"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/client"
	"github.com/kestrel-perps/kestrel/internal/lab/bench"
	"github.com/kestrel-perps/kestrel/internal/lab/devnet/devnettest"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
)

const (
	// An order that has not landed after landingLimit waits for ever.
	landingLimit = 4 * time.Minute
	// floorStart is what a floor allows for reading the trigger, the check and the signature.
	floorStart = 500 * time.Millisecond
	// The targets are a wait within overFloor of the floor, or within a block, and mostCalls an order.
	overFloor, mostCalls = 0.15, 0.5
)

func BenchmarkR7(b *testing.B) {
	onEachNode(b, func(b *testing.B, kind string, start func(*testing.B) *node) {
		for _, name := range slices.Sorted(maps.Keys(venues)) {
			b.Run(name, func(b *testing.B) {
				n := start(b)
				result[kind+"_r7_"+name] = guardedCascade(n, venues[name](n))
			})
		}
	})
}

// standing holds a guarded cascade against its floor.
type standing struct {
	Lost int `json:"lost"`
	// Wait is the p99 from the price move's block to an order's.
	Wait      float64 `json:"wait_ms"`
	Floor     float64 `json:"floor_ms"`
	OverFloor float64 `json:"over_floor_ms"`
	// Gas is that of the transactions that traded, for each trade.
	Gas uint64 `json:"gas_per_order"`
	// CallsPerOrder leaves out the calls that were Refused.
	CallsPerOrder float64  `json:"rpc_calls_per_order"`
	Refused       int      `json:"refused"`
	Fill          []uint64 `json:"fill"`
	TargetMet     bool     `json:"target_met"`
}

func floorOf(gas uint64) time.Duration {
	return time.Duration((gas+*blockGas-1) / *blockGas)**blockTime + floorStart
}

// judge takes the wait of each order that landed, and the gas of all those. Nobody else uses the chain, so the floor has whole blocks.
func (s *standing) judge(orders int, waits []time.Duration, gas uint64) {
	rank := (99*orders + 99) / 100
	slices.Sort(waits)
	s.Lost, s.Gas, s.Wait, s.OverFloor = orders-len(waits), gas/uint64(max(1, len(waits))), bench.Forever, bench.Forever
	floor := floorOf(uint64(rank) * s.Gas)
	if s.Floor = float64(floor.Milliseconds()); rank <= len(waits) {
		s.Wait = float64(waits[rank-1].Milliseconds())
		s.OverFloor = math.Round(s.Wait - s.Floor - max(overFloor*s.Floor, float64(blockTime.Milliseconds())))
	}
	s.TargetMet = s.Lost == 0 && s.OverFloor <= 0 && s.CallsPerOrder <= mostCalls
}

// guardedCascade fires a venue's orders behind providers. It fails if an order traded other than once, in the transaction
// that it shows, unless it is shown as not having traded and has not.
func guardedCascade(n *node, v venue) (s standing) {
	ctx, cancel := context.WithTimeout(n.b.Context(), 3*patience)
	defer cancel()
	w := restBehindQuotas(ctx, n, v, route{guarded: true})
	v.crash()
	movedIn, madeAt := n.head()+1, map[uint64]time.Time{}
	n.mineUntil("every order has ended", func() bool {
		head := n.head()
		if madeAt[head] = time.Now(); head == movedIn {
			w.providers.take()
		}
		return head > movedIn && (unended(ctx, w.api) <= len(v.book) || time.Since(madeAt[movedIn]) > landingLimit)
	})
	used := w.providers.take()
	s.CallsPerOrder, s.Refused = math.Round(100*float64(used.calls-used.refused)/float64(len(v.orders)))/100, used.refused

	paid, trades := n.tally(v, w.begunIn, true)
	for trader := range v.orders {
		o, made := must.Get(w.api.Order(ctx, keyOf(trader))), trades[trader]
		shown := o.State == client.Confirmed || o.State == client.Included && o.Outcome == "succeeded"
		if len(made) > 1 || shown && !slices.Equal(made, []common.Hash{o.TxHash}) || o.State == client.Failed && len(made) > 0 {
			n.b.Fatalf("%s is %s in %s (%+v), and traded in %v", o.Key, o.State, o.TxHash, o.Failure, made)
		}
	}
	if waiting := devnettest.FullStatus(ctx, n.b, w.api).Counts.Waiting; waiting < uint64(len(v.book)) || len(trades) > len(v.orders) {
		n.b.Fatalf("%d of the book's %d orders still rest, and %d loans have traded", waiting, len(v.book), len(trades))
	}
	var waits []time.Duration
	var gas uint64
	for number, head := w.begunIn+1, n.head(); number <= head; number++ {
		for _, receipt := range n.receipts(number) {
			if traded := len(v.traders(receipt)); traded > 0 && number < movedIn {
				n.b.Fatalf("%s traded before the price moved", receipt.TxHash)
			} else if traded > 0 {
				waits, gas = append(waits, slices.Repeat([]time.Duration{madeAt[number].Sub(madeAt[movedIn])}, traded)...), gas+receipt.GasUsed
			}
		}
	}
	s.Fill = paid.Fill[min(len(paid.Fill), int(movedIn-w.begunIn)):]
	s.judge(len(v.orders), waits, gas)
	return s
}

func TestACascadeIsHeldAgainstItsOwnGasInWholeBlocks(t *testing.T) {
	// 990 orders of 150,000 gas take five blocks of 30M, every 2 s.
	waits := func(landed int, wait time.Duration) []time.Duration {
		return slices.Repeat([]time.Duration{wait}, landed)
	}
	for _, c := range []struct {
		waits []time.Duration
		want  standing
	}{
		{append(waits(10, time.Minute), waits(990, 12*time.Second)...), standing{Wait: 12_000, OverFloor: -500, TargetMet: true}},
		{waits(1000, 14*time.Second), standing{Wait: 14_000, OverFloor: 1500}},
		{waits(990, 10*time.Second), standing{Lost: 10, Wait: 10_000, OverFloor: -2500}},
		{waits(989, 10*time.Second), standing{Lost: 11, Wait: bench.Forever, OverFloor: bench.Forever}},
	} {
		var got standing
		got.judge(1000, c.waits, uint64(len(c.waits))*150_000)
		if c.want.Floor, c.want.Gas = 10_500, 150_000; !reflect.DeepEqual(got, c.want) {
			t.Errorf("got %+v, want %+v", got, c.want)
		}
	}
}
