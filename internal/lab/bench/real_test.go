package bench

import (
	"fmt"
	"os"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/lab/audit"
	"github.com/kestrel-perps/kestrel/internal/lab/load"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
	"github.com/kestrel-perps/kestrel/internal/node/config"
)

// plansOf returns the plan of each cluster that some parts of a case need.
func plansOf(name string, o Options) (plans []*plan) {
	c := cases[slices.IndexFunc(cases, func(c benchCase) bool { return c.name == name })]
	o.Seed, o.Market = new(uint64(1)), "empty"
	for _, s := range c.selected(o.Only, o.Models) {
		plans = append(plans, must.Get(makePlan(name, s, o)))
	}
	return plans
}

// paperRace is a part of a case on one chain that nobody else uses, with no cluster.
func paperRace(name, part, model string) *race {
	p := plansOf(name, Options{Only: []string{part}, Models: []string{model}})[0]
	c := &race{model: p.models[0], run: &run{plan: p, report: &audit.Report{}}, zero: time.Unix(1e9, 0), firedIn: -1}
	c.spec.Lead, c.rules.Missed, c.yardstick.alone = 2, 0, c.rules.OrderGas
	return c
}

// land adds orders of a kind that took 160,000 gas, and landed so long after the price move. Those with no wait were refused.
func (c *race) land(kind load.Kind, count int, wait time.Duration) {
	o := audit.Order{Key: "{tag}" + string(kind) + "-1", ChainID: c.config.ChainID, Meant: c.sealed(-1).UnixNano(), Verdict: audit.NotSaved}
	if wait > 0 {
		o.Verdict, o.Gas, o.Included = audit.Confirmed, 160_000, c.sealed(-1).Add(wait).UnixNano()
	}
	c.run.report.Orders = append(c.run.report.Orders, slices.Repeat([]audit.Order{o}, count)...)
}

func (c *race) stands() *Standing { return c.standing(c.entrants(c.run.orders())) }

func TestAWaitMayPassItsFloorByATenthOrABlock(t *testing.T) {
	// 99% of 5,000 orders take 792M gas. That is 20 of Base's blocks, and 14 of Ethereum's.
	for model, want := range map[string][2]float64{"base": {4500, 450}, "ethereum": {168_500, 16_850}} {
		c := paperRace("R2", r2Name, model)
		c.land(load.Near, 5000, 200*time.Second)
		if s := c.stands(); s.Floor != want[0] || s.OverFloor != 200_000-want[0]-want[1] {
			t.Errorf("%s: the floor is %v, and the wait is %v over its bound", model, s.Floor, s.OverFloor)
		}
	}
	c := paperRace("R2", r2Name, "ethereum")
	c.land(load.Near, 100, 24*time.Second)
	if s := c.stands(); s.Floor != 12_500 || s.OverFloor != -500 {
		t.Errorf("the floor of one block is %v, and two are %v over their bound", s.Floor, s.OverFloor)
	}
}

func TestRefusedOrdersWaitForEver(t *testing.T) {
	c := paperRace("R2", r2Name, "base")
	c.land(load.Near, 98, time.Second)
	c.land(load.Near, 2, 0)
	if s := c.stands(); s.Wait != Forever || s.OverFloor != Forever || s.Lost != 2 || s.Floor != 700 {
		t.Errorf("%+v, %+v", s, s.RealFigures)
	}
}

func TestOnlyAnOptionGivesTheRCasesGasLimitsAndAnotherBuildGetsTheSameLoad(t *testing.T) {
	for _, name := range []string{"R1", "R2", "R3", "R4", "R5", "R6", "R8", "R9", "pools"} {
		for _, p := range plansOf(name, Options{}) {
			c := &race{model: p.models[0], run: &run{plan: p}}
			own := must.Get(load.NewExchange(c.load())).Order(0)
			p.Nodes = "another"
			if other := must.Get(load.NewExchange(c.load())).Order(0); own.GasLimit != 0 || !reflect.DeepEqual(own, other) {
				t.Errorf("%s sends %+v, and another build %+v", p.label(), own, other)
			}
			if p.GasLimits = true; must.Get(load.NewExchange(c.load())).Order(0).GasLimit == 0 {
				t.Errorf("%s ignores --gas-limits", p.label())
			}
		}
	}
}

func TestOnlyAnOptionDeclaresThatTheVenueRevertsAndTheResultSaysSo(t *testing.T) {
	for _, declared := range []bool{false, true} {
		for _, p := range plansOf("R2", Options{Declared: declared}) {
			file := config.File{Chains: []config.ChainFile{{}}}
			must.Do(t, p.configure(&file))
			if file.Chains[0].Allow[0].RevertsWithoutGas != declared || strings.Contains(fmt.Sprint(p.changed), "reverts_without_gas") != declared {
				t.Errorf("%s has %+v, and says %q", p.label(), file.Chains[0].Allow, p.changed)
			}
		}
	}
}

func TestEachChainOfR4FailsWhileItsCascadeIsHalfLanded(t *testing.T) {
	plans := plansOf("R4", Options{Only: []string{"guarded"}})
	if len(plans) != len(todaysChains) {
		t.Fatalf("there are %d clusters", len(plans))
	}
	for _, p := range plans {
		c := paperRace("R2", r2Name, p.models[0].name)
		c.land(load.Near, c.stops(), time.Hour)
		if share := millis(p.duration()/4) / c.stands().Floor; len(p.models) != 1 || share < 0.4 || share > 0.6 {
			t.Errorf("%s fails after %.2f of its floor", c.name, share)
		}
	}
}

func TestACaseIsHeldAgainstR2OnItsOwnChainOrMissesTheGoal(t *testing.T) {
	result := func(name, part, model string, wait time.Duration) *Result {
		c := paperRace(name, part, model)
		c.land(load.Near, 100, wait)
		return &Result{Standings: []*Standing{c.stands()}}
	}
	runs := []*Result{
		result("R4", "guarded", "base", 13*time.Second), result("R4", "guarded", "ethereum", 108*time.Second),
		result("R8", "before", "base", 13*time.Second), result("R8", "with", "base", 13*time.Second), result("R8", "with", asyncArbitrum, time.Second),
		result("R8", r2Name, "base", 10*time.Second), result("R8", r2Name, "ethereum", 60*time.Second),
	}
	holdAgainstR2(runs)
	for i, over := range []float64{1000, 0, 1000, -17_000} {
		if g := runs[i].Goals[0]; *g.Value != over || g.Met != (over <= 0) {
			t.Errorf("%s is %v over, want %v", g.Of, *g.Value, over)
		}
	}
	if g := runs[4].Goals[0]; g.Met || g.Value != nil {
		t.Errorf("without R2: %+v", g)
	}
}

func TestStopsWhosePriceCameBackAreTimedApartFromTheCascade(t *testing.T) {
	c := paperRace("R8", "with", "base")
	c.stale = &stale{cameBack: map[load.Kind]time.Time{load.Bounded: c.sealed(99), load.Limited: c.sealed(199)}}
	c.land(load.Near, 100, time.Second)
	c.land(load.Plain, 10, 0)
	c.land(load.Closed, 1000, 0)
	c.land(load.Bounded, 500, 23*time.Second)
	c.land(load.Limited, 500, 45*time.Second)
	s := c.stands()
	want := StaleFigures{NewWait: Forever, Bounded: Comeback{500, 3000, 900, 100}, Limited: Comeback{500, 5000, 900, -5900}}
	if s.Wait != 1000 || s.Lost != 10 || *s.StaleFigures != want {
		t.Errorf("%+v, %+v", s, s.StaleFigures)
	}
}

func TestTheFloorOfChurnLeavesOutReboundsAndTheRivalsRoom(t *testing.T) {
	c := paperRace("R9", "r9", "base")
	c.churn = &upset{rival: map[int][][]byte{0: make([][]byte, 500)}}
	c.land(load.Near, 9000, time.Minute)
	c.land(load.Contested, 1000, time.Minute)
	c.land(load.Contested, 400, 0)
	// 9,900 orders and the rival take 41 blocks. Each rebound takes five more, and one in which the price falls again.
	if s := c.stands(); s.Floor != (41+12)*200+500 || s.Lost != 0 || s.Taken != 400 {
		t.Errorf("%+v, %+v", s, s.RealFigures)
	}
}

func TestWhatFiresBesideABookIsTimedFromWhenItWasDue(t *testing.T) {
	c := paperRace("R3", "guarded", "base")
	c.book = &book{}
	c.land(load.Exposed, 100, 4*time.Second)
	c.book.due.byKey.Store(c.run.orders()[0].Key, c.sealed(9))
	if s := c.stands(); s.Due != 2000 || s.FiredWait != 2000 || s.FiredLate != 500 {
		t.Errorf("%+v", s.BookFigures)
	}
}

func TestATrueTriggerIsHeldAgainstAPrecondition(t *testing.T) {
	c := paperRace("R5", "trigger", "base")
	c.land(load.Stop, 10, 600*time.Millisecond)
	c.land(load.Plain, 10, 400*time.Millisecond)
	if s := c.stands(); *s.FiredRatio != 1.5 {
		t.Errorf("the ratio is %v", *s.FiredRatio)
	}
}

// Baselines need the last release to accept the cluster, the guard and the orders that this build makes for it.
func TestChurnRunsOnTheLastReleasesNodesIfThereAreAny(t *testing.T) {
	t.Parallel()
	r := runSmall(t, Options{Case: "R9", Models: []string{"base"}, Orders: 40, Market: "steady", Nodes: os.Getenv("KESTREL_RELEASED")})
	if s := r.Standings[0]; s.Lost > 0 || s.Orders+s.Taken+s.Cancelled != 40 || s.Taken == 0 || s.Wait < 1400 {
		t.Errorf("%s", r)
	}
}
