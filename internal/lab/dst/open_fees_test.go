package dst

import (
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/lab/testutil/knownbug"
	"github.com/kestrel-perps/kestrel/internal/order"
)

func TestOpenBug231TheGuardsOwnGasStaysWithinTheMaxFee(t *testing.T) {
	knownbug.Expect(t, 231, `its carrier paid`)
	scenario(t, publicPool, func(w *world, c *modelChain) {
		burner := w.newOrder(c, 0)
		burner.Call, burner.GasLimit, burner.MaxFee[0] = w.call(trap, 0, anyPrice), tradeGas, 2*usualBaseFee*tradeGas
		carrier := w.together(c, burner)
		w.run(10 * time.Second)
		c.shunned = nil
		w.fails(order.Reverted, burner)
		paid := carrier.receiptIn(c.head).fee
		require(paid <= burner.MaxFee[0], "its carrier paid %d%% of its max_fee", 100*paid/burner.MaxFee[0])
	}, guarded)
}
