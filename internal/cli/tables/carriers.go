package tables

import (
	"cmp"
	"fmt"
	"io"

	"github.com/kestrel-perps/kestrel/client"
)

// Carrier prints one transaction to the guard, and what it did for each member.
func Carrier(w io.Writer, c *client.Carrier) error {
	return write(w, func(t table) {
		t.field("carrier", fmt.Sprintf("nonce %d of %s on chain %d", c.Nonce, c.Signer, c.ChainID))
		t.field("guard", c.Guard)
		t.field("state", c.State)
		t.field("outcome", c.Outcome)
		t.field("revert reason", c.RevertReason)
		t.field("transaction", c.TxHash)
		if c.Outcome != "" {
			t.field("block", c.BlockNumber)
			t.field("gas paid", fmt.Sprintf("%s wei for %d gas", c.FeePaid, c.GasUsed))
		}
		t.attempts(c.Attempts)
		t.row()
		t.row("MEMBER", "IN THIS CARRIER", "GAS", "WEI PAID", "ITS ORDER NOW")
		for _, r := range c.Riders {
			var gas any = ""
			if r.Outcome != "" {
				gas = r.GasUsed
			}
			t.row(r.Key, cmp.Or(r.SkipReason, r.Outcome), gas, r.FeePaid, r.State)
		}
	})
}

func (t table) attempts(attempts []client.Attempt) {
	t.row()
	t.header("ATTEMPT SIGNED EPOCH CHECKED GAS FEE_CAP TIP TRANSACTION")
	for _, a := range attempts {
		t.row(a.Kind, a.At, a.Epoch, a.CheckedBlock, a.GasLimit, a.MaxFeePerGas, a.MaxPriorityFeePerGas, a.TxHash)
	}
}
