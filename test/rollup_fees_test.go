package test_test

import (
	"math/big"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/params"

	"github.com/kestrel-perps/kestrel/client"
	"github.com/kestrel-perps/kestrel/internal/lab/devnet"
	"github.com/kestrel-perps/kestrel/internal/lab/devnet/devnettest"
	"github.com/kestrel-perps/kestrel/internal/lab/perps"
	"github.com/kestrel-perps/kestrel/internal/lab/simchain"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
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

func TestALaneSignsNothingWhoseL1FeeItCannotPay(t *testing.T) {
	t.Parallel()
	chain := simchain.Default(simulatedID)
	chain.L1FeePerByte = 10_000 * params.GWei // An order then costs thirty times the reserve.
	started := devnettest.Start(t, devnet.Options{
		Layout: devnet.Layout{Stores: 1, Signers: 1, Executors: 1, Keys: 2}, Chains: []simchain.Config{chain},
		Configure: func(f *config.File) { f.Chains[0].L1FeeReserve = config.Wei(params.Ether / 10_000) },
	})
	c := &cluster{started, newUser(t, started.Info())}
	poor := c.info.Addresses[0]
	must.Get(c.control().SetBalance(c.ctx(), poor, big.NewInt(params.Ether/1000*3)))
	eventually(t, "the lane knows its balance", func() bool {
		return slices.ContainsFunc(must.Get(c.api.Lanes(c.ctx())), func(ln client.Lane) bool {
			return ln.Signer == poor && ln.Balance.Big().Cmp(big.NewInt(params.Ether)) < 0
		})
	})
	for _, request := range c.trades("dear", 4) {
		c.confirm(request)
		if o := c.order(request.Key); o.Signer == poor {
			t.Errorf("%s was signed in the poor lane", o.Key)
		}
	}
}

func TestAMaxFeeThatNoMarketCouldMeetIsRefused(t *testing.T) {
	t.Parallel()
	c := startWithEndpoints(t, func(*config.ChainFile) {})
	typedAsPrice := c.trade("thrifty")
	typedAsPrice.GasLimit, typedAsPrice.MaxFee = 300_000, client.Int(30*params.GWei)
	if _, err := c.api.Submit(c.ctx(), &typedAsPrice); err == nil || !strings.Contains(err.Error(), "not for each gas") {
		t.Errorf("the answer is %v", err)
	}
}

func TestDoctorNamesABlockTimeThatTheChainDoesNotKeep(t *testing.T) {
	t.Parallel()
	c := startWithEndpoints(t, func(f *config.ChainFile) { f.BlockTime = &config.Duration{Value: 2 * time.Second} })
	eventually(t, "doctor names it", func() bool {
		output, _ := exec.CommandContext(c.ctx(), devnettest.Binary(t), "doctor", "--config", c.info.Config).CombinedOutput() // It only warns.
		return strings.Contains(string(output), "block_time says 2s")
	})
}
