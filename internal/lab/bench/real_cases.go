package bench

import (
	"slices"
	"time"

	"github.com/kestrel-perps/kestrel/internal/lab/simchain"
)

var todaysChains = []string{"ethereum", "base", asyncArbitrum}

// realCases returns the R cases.
func realCases() []benchCase {
	keptUp, nearFloor := atLeast("rate_share", 0.85), atMost("over_floor_ms", 0)
	near := slices.Repeat([]simchain.EndpointFaults{{Delay: simchain.Duration(50 * time.Millisecond)}}, 3)
	r2 := scenario{name: r2Name, contest: realCascade(ordinary(guarded), nearFloor).with(withFewCalls)}
	yardstick := scenario{name: r2Name, contest: realCascade(ordinary(guarded))}
	return []benchCase{
		{name: "R1", title: "A cascade through ordinary providers", scenarios: []scenario{
			{name: "r1-direct", contest: realCascade(ordinary(), keptUp).with(withFewCalls)},
			{name: "r1-views", contest: realCascade(ordinary(func(s *setting) { s.views = true }), keptUp).with(withFewCalls)},
		}},
		{name: "R2", title: "The same cascade, through a guard", scenarios: []scenario{
			r2, {name: "nitro", contest: r2.contest.with(onNitro)},
			{name: "enforced", contest: realCascade(ordinary(guarded, func(s *setting) { s.enforced = true }), atMost("over_half_ms", 0), atMost("gas_ratio", 0.5)).with(withFewCalls)},
		}},
		{name: "R3", title: "Positions that each have a trigger, beside a million stops", scenarios: []scenario{
			largeBook("r3-book"), largeBook("r3-guarded", guarded),
			{name: "r3-room", plan: func(p *plan) { p.Orders = 1 }, contest: withPositions(100_000, ordinary())},
		}},
		{name: "R4", title: "A cascade with a rival, at whose peak a region, a provider and four blocks are lost", scenarios: []scenario{
			yardstick,
			troubledPeak("r4-guarded", func(c *race, r2 float64) float64 { return r2 + c.limit(2*time.Second, reorgDepth) }, guarded),
			troubledPeak("r4-plain", nil),
		}},
		{name: "R5", title: "A calm day", scenarios: []scenario{
			calmDay("r5-calm", ordinary(), atMost("rpc_calls_per_order", 9)),
			calmDay("r5-guarded", ordinary(guarded), atMost("rpc_calls_per_order", 9)),
			calmDay("r5-trigger", ordinary(func(s *setting) { s.halfFired = true }), atMost("true_trigger_ratio", 1.1)),
			{name: "r5-stop", plan: func(p *plan) { p.Orders = 1 }, contest: realCascade(&setting{providers: near}, atMost("first_sent_ms", 125)).with(onBase)},
		}},
		{name: "R6", title: "Guarded orders leave a stuck lane, and brackets follow their entries", scenarios: one(scenario{
			name: "r6", contest: realCascade(ordinary(guarded), atLeast("stuck_orders", 1), atMost("left_late", 0), atLeast("brackets", 1), atMost("armed_blocks", 2)).
				with(func(c *contest) { c.cascades, c.stalls = 0, true }),
		})},
		{name: "R8", title: "A cascade beside 100,000 stops that fired and cannot run", scenarios: []scenario{
			yardstick, dirtyBook("r8-before", staleLead, 1.2), dirtyBook("r8-with", 0, 3),
		}},
		{name: "R9", title: "A cascade while the price rebounds, a rival trades, and traders cancel and revise", scenarios: one(scenario{
			name: "r9", contest: realCascade(ordinary(guarded, func(s *setting) { s.churned, s.overFloor = true, 0.2 }), nearFloor, atMost("rpc_calls_per_order", 0.5)),
		})},
		{name: "pools", title: "R2 with light trades on 20 pools", scenarios: one(scenario{
			name: "pools", contest: realCascade(ordinary(guarded, func(s *setting) { s.pools = true })),
		})},
	}
}

func ordinary(changes ...func(*setting)) *setting {
	s := &setting{providers: simchain.OrdinaryProviders(), signDelay: kmsDelay, overFloor: 0.1}
	for _, change := range changes {
		change(s)
	}
	return s
}

func guarded(s *setting) { s.guarded = true }

func realCascade(s *setting, goals ...goal) *contest {
	return &contest{models: todaysChains, real: s, cascades: 1, slack: stops.slack, spareBlocks: stops.spareBlocks, goals: append([]goal{noneLost}, goals...)}
}

func onBase(c *contest) { c.models = []string{"base"} }

func withFewCalls(c *contest) {
	c.goalsOn = func(c *race) []goal { return []goal{atMost("rpc_calls_per_order", c.callsPerOrder())} }
}

func withPositions(count int, s *setting, goals ...goal) *contest {
	s.positions = count
	return realCascade(s, append(goals, atLeast("positions_accepted", float64(count)))...).with(onBase)
}

func largeBook(name string, route ...func(*setting)) scenario {
	return scenario{
		name: name, plan: func(p *plan) { p.Orders, p.Resting = 200, 1_000_000 },
		contest: withPositions(40_000, ordinary(route...),
			atMost("resting_calls_per_s", 40), atMost("first_sent_ms", 200+300), atMost("positions_due_ms", 2000), atMost("drift_due_ms", 10_000), atMost("fired_late_ms", 0)),
	}
}

// troubledPeak lasts for its cascade's span, so its episode begins at the peak. That is at another time on each chain.
func troubledPeak(name string, besideR2 func(*race, float64) float64, route ...func(*setting)) scenario {
	c := realCascade(ordinary(route...), atMost("urgent_late_ms", 0), atMost("gap_over_ms", 0))
	c.real.troubled, c.apart, c.besideR2 = true, true, besideR2
	return scenario{name: name, episodes: []episode{{name: "peak", play: failAtThePeak}}, contest: c}
}

func calmDay(name string, s *setting, also goal) scenario {
	c := realCascade(s, atMost("wait_ms", 500), also).with(onBase)
	c.cascades, c.trickle = 0, 23
	return scenario{name: name, plan: func(p *plan) { p.Seconds = 90 }, contest: c}
}

func dirtyBook(name string, lead time.Duration, timesR2 float64) scenario {
	c := realCascade(ordinary(guarded), atMost("new_refusals", 0), atMost("bounded.late_ms", 0), atMost("limited.late_ms", 0))
	c.real.stale, c.real.staleLead, c.apart, c.besideR2 = true, lead, true, func(_ *race, r2 float64) float64 { return timesR2 * r2 }
	return scenario{name: name, plan: func(p *plan) { p.Resting = 100_000 }, contest: c}
}
