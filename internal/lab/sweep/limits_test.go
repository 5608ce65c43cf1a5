package sweep

import (
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kestrel-perps/kestrel/internal/lab/market"
)

// tally counts what became of orders, over all markets.
type tally struct{ orders, noops, soon, landed, urgent, urgentSoon int }

// play counts an order as landed soon within five minutes, and an urgent one within three blocks and a second.
func (r run) play() (sum tally) {
	tallies := make([]tally, *markets)
	var work errgroup.Group
	for i := range tallies {
		work.Go(func() error {
			seed, t := *first+uint64(i), &tallies[i]
			orders := r.orders(seed)
			s := send(r, market.Spec{Seed: seed, Shape: market.Shapes[seed%uint64(len(market.Shapes))], Lead: 3}, orders)
			t.orders, t.noops = len(orders), s.noops
			for i, l := range s.landings {
				wait, landed := time.Duration(l.Slot)*r.rules.BlockTime-orders[i].Due, l.Price != 0
				t.landed, t.soon = t.landed+count(landed), t.soon+count(landed && wait < 5*time.Minute)
				t.urgent += count(orders[i].Urgent)
				t.urgentSoon += count(orders[i].Urgent && landed && wait < 3*r.rules.BlockTime+time.Second)
			}
			return nil
		})
	}
	_ = work.Wait() // None fails.
	for _, t := range tallies {
		sum = tally{sum.orders + t.orders, sum.noops + t.noops, sum.soon + t.soon, sum.landed + t.landed, sum.urgent + t.urgent, sum.urgentSoon + t.urgentSoon}
	}
	return sum
}

func count(it bool) int {
	if it {
		return 1
	}
	return 0
}

var nearTheMarket = []contest{
	{name: "max_fee", cascades: 1, limits: []float64{0, 1.2, 1.5, 2, 3, 5}},
	{name: "ceiling", cascades: 1, flood: true, ceiling: 2},
}

func (r run) requireFewNoops(t *testing.T, got tally, known int) {
	if got.noops > max(got.orders/1000, known) {
		t.Errorf("%s: %d of %d orders were given up", r.title(), got.noops, got.orders)
	}
}

// TestLimitsNearTheMarket has no ideal sender, which knows no max_fee. Nobody foresees the fee, so some orders are stranded.
func TestLimitsNearTheMarket(t *testing.T) {
	for _, c := range nearTheMarket {
		for _, rules := range []market.Rules{market.Ethereum, market.Base, market.Arbitrum} {
			t.Run(c.name+"/"+rules.Name, func(t *testing.T) {
				r := run{contest: c, rules: rules, lift: presetLifts[rules.Name], shards: *shards}
				got := r.play()
				t.Logf("%s %s: %+v", c.name, rules.Name, got)
				r.requireFewNoops(t, got, losesTries[r.title()])
				if got.landed < got.orders*3/4 || got.urgentSoon < got.urgent/2 {
					t.Error("too few have landed")
				}
			})
		}
	}
}
