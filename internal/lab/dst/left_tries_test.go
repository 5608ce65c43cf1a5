package dst

import (
	"fmt"
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/order"
)

// Bug 561. The verdict's block is far from final, and the stop's trigger holds again meanwhile.
func TestTheVerdictOnATryThatWasGivenUpBarsAnother(t *testing.T) {
	for reason, end := range map[order.Reason]func(*modelChain, *carrierRecord){
		order.PreconditionFailed: func(c *modelChain, _ *carrierRecord) { c.price, c.shunned = -2, nil },
		order.NonceTaken: func(c *modelChain, first *carrierRecord) {
			c.shunned = nil
			c.meddle(int(first.slot.Lane.Signer[0])-1, order.Call{})
		},
	} {
		for _, maxFee := range []uint64{0, 100 * usualBaseFee * tradeGas} {
			throughGuard(t, fmt.Sprintf("%s with a max_fee of %d", reason, maxFee), func(w *world, c *modelChain) {
				stop := w.newOrder(c, 0)
				stop.Trigger, stop.Postconditions, stop.MaxFee[0] = priceIs(order.Lt, 0), []order.Condition{*priceIs(order.Eq, -1)}, maxFee
				c.price = -1
				first := w.stickLane(c, stop)
				c.price = 0
				w.await("its rest", func() bool { return w.order(stop).State == order.Waiting })
				end(c, first)
				w.await("its verdict", w.checker.record(stop.Key).hasVerdict)
				c.price = -1
				w.run(5 * time.Second)
				require(!w.ran(c, stop), "it has traded")
				require(len(w.seats(stop)) == 1, "it is signed again")
				w.fails(reason, stop)
			}, threeKeys, farFromFinal)
		}
	}
}

func (r *record) hasVerdict() bool {
	for try := range r.order().AllTries {
		return try.Inclusion.Outcome != 0
	}
	return false
}
