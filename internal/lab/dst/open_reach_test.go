package dst

import (
	"testing"
	"time"

	"github.com/holiman/uint256"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

func TestNoTopUpIsBegunThatTheSignersWillRefuse(t *testing.T) {
	const dailyCap = 2 * topUpTarget
	scenario(t, publicPool, func(w *world, c *modelChain) {
		inVain := wire.Payment{Slot: order.Slot{Lane: c.laneOf(2), Nonce: c.head.nonces[2]}, Value: uint256.Int{dailyCap}, At: w.wall()}
		for _, book := range w.treasury.disks {
			book.Merge(w.wall(), inVain)
		}
		w.run(15 * time.Second)
		c.setBalance(0, 0)
		c.setBalance(1, 0)
		w.run(30 * time.Second)
		for _, o := range w.checker.topUps() {
			require(o.HasSlot() || o.Ended(), "%s is still unsigned", o.Spec.Key)
		}
		require(c.head.paid() > 0, "the nonce that was signed in vain has paid nothing")
	}, withTreasury(dailyCap))
}
