package dst

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/holiman/uint256"

	"github.com/kestrel-perps/kestrel/internal/order"
)

// Whatever docs/guard.md does not list as a difference is the same with the guard as without. What it lists is how long orders wait,
// and what becomes of a signed one when the market moves. So a story moves the market only once its orders have come to rest, and
// they must then stand alike on every route.

// A story has so many acts, each of which lasts long enough for a line of orders that wait for each other's finality.
const storyActs, actLasts = 4, 20 * time.Second

// routes reshape a cluster, and give the share of its orders that bypass its guard. The others are held against the first.
var routes = []struct {
	name       string
	reshape    []func(*world)
	plainShare float64
}{
	{"plain", nil, 0},
	{"guarded", []func(*world){guarded, unbatched}, 0},
	{"batched", []func(*world){guarded}, 0},
	{"declared", []func(*world){guarded, declared}, 0},
	{"mixed", []func(*world){guarded}, 0.5},
}

func TestStoriesEndAlikeOnEveryRoute(t *testing.T) {
	all := sweep(t, *seedCount/10, func(teller *world) {
		var first []string
		for _, route := range routes {
			w := tracedWorld(teller.seed)
			s := &orderStory{world: w, plot: rand.New(rand.NewPCG(teller.seed, 0))}
			failure := w.play(func() {
				threeKeys(w)
				for _, change := range route.reshape {
					change(w)
				}
				w.plainShare = route.plainShare
				s.tell()
			})
			require(failure == "", "%s: %s", route.name, failure)
			if first == nil {
				first = s.standings
				for _, spec := range s.cast {
					teller.counts[s.standing(spec)]++
				}
			}
			for i, standing := range s.standings {
				require(standing == first[i], "%s: %s\n%s: %s", routes[0].name, first[i], route.name, standing)
			}
		}
	})
	all.logCounts(t)
	for _, reason := range []order.Reason{order.PreconditionFailed, order.SimulationReverted, order.Reverted, order.Expired, order.Cancelled, order.Superseded, order.DependencyFailed} {
		if all.runs >= 20 && all.counts[fmt.Sprint(order.Failed, " ", reason)] == 0 {
			t.Errorf("no order failed as %s", reason)
		}
	}
}

// orderStory is one telling. Only plot decides what happens in it, so every route is told the same.
type orderStory struct {
	*world
	plot *rand.Rand
	cast []*order.Spec
	// traits describe each of the cast, and standings say where each stood after each act.
	traits, standings []string
}

func (s *orderStory) tell() {
	s.addChain(publicPool, blockTime, 1, true)
	s.found()
	c := s.chains[0]
	s.confirms(s.send(c))
	for act := range storyActs {
		s.amendResting()
		s.run(time.Second)
		c.price = s.somePrice()
		s.run(time.Second)
		var fresh []*order.Spec
		for range 3 + s.plot.IntN(6) {
			fresh = append(fresh, s.draw(c))
		}
		s.submit(append(fresh, s.bracket(c)...)...)
		s.run(actLasts)
		s.until(time.Second, func() bool { // A stop whose check fails is queued for a moment each time that it fires.
			return !slices.ContainsFunc(s.cast, func(spec *order.Spec) bool { return s.order(spec).State == order.Queued })
		})
		for i, spec := range s.cast {
			s.standings = append(s.standings, fmt.Sprintf("after act %d, at the price %d, %s (%s) is %s", act, c.price, spec.Key, s.traits[i], s.standing(spec)))
		}
		s.standings = append(s.standings, fmt.Sprintf("after act %d, the positions are %d", act, c.head.market.positions))
	}
	s.settle()
}

func (s *orderStory) standing(spec *order.Spec) string {
	o := s.order(spec)
	if o.Failure != nil {
		return fmt.Sprint(o.State, " ", o.Failure.Reason)
	}
	return o.State.String()
}

func (s *orderStory) somePrice() int64 { return s.plot.Int64N(5) - 2 }

func (s *orderStory) someBound() *order.Condition {
	return priceIs([]order.Op{order.Ne, order.Lte, order.Gte}[s.plot.IntN(3)], s.somePrice())
}

func (s *orderStory) enter(spec *order.Spec, traits ...string) *order.Spec {
	spec.Guarded = s.policy.Carries(spec)
	s.cast, s.traits = append(s.cast, spec), append(s.traits, strings.Join(traits, ", "))
	return spec
}

// draw returns an order with any mix of the rules.
func (s *orderStory) draw(c *modelChain) *order.Spec {
	spec := s.newOrder(c, 0)
	var traits []string
	for _, trait := range []struct {
		name  string
		oneIn int
		give  func()
	}{
		{"limit price", 3, func() { spec.Call = s.call(trade, 0, int8(s.somePrice())) }},
		{"reverts in blocks", 10, func() { spec.Call = s.call(trap, 0, anyPrice) }},
		{"trigger", 3, func() { spec.Trigger = s.someBound() }},
		{"precondition", 4, func() { spec.Preconditions = append(spec.Preconditions, *s.someBound()) }},
		{"view that may revert", 4, func() { spec.Preconditions = append(spec.Preconditions, isOpen()) }},
		{"gas_limit", 2, func() { spec.GasLimit = 2 * tradeGas }},
		{"no simulation", 6, func() { spec.SkipSimulate = true }},
		{"max_fee", 3, func() { spec.MaxFee = uint256.Int{1000 * usualBaseFee * tradeGas} }},
		{"value", 5, func() { spec.Call.Value = uint256.Int{5} }},
		{"append", 5, func() { fed(spec, "prices", "a") }},
		{"exclusive", 5, func() { spec.Exclusive = true }},
		{"priority", 3, func() { spec.Priority = []order.Priority{order.Urgent, order.Low}[s.plot.IntN(2)] }},
		{"retry_reverts", 5, func() { spec.RetryReverts = 1 }},
		{"once", 6, func() { spec.Once, spec.RetryReverts = true, 0 }},
		{"expiry", 3, func() { spec.ExpiresAt = s.wall().Add(actLasts * 4 / 5) }},
		{"after", 5, func() {
			if len(s.cast) > 0 {
				spec.After = s.cast[s.plot.IntN(len(s.cast))].Key
			}
		}},
	} {
		if s.plot.IntN(trait.oneIn) == 0 {
			trait.give()
			traits = append(traits, trait.name)
		}
	}
	return s.enter(spec, traits...)
}

// bracket returns an oco set whose orders no price fires together, since either might then win.
func (s *orderStory) bracket(c *modelChain) (set []*order.Spec) {
	name, middle := fmt.Sprint("set", len(s.cast)), s.somePrice()
	for _, op := range []order.Op{order.Lt, order.Gt} {
		spec := s.newOrder(c, 0)
		spec.OCO, spec.Trigger, spec.Call = name, priceIs(op, middle), s.call(trade, 0, int8(s.somePrice()))
		set = append(set, s.enter(spec, "oco"))
	}
	return set
}

// amendResting cancels some of the stops that rest, and revises the calls of others.
func (s *orderStory) amendResting() {
	for i, spec := range s.cast {
		switch choice := s.plot.IntN(6); {
		case spec.Trigger == nil || s.order(spec).State != order.Waiting || s.chains[0].head.market.satisfies(spec.Trigger):
		case choice == 0:
			s.cancel(spec.Key)
		case choice == 1:
			revised := *spec
			revised.Revision, revised.Call = spec.Revision+1, s.call(trade, 0, int8(s.somePrice()))
			s.cast[i] = &revised
			s.submit(&revised)
		}
	}
}
