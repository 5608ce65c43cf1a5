package sweep

import (
	"cmp"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kestrel-perps/kestrel/internal/lab/ideal"
	"github.com/kestrel-perps/kestrel/internal/lab/market"
)

var (
	markets = flag.Int("markets", 8, "how many markets each case meets on each chain")
	first   = flag.Uint64("first", 1, "the first market's seed")
	lift    = flag.Float64("lift", 0, "max_fee_lift, in place of the preset's")
	shards  = flag.Int("shards", 1, "how many shards there are")
	keys    = flag.Int("keys", 16, "how many keys each shard has. The ideal sender has 16.")
	misses  = flag.Int("misses", 0, "how many missed markets to describe in each run")
)

const floodTag = "flood"

// contest is a load, and how many times the ideal's wait it may take beyond two blocks.
type contest struct {
	name     string
	cascades int
	// flood gives the stops one tag, and times the orders of the others.
	flood, spike bool
	slack        float64
	// brief stops the other tags after 180 s, as the benchmark does. Their p99 is then of the time when blocks are fullest.
	brief bool
	// limits are the orders' max_fee in turn, and ceiling is the operator's, in times the first price. Zero is none, or the preset's.
	limits  []float64
	ceiling float64
}

var contests = []contest{
	{name: "C1", cascades: 1, slack: 1.1},
	{name: "C1x5", cascades: 5, slack: 1.1},
	{name: "C2", cascades: 4, flood: true, slack: 1.25},
	{name: "C2brief", cascades: 4, flood: true, slack: 1.25, brief: true},
	{name: "C3", cascades: 1, spike: true, slack: 1.25},
}

const costSlack = 1.25

var presetLifts = map[string]float64{"ethereum": 16, "base": 64, "arbitrum": 64, "bsc": 4}

type run struct {
	contest
	rules  market.Rules
	lift   float64
	shards int
}

// orders fires the stops in slot -1. Beside a flood, other tags use 5 to 20% of the target, for as long as the target would need for it.
func (r run) orders(seed uint64) (orders []ideal.Order) {
	begin := -r.rules.BlockTime
	for i := range r.cascades * r.rules.Stops {
		orders = append(orders, ideal.Order{Due: begin, Gas: r.rules.OrderGas, Tag: floodTag})
		if !r.flood {
			orders[i].Tag = strconv.Itoa(i)
		}
	}
	random := rand.New(rand.NewPCG(seed, 3))
	perSecond := float64(r.rules.Target/r.rules.OrderGas) / r.rules.BlockTime.Seconds()
	rate, end := perSecond*(0.05+0.15*random.Float64()), float64(len(orders))/perSecond
	if r.brief {
		end = min(end, 180)
	}
	for t := 0.0; r.flood && t < end; t += random.ExpFloat64() / rate {
		due := begin + time.Duration(t*float64(time.Second))
		orders = append(orders, ideal.Order{Due: due, Gas: r.rules.OrderGas, Tag: strconv.Itoa(len(orders)), Urgent: random.Float64() < 0.02})
	}
	return orders
}

// score is what the targets look at. Waits are p99s in seconds, and an order that never landed has waited for the whole run.
type score struct {
	wait, urgent, mean, price float64
	landed                    int
}

func (r run) score(spec market.Spec, orders []ideal.Order, landings []ideal.Landing) (s score) {
	var missed []int
	last := slices.MaxFunc(landings, func(a, b ideal.Landing) int { return cmp.Compare(a.Slot, b.Slot) }).Slot
	for w := market.New(r.rules, spec); r.rules.Missed > 0 && w.Slot < last; {
		if w.Open() {
			w.Seal(0)
		} else {
			missed = append(missed, w.Slot-1)
		}
	}
	var waits, urgent []float64
	for i, o := range orders {
		wait := horizon - o.Due
		if l := landings[i]; l.Price != 0 {
			wait, s.price, s.landed = time.Duration(l.Slot)*r.rules.BlockTime-o.Due, s.price+float64(l.Price), s.landed+1
		}
		if s.mean += wait.Seconds() / float64(len(orders)); !o.Urgent {
			if o.Tag != floodTag {
				waits = append(waits, wait.Seconds())
			}
			continue
		}
		for _, slot := range missed { // Only blocks that were made count against an urgent order.
			if time.Duration(slot)*r.rules.BlockTime > o.Due && slot < landings[i].Slot {
				wait -= r.rules.BlockTime
			}
		}
		urgent = append(urgent, wait.Seconds())
	}
	s.wait, s.urgent, s.price = quantile(waits, 0.99), quantile(urgent, 0.99), s.price/float64(max(s.landed, 1))
	return s
}

func quantile(values []float64, q float64) float64 {
	if len(values) == 0 {
		return 0
	}
	return slices.Sorted(slices.Values(values))[max(int(math.Ceil(q*float64(len(values))))-1, 0)]
}

// trial is one market's result, beside the slower and the dearer of the two ideal senders.
type trial struct {
	market.Spec
	ours, ideal score
	noops       int
	// time leaves out the two blocks that are allowed. late is by how many seconds urgent orders miss their bound.
	time, cost, late float64
	// bumps and batches are for each order. Each costs RPC calls.
	bumps, batches float64
}

func (r run) try(seed uint64) trial {
	spec := market.Spec{Seed: seed, Shape: market.Shapes[seed%uint64(len(market.Shapes))], Spike: r.spike, Lead: 3}
	orders, yardstick := r.orders(seed), ideal.Sender{Rules: r.rules, Spec: spec, Lift: r.lift}
	a, b := r.score(spec, orders, yardstick.Send(ideal.Without, orders)), r.score(spec, orders, yardstick.Send(ideal.Before, orders))
	s := send(r, spec, orders)
	t := trial{Spec: s.world.Spec, ours: r.score(spec, orders, s.landings), noops: s.noops}
	t.ideal = score{wait: max(a.wait, b.wait), urgent: max(a.urgent, b.urgent), price: max(a.price, b.price), landed: min(a.landed, b.landed)}
	block := r.rules.BlockTime.Seconds()
	t.time, t.cost = max(t.ours.wait-2*block, 0)/t.ideal.wait, (t.ours.price+s.waste/float64(t.ours.landed)/float64(r.rules.OrderGas))/t.ideal.price
	if t.ideal.price == 0 { // The fee never came back under the ceiling, so there is no bill to compare with.
		t.cost = 1
	}
	t.late = t.ours.urgent - t.ideal.urgent - max(block, 0.5)
	t.bumps, t.batches = float64(s.bumps)/float64(len(orders)), float64(s.batches)/float64(len(orders))
	return t
}

func (r run) met(t trial) bool {
	return t.noops == 0 && t.time <= r.slack && t.cost <= costSlack && t.late <= 1e-6
}

func (r run) trials() []trial {
	trials := make([]trial, *markets)
	var work errgroup.Group
	work.SetLimit(runtime.GOMAXPROCS(0))
	for i := range trials {
		work.Go(func() error {
			trials[i] = r.try(*first + uint64(i))
			return nil
		})
	}
	_ = work.Wait() // No trial fails.
	return trials
}

func (r run) report(trials []trial) string {
	spread := func(of func(trial) float64) string {
		var values []float64
		for _, t := range trials {
			values = append(values, of(t))
		}
		return fmt.Sprintf("%.2f/%.2f/%.2f", quantile(values, 0.5), quantile(values, 0.95), quantile(values, 1))
	}
	missed := slices.DeleteFunc(slices.Clone(trials), r.met)
	noops := 0
	for _, t := range trials {
		noops += t.noops
	}
	var text strings.Builder
	fmt.Fprintf(&text, "%-4s %-8s met %5.1f%%, no-ops %d, time %s, cost %s, mean wait %s s, gwei %s", r.name, r.rules.Name, 100-100*float64(len(missed))/float64(len(trials)), noops,
		spread(func(t trial) float64 { return t.time }), spread(func(t trial) float64 { return t.cost }),
		spread(func(t trial) float64 { return t.ours.mean }), spread(func(t trial) float64 { return t.ours.price / 1e9 }))
	fmt.Fprintf(&text, ", bumps %s, batches %s", spread(func(t trial) float64 { return t.bumps }), spread(func(t trial) float64 { return t.batches }))
	if r.flood {
		fmt.Fprintf(&text, ", urgent late %s s", spread(func(t trial) float64 { return t.late }))
	}
	for _, t := range missed[:min(len(missed), *misses)] {
		fmt.Fprintf(&text, "\n  seed %d %s e=%.2f: no-ops %d, time %.2f (%.1f s, ideal %.1f), cost %.2f, late %.2f", t.Seed, t.Shape, t.Elasticity, t.noops, t.time, t.ours.wait, t.ideal.wait, t.cost, t.late)
	}
	return text.String()
}

// TestMarkets logs each figure as median/95th percentile/worst. A few markets defeat any sender that cannot
// see the fee without itself, so it demands the targets of the median one, and no lost try of any.
// The rig gives an order one try, so one that gets a no-op waits for the whole run.
func TestMarkets(t *testing.T) {
	for _, c := range contests {
		for _, rules := range []market.Rules{market.Ethereum, market.Base, market.Arbitrum, market.BSC} {
			t.Run(c.name+"/"+rules.Name, func(t *testing.T) {
				r := run{contest: c, rules: rules, lift: cmp.Or(*lift, presetLifts[rules.Name]), shards: *shards}
				trials := r.trials()
				t.Log(r.report(trials))
				r.requireNoopsWithin(t, trials, losesTries[r.title()])
				if slices.Contains(lateByLostTries, r.title()) { // Their other targets stand.
					for i := range trials {
						trials[i].noops, trials[i].time = 0, 0
					}
				}
				r.requireTargets(t, trials)
			})
		}
	}
}

func (r run) title() string { return r.name + "/" + r.rules.Name }

func (r run) requireNoopsWithin(t *testing.T, trials []trial, most int) {
	if i := slices.IndexFunc(trials, func(t trial) bool { return t.noops > most }); i >= 0 {
		t.Errorf("%s: in market %d, %d orders were given up", r.title(), trials[i].Seed, trials[i].noops)
	}
}

func (r run) requireTargets(t *testing.T, trials []trial) {
	if missed := slices.DeleteFunc(trials, r.met); 2*len(missed) >= *markets {
		t.Errorf("%s: %d of %d markets missed the targets", r.title(), len(missed), *markets)
	}
}
