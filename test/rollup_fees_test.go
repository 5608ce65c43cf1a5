package test_test

import (
	"testing"

	"github.com/ethereum/go-ethereum/params"

	"github.com/kestrel-perps/kestrel/client"
	"github.com/kestrel-perps/kestrel/internal/lab/perps"
	"github.com/kestrel-perps/kestrel/internal/lab/simchain"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/knownbug"
)

// The order's max_fee covers its gas, but not the L1 fee. It must wait, or pay no more.
func TestOpenBug42MaxFeeCoversTheL1Fee(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, 42)
	c := startOn(t, func(chain *simchain.Config) { chain.L1FeePerByte = 10_000 * params.GWei })
	limited := c.trade("limited")
	limited.GasLimit, limited.MaxFee = perps.OrderGas, client.Int(perps.OrderGas*params.GWei)
	c.submit(limited)
	c.confirm(c.trade("later"))
	if o := c.order("limited"); o.FeePaid != "" && o.FeePaid.Big().Cmp(o.MaxFee.Big()) > 0 {
		t.Errorf("it paid %s, with a max_fee of %s", o.FeePaid, o.MaxFee)
	}
}
