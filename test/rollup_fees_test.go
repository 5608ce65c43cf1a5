package test_test

import (
	"strings"
	"testing"

	"github.com/ethereum/go-ethereum/params"

	"github.com/kestrel-perps/kestrel/client"
	"github.com/kestrel-perps/kestrel/internal/lab/devnet"
	"github.com/kestrel-perps/kestrel/internal/lab/devnet/devnettest"
	"github.com/kestrel-perps/kestrel/internal/lab/perps"
	"github.com/kestrel-perps/kestrel/internal/lab/simchain"
	"github.com/kestrel-perps/kestrel/internal/node/config"
)

// The first order's max_fee covers its gas, but not the L1 fee. The second's covers both.
func TestMaxFeeCoversTheL1Fee(t *testing.T) {
	t.Parallel()
	chain := simchain.Default(simulatedID)
	chain.L1FeePerByte = 10_000 * params.GWei
	started := devnettest.Start(t, devnet.Options{
		Layout: devnet.Layout{Stores: 1, Signers: 1, Executors: 1, Keys: 1}, Chains: []simchain.Config{chain},
		Configure: func(f *config.File) { f.Chains[0].L1FeeReserve = config.Wei(params.Ether / 100) },
	})
	c := &cluster{started, newUser(t, started.Info())}
	short, ample := c.trade("short"), c.trade("ample")
	short.GasLimit, short.MaxFee, ample.MaxFee = perps.OrderGas, client.Int(perps.OrderGas*params.GWei), client.Int(params.Ether/100)
	c.submit(short)
	c.confirm(ample)
	eventually(t, "the first is checked", func() bool {
		o := c.order("short")
		return o.LastCheck != nil && strings.Contains(o.LastCheck.Detail, "L1") || len(o.Attempts) > 0
	})
	if o := c.order("short"); len(o.Attempts) > 0 {
		t.Errorf("it is signed with a max_fee of %s", o.MaxFee)
	}
	if o := c.order("ample"); o.FeePaid.Big().Cmp(o.MaxFee.Big()) > 0 {
		t.Errorf("it paid %s, with a max_fee of %s", o.FeePaid, o.MaxFee)
	}
}
