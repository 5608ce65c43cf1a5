package test_test

import (
	"testing"

	"github.com/kestrel-perps/kestrel/client"
	"github.com/kestrel-perps/kestrel/internal/lab/devnet"
	"github.com/kestrel-perps/kestrel/internal/lab/perps"
)

func TestStatusIsNotHealthyWhileATriggerIsUnreadableOrOrdersRevert(t *testing.T) {
	t.Parallel()
	c := startCluster(t, devnet.Options{})
	blind := c.trade("blind")
	blind.Trigger = &client.Condition{To: perps.Address, Data: perps.Price(0), Word: 5, Op: client.Lt, Value: client.Int(0)}
	traps := c.trades("trap", 11)
	for i := range traps {
		traps[i].Data, traps[i].GasLimit, traps[i].Simulate = perps.Trap(perps.KeyHash(traps[i].Key), false), perps.OrderGas, new(false)
	}
	c.submit(append(traps, blind)...)
	c.awaitStatus("both warnings, and the fees", func(s *client.Status) bool {
		return s.Health == client.Degraded && warnsOf(s, "triggers_unreadable", "too few for word 5") && warnsOf(s, "orders_reverting", "11 of the 11") &&
			s.Chains[0].Fees.Spent.Big().Sign() > 0 && s.Chains[0].Fees.BaseFee.Big().Sign() > 0
	})
}
