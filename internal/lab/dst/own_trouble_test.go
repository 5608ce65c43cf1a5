package dst

import (
	"slices"
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

func TestMembersThatFailBehindOthersAreCheckedAgainTogether(t *testing.T) {
	scenario(t, publicPool, func(w *world, c *modelChain) {
		var stops, taken, sound []*order.Spec
		for i := range 200 {
			stop := w.newOrder(c, 0)
			stop.Trigger, stop.GasLimit = priceIs(order.Lt, 0), tradeGas
			if stops = append(stops, stop); i%4 == 3 {
				stop.Preconditions, taken = []order.Condition{*condition(readPosition, 1, order.Eq, 1)}, append(taken, stop)
			} else {
				sound = append(sound, stop)
			}
		}
		w.submit(stops...)
		w.run(time.Second)
		before := w.counts["carriers simulated"]
		c.price = -1
		w.await("a verdict on each", func() bool {
			return !slices.ContainsFunc(taken, func(spec *order.Spec) bool { return w.order(spec).LastCheck == nil })
		})
		runs := w.counts["carriers simulated"] - before
		require(runs > 0 && runs < len(taken)/2, "%d failures took %d simulations", len(taken), runs)
		w.confirms(sound...)
		for _, spec := range taken {
			w.cancel(spec.Key)
		}
	}, guarded, roomy, threeKeys)
}

func TestEachCancellationHalvesTheOthersCompanyAndCostsThemNoTry(t *testing.T) {
	scenario(t, publicPool, func(w *world, c *modelChain) {
		specs := make([]*order.Spec, 24)
		for i := range specs {
			specs[i] = w.newOrder(c, 0)
			specs[i].Rearm = 1
		}
		lost := w.together(c, specs...)
		lastIn := func(spec *order.Spec) *carrierRecord { return w.seats(spec)[len(w.seats(spec))-1].carrier }
		var sound []*order.Spec
		for losses := 1; losses <= 3; losses++ {
			members := slices.DeleteFunc(slices.Clone(specs), func(spec *order.Spec) bool { return lastIn(spec) != lost })
			sound = members[1:]
			c.shunned = func(tx *transaction) bool { return carries(tx, members[0]) }
			w.cancel(members[0].Key)
			w.await("their next carriers", func() bool {
				return !slices.ContainsFunc(sound, func(spec *order.Spec) bool { return lastIn(spec) == lost })
			})
			lost = lastIn(slices.MaxFunc(sound, func(a, b *order.Spec) int { return len(lastIn(a).seats) - len(lastIn(b).seats) }))
			require(len(lost.seats) == len(members)/2, "after %d losses, the last of %d members, the largest carrier has %d", losses, len(members), len(lost.seats))
		}
		c.shunned = nil
		w.confirms(sound...)
	}, guarded, roomy)
}

func TestAReboundSendsQueuedStopsBackToRestWithFewChecks(t *testing.T) {
	scenario(t, publicPool, func(w *world, c *modelChain) {
		stops := make([]*order.Spec, 1500)
		for i := range stops {
			stops[i] = w.newOrder(c, 0)
			stops[i].Trigger, stops[i].GasLimit = priceIs(order.Lt, -int64(i%10)), tradeGas
		}
		near := w.newOrder(c, 0)
		near.Trigger = priceIs(order.Lt, 2)
		w.submit(stops...)
		w.submit(near)
		w.configure(wire.Configure{Lane: order.LaneID{ChainID: c.ID}, Mode: order.Paused})
		c.price = -20
		w.awaitState(order.Queued, stops...)
		c.price = 1
		w.run(time.Second)
		before := w.counts["carriers simulated"]
		w.resume(c)
		w.confirms(near)
		runs, resting := w.counts["carriers simulated"]-before, count(stops, func(s *order.Spec) bool { return w.order(s).State == order.Waiting })
		require(resting == len(stops) && runs < 10, "%d rest again, after %d simulations", resting, runs)
		require(w.order(near).LastCheck == nil, "a stop whose trigger still held was sent back: %v", w.order(near).LastCheck)
		for _, stop := range stops[100:] {
			w.cancel(stop.Key)
		}
		c.price = -20
		w.confirms(stops[:100]...)
	}, guarded, func(w *world) { w.inFlight = 2 })
}
