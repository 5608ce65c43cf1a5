package dst

import (
	"testing"
	"time"

	"github.com/holiman/uint256"

	"github.com/kestrel-perps/kestrel/internal/order"
)

func TestTheCheckerNoticesATrialThatAnOrderCouldCarry(t *testing.T) {
	for name, test := range map[string]struct {
		edit     func(*order.Spec)
		ordinary int
		legal    bool
	}{
		"only urgent calls":     {func(s *order.Spec) { s.Priority = order.Urgent }, 0, true},
		"an ordinary call too":  {func(s *order.Spec) { s.Priority = order.Urgent }, 1, false},
		"a max_fee that is met": {func(s *order.Spec) { s.GasLimit, s.MaxFee = 100_000, uint256.Int{100_000_000 * gwei} }, 0, false},
	} {
		variant(t, name, func(w *world, c *modelChain) {
			spec := w.newOrder(c, 0)
			test.edit(spec)
			w.submit(spec)
			if test.ordinary > 0 {
				w.submitPlain(c, test.ordinary)
			}
			w.run(5 * time.Second)
			c.shunned = everything
			last := w.newOrder(c, 0)
			test.edit(last)
			w.submit(last)
			w.awaitAttempts(last, 1)
			noop := &order.Order{Spec: &order.Spec{Key: "fence-0", ChainID: c.ID}, Signer: keyAddress(0), Nonce: c.head.nonces[0], Attempts: w.order(last).Attempts}
			w.checker.record(noop.Spec.Key)
			require(w.checker.triesTip(noop) == test.legal, "legal should be %t", test.legal)
			c.shunned = nil
		})
	}
}
