package dst

import (
	"fmt"
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// TestFirstOffers sends a steady stream to a chain with room, whose miners have a floor that nodes may or may not show.
// Once that has been learnt, one call at a time may offer less, and that rarely. None pays far more.
func TestFirstOffers(t *testing.T) { sweep(t, *seedCount/20, (*world).firstOffers) }

func (w *world) firstOffers() {
	w.keys, w.inFlight, w.executorCount, w.gossip = pick(w, 1, maxKeys), 64, 2, true
	w.addChain(publicPool, pick(w, blockTime, time.Second, 2*time.Second), 1, true)
	c := w.chains[0]
	c.tipFloor = pick[uint64](w, 0, 1, 3, 10, 100) * usualTip
	needed := max(c.tipFloor, usualTip)
	advice := pick(w, "true", "none", "wild", "echo")
	c.suggestedTip = map[string]uint64{"true": needed, "none": 0, "wild": 80 * gwei, "echo": needed}[advice]
	w.every(c.BlockTime, func() {
		if receipts := c.head.receipts; advice == "echo" && len(receipts) > 0 {
			c.suggestedTip = c.head.tip(receipts[0].transaction) * 11 / 10
		}
	})
	w.logf("miners want %d, and the advice of nodes is %s", c.tipFloor, advice)
	w.found()
	w.await("a healthy lane", func() bool { return w.health() == wire.Healthy })
	w.run(3*time.Second + 2*c.BlockTime)
	w.healed, w.healedAt = true, -time.Minute

	learning := w.flow(c, 2, 60*c.BlockTime)
	w.confirms(learning...)
	if first := w.order(learning[0]).Attempts[0].Fees.Tip; advice == "true" && c.tipFloor <= 10*usualTip {
		require(first >= c.tipFloor/4, "the first order ignores a true suggestion of %d, and offers %d", c.tipFloor, first)
	}
	if w.chance(0.5) {
		w.leader().kill()
		w.startAll()
	}
	specs := w.flow(c, 2, 2*time.Minute)
	w.confirms(specs...)

	var lower []*order.Order
	for _, spec := range specs {
		o := w.order(spec)
		tip := o.Attempts[0].Fees.Tip
		require(tip <= 16*needed, "%s offers %d, where %d is enough", spec.Key, tip, needed)
		if tip >= c.tipFloor {
			continue
		}
		for _, earlier := range lower {
			require(earlier.Attempts[1].At <= o.Attempts[0].At, "%s and %s both offer less than has worked", earlier.Spec.Key, spec.Key)
		}
		lower = append(lower, o)
	}
	require(len(lower) <= 4, "%d of %d orders offer less than has worked", len(lower), len(specs))
}

func TestOrdersAreMinedAtAnyBaseFeeUnderTheCeiling(t *testing.T) {
	for _, permille := range []uint64{950, 965, 975, 985, 999} {
		variant(t, fmt.Sprint(permille), func(w *world, c *modelChain) {
			const ceiling = 40 * gwei
			w.configure(wire.Configure{Lane: order.LaneID{ChainID: c.ID}, CallCeiling: new(uint64(ceiling))})
			c.baseFee = ceiling / 1000 * permille
			w.run(2 * time.Second)
			normal, urgent := w.newOrder(c, 0), w.newOrder(c, 1)
			urgent.Priority = order.Urgent
			w.submit(normal, urgent)
			w.run(2 * time.Second)
			require(w.order(normal).Inclusion != nil && w.order(urgent).Inclusion != nil, "they wait:%s", lazy(w.describe))
		})
	}
}
