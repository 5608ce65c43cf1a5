package bench

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"time"

	"github.com/kestrel-perps/kestrel/internal/lab/market"
	"github.com/kestrel-perps/kestrel/internal/lab/simchain"
)

// contest is a load that fills its chains, and the bounds that hold Kestrel to the ideal sender.
type contest struct {
	models []string
	// apart gives each chain a cluster of its own.
	apart bool
	// lift replaces the presets' max_fee_lift.
	lift int
	// hasty halves Ethereum's block time.
	hasty bool

	// cascades is how many cascades of stops one price move fires.
	cascades int
	// flood gives those stops one tag, while other tags trade for the run's seconds. What is then left of it is withdrawn.
	flood bool
	// spike makes others lift the base fee past the ceiling, while the price keeps crossing the stops' triggers.
	spike bool
	// fills makes the stops urgent, and enough to fill the blocks of a chain that nobody else uses.
	fills bool
	// stalls makes one lane of each chain stick, under a steady load with brackets.
	stalls bool
	// quota is each endpoint's weighted rate limit.
	quota float64
	// real, if it is set, gives it an exchange's providers, keys and venue.
	real *setting
	// trickle is the orders a second that each chain gets after an idle spell.
	trickle int

	// slack is how many times the ideal's wait an order may take, beyond spareBlocks.
	slack       float64
	spareBlocks int
	// overFloor holds the cost against the lowest base fee, and the time of the last order against the ideal's.
	overFloor bool
	// goals judge each chain's Standing, and so do those of goalsOn, which depend on the chain or the options.
	goals   []goal
	goalsOn func(*race) []goal
	// besideR2, if it is set, is the longest wait that is allowed where R2 has this one.
	besideR2 func(c *race, r2 float64) float64
}

const (
	cutChain      = "9001-cut"
	asyncArbitrum = "arbitrum-async"
	nitro         = "nitro"
	// providerQuota is the units a second of a provider's pay-as-you-go plan.
	providerQuota = 10_000
)

var (
	realModels = []string{"ethereum", "base", "arbitrum"}
	// presetLifts are the defaults of max_fee_lift, by chain ID. The ideal takes nothing from Kestrel's code.
	presetLifts = map[uint64]int{1: 16, 8453: 64, 42161: 64, 9001: 4}

	noneLost = atMost("lost", 0)
	fairCost = atMost("cost_ratio", 1.25)

	stops = contest{
		models: realModels, cascades: 1, slack: 1.1, spareBlocks: 2,
		goals: []goal{noneLost, atMost("noops", 0), atMost("time_ratio", 1.1), fairCost},
	}
	flooded = contest{
		models: realModels, cascades: 4, flood: true, slack: 1.25, spareBlocks: 2,
		goals: []goal{noneLost, atMost("urgent_late_ms", 0), atMost("time_ratio", 1.25), fairCost},
	}
	spiked = contest{
		models: realModels, cascades: 1, spike: true, slack: 1.25, spareBlocks: 2,
		goals: []goal{noneLost, atMost("noop_fee_share", 0.01), atMost("time_ratio", 1.25), fairCost},
	}
	overCapacity = contest{
		models: []string{cutChain}, slack: 1.1, overFloor: true,
		goals: []goal{noneLost, atMost("time_ratio", 1.1), atMost("cost_ratio", 5)},
	}
)

func (c contest) with(change func(*contest)) *contest {
	change(&c)
	return &c
}

func onNitro(c *contest) { c.models = []string{nitro} }

func (c contest) judgedBy(goals ...goal) *contest {
	return c.with(func(c *contest) { c.goals = goals })
}

// variants runs a contest at the presets' lifts, at a lift of 4, and on the other form of sequencer.
func (c contest) variants(name string) []scenario {
	return []scenario{
		{name: name + "-preset", contest: &c},
		{name: name + "-async", contest: c.with(func(c *contest) { c.models = []string{asyncArbitrum} })},
		{name: name + "-lift4", contest: c.with(func(c *contest) { c.lift = 4 })},
	}
}

func underFaults(name string, h harm) scenario {
	return scenario{
		name: name, episodes: failures(func(victim) []goal { return nil }, h),
		contest: flooded.judgedBy(noneLost, atMost("slowest_urgent_late_ms", 0)),
		plan: func(p *plan) {
			p.leastTurn, p.Seconds, p.routed, p.spare = 6*time.Second, 10*len(p.episodes), h.name == cutOff.name, true
		},
	}
}

func stream(name string, rate, seconds int) scenario {
	return scenario{name: name, contest: &overCapacity, plan: func(p *plan) { p.Rate, p.Seconds = rate, seconds }}
}

// fullCases returns C1 to C7, C, which runs them all at once, and fill.
func fullCases() []benchCase {
	all := []benchCase{
		{name: "C1", title: "A cascade of stops on full chains", scenarios: stops.variants("c1")},
		{name: "C2", title: "One tag floods the queue", scenarios: flooded.variants("c2")},
		{name: "C3", title: "A cascade, while others lift the fee past the ceiling", scenarios: spiked.variants("c3")},
		{name: "C4", title: "A chain with room for 500 orders/s", scenarios: []scenario{stream("c4-1000", 1000, 20), stream("c4-400", 400, 60)}},
		{name: "C5", title: "A flood, while nodes fail", scenarios: []scenario{
			underFaults("c5-kill", killed), underFaults("c5-pause", paused), underFaults("c5-cut", cutOff),
		}},
		{name: "C6", title: "A cascade through slow, rate-limited providers", scenarios: one(scenario{
			name: "c6", contest: stops.judgedBy(noneLost, atLeast("rate_share", 0.9)).with(func(c *contest) { c.quota = providerQuota }),
		})},
		{name: "C7", title: "RPC calls", scenarios: []scenario{
			{name: "c7-stops", contest: stops.judgedBy(noneLost, atMost("rpc_calls_per_order", 7))},
			{name: "c7-quiet", plan: func(p *plan) { p.Seconds = 72 }, contest: &contest{
				models: realModels, trickle: 5, slack: stops.slack, spareBlocks: stops.spareBlocks,
				goals: []goal{noneLost, atMost("rpc_calls_per_order", 9), atMost("idle_rpc_calls_per_s", 2)},
			}},
		}},
	}
	whole := benchCase{name: "C", title: "C1 to C7 at once", together: true}
	for i := range all {
		all[i].together = true
		whole.scenarios = append(whole.scenarios, all[i].scenarios...)
	}
	// A spike on Ethereum outlasts all the rest by minutes.
	for i, s := range whole.scenarios {
		whole.scenarios[i].contest = s.contest.with(func(c *contest) { c.hasty = c.spike })
	}
	// The longest runs start first.
	slices.SortStableFunc(whole.scenarios, func(a, b scenario) int { return cmp.Compare(b.contest.length(), a.contest.length()) })
	fill := contest{models: realModels, fills: true, cascades: 1, slack: stops.slack, spareBlocks: stops.spareBlocks, goals: []goal{noneLost, atLeast("fill", 0.9)}}
	return append(all, whole, benchCase{name: "fill", title: "Urgent orders fill each chain", together: true, scenarios: append(fill.variants("fill")[:2], scenario{name: "fill-nitro", contest: fill.with(onNitro)})})
}

// length ranks contests by how long they take.
func (c *contest) length() int {
	switch {
	case c.spike || c.quota > 0:
		return 2
	case c.flood:
		return 1
	}
	return 0
}

// plan departs from the standard plan. The steady load is off unless a scenario sets its rate.
func (c *contest) plan(p *plan) {
	const floodSeconds = 180
	p.Rate, p.Seconds, p.mix, p.Requests = 0, 0, unfailing, Gathered
	if c.flood {
		p.Seconds = floodSeconds
	}
	if c.real != nil {
		c.real.plan(p)
	}
	if c.lift != 0 {
		p.Set["chain.max_fee_lift"] = strconv.Itoa(c.lift)
	}
}

// chosen returns those of its models that are wanted, which by default is all.
func (c *contest) chosen(wanted []string) []string {
	return slices.DeleteFunc(slices.Clone(c.models), func(name string) bool { return len(wanted) > 0 && !slices.Contains(wanted, name) })
}

// model is a model chain, and the market that a run meets on it.
type model struct {
	name   string
	config simchain.Config
	rules  market.Rules
	spec   market.Spec
	lift   float64
}

// span is how long a cascade takes in transactions of one order, in nine tenths of each block. Carriers need a little over half of that.
// So a case times its events by it, and not by the sender that it measures. A quarter of it is the cascade's peak.
func (m *model) span(orders int) time.Duration {
	gas := float64(cmp.Or(orders, m.rules.Stops)) * float64(m.rules.OrderGas)
	return time.Duration(gas / (0.9 * float64(m.rules.Limit)) * float64(m.rules.BlockTime))
}

func (p *plan) chooseModels() error {
	if p.contest == nil {
		return nil
	}
	for _, name := range p.contest.chosen(p.Models) {
		config, err := simchain.Model(name)
		if err != nil {
			return err
		}
		if p.contest.hasty && config.Model == market.Ethereum.Name {
			name, config.BlockTime = "eth-6s", config.BlockTime/2
		}
		if p.Room > 1 && config.Rules().Backlogged() {
			return fmt.Errorf("--room cannot change %s, whose headers do not show its room: choose another with --chain-model", name)
		}
		config.GasLimit *= uint64(max(p.Room, 1))
		m := model{name: name, config: config, rules: config.Rules(), lift: float64(presetLifts[config.ChainID])}
		if lift, set := p.Set["chain.max_fee_lift"]; set {
			if m.lift, err = strconv.ParseFloat(lift, 64); err != nil {
				return fmt.Errorf("--set chain.max_fee_lift: %w", err)
			}
		}
		// Every case meets the same market on a chain, so that runs of one seed can be compared.
		random := rand.New(rand.NewPCG(*p.Seed, config.ChainID))
		m.spec = market.Spec{Seed: random.Uint64() >> 1, Elasticity: p.Elasticity, Shape: market.Shapes[random.IntN(len(market.Shapes))]}
		if name == cutChain || p.contest.fills {
			m.spec.Shape = market.Empty
		}
		if p.contest.stalls {
			m.spec.Shape = market.Steady
		}
		m.spec.Shape = cmp.Or(market.Shape(p.Market), m.spec.Shape)
		if err := m.spec.Validate(); err != nil {
			return err
		}
		if p.models = append(p.models, m); p.contest.real != nil && p.contest.real.troubled {
			p.Seconds = cmp.Or(p.Seconds, int(math.Ceil(m.span(p.Orders).Seconds())))
		}
	}
	return nil
}

// modelChains returns chains on which nothing happens yet: each market's event waits for the run's orders.
func (p *plan) modelChains() (chains []simchain.Config) {
	for _, m := range p.models {
		m.config.Seed += *p.Seed
		m.config.Market = m.spec
		m.config.Market.Lead = int(time.Hour / m.rules.BlockTime)
		chains = append(chains, m.config)
	}
	return chains
}
