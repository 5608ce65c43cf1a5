package dst

import (
	"slices"
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/order"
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
