package slot

import (
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/order"
)

// hides has full blocks mine others of ours, and tips rise so that the call is bumped at each. It returns when the nonce was used.
func (r *rig) hides(takeovers time.Duration) time.Duration {
	r.takes, r.Head.GasUsed, r.Prices.Tip[order.Normal] = isNoop, blockGas, gwei/100
	for r.open(order.Spec{}); len(r.slots) > 0 && r.Now < 3*promise; r.block() {
		if r.Now%max(2*time.Second, r.Profile.BlockTime) == 0 {
			r.Prices.Tip[order.Normal] += r.Prices.Tip[order.Normal] / 8
		}
		if r.Progress.Mined = r.Cursor + 1; r.Now%takeovers < r.Profile.BlockTime {
			r.takeOver()
		}
	}
	return r.Now
}

func TestFullBlocksHideAnIgnoredCallOnlyForAWhile(t *testing.T) {
	for blockTime, limit := range map[time.Duration]time.Duration{fast: promise, 2 * time.Second: promise, slow: promise} {
		for _, takeovers := range []time.Duration{time.Hour, 9 * time.Second} {
			if took := newRig(blockTime).hides(takeovers); took > limit {
				t.Errorf("with blocks of %s and takeovers every %s, the gap lasted %s", blockTime, takeovers, took)
			}
		}
	}
}

func TestACallThatCannotOfferMoreWaitsItsTurnInFullBlocks(t *testing.T) {
	onEachPace(t, "at its max_fee", func(t *testing.T, r *rig) {
		r.Head.GasUsed, r.Prices.Tip[order.Normal] = blockGas, gwei/10
		s := r.open(withMaxFee(gwei / 4))
		for r.Now < queueLimit {
			r.Progress.Mined = r.Cursor + 1
			r.block()
		}
		if isNoop(s.Order) {
			t.Fatal(s.Order.Failure.Detail)
		}
	})
}
