package test_test

import (
	"os/exec"
	"slices"
	"strings"
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/client"
	"github.com/kestrel-perps/kestrel/internal/lab/devnet/devnettest"
	"github.com/kestrel-perps/kestrel/internal/lab/perps"
	"github.com/kestrel-perps/kestrel/internal/lab/simchain"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
	"github.com/kestrel-perps/kestrel/internal/node/config"
)

// awaitCause waits until status warns, and an order that is not signed says why.
func (c *cluster) awaitCause(key, warning, cause string) {
	c.t.Helper()
	eventually(c.t, "status says "+warning, func() bool {
		status, err := c.api.Status(c.ctx())
		return err == nil && slices.ContainsFunc(status.Warnings, func(w client.Warning) bool { return strings.Contains(w.Detail, warning) })
	})
	eventually(c.t, key+" says "+cause, func() bool {
		o := c.order(key)
		if o.State != client.Queued {
			c.t.Fatalf("it is %+v", o)
		}
		return o.LastCheck != nil && strings.Contains(o.LastCheck.Detail, cause)
	})
}

func TestWithoutStateOverridesOnlyOrdersWithConditionsWait(t *testing.T) {
	t.Parallel()
	c := startInDialect(t, simchain.EndpointFaults{Dialect: simchain.DialectNoOverrides})
	c.submit(c.trade("conditional"))
	plain := c.trades("plain", 20)
	for i := range plain {
		plain[i].Preconditions = nil
	}
	c.confirm(plain...)
	c.awaitCause("conditional", "has obeyed no state override", "state overrides")
	must.Do(t, c.control().Heal(c.ctx()))
	c.reach(client.Confirmed, "conditional")
}

// Bug 149.
func TestACallWithDataToAnAddressWithoutCodeWaitsAndIsNamed(t *testing.T) {
	t.Parallel()
	missing, wallet, anyData := common.Address{0xc0, 0xde}, common.Address{0xaa}, &[]config.Selector{{Any: true}}
	c := startWithEndpoints(t, func(f *config.ChainFile) {
		f.Allow = append(f.Allow, config.AllowFile{To: config.Address(missing), Selectors: anyData}, config.AllowFile{To: config.Address(wallet), Selectors: anyData, NoCode: true})
	})
	call, memo := c.trade("call"), c.trade("memo")
	call.To, memo.To = missing, wallet
	c.submit(call)
	c.confirm(memo, c.trade("sound"))
	named := "there is no code at " + missing.Hex()
	c.awaitCause("call", named, named)
	said := string(must.Get(exec.CommandContext(c.ctx(), devnettest.Binary(t), "doctor", "--config", c.info.Config).CombinedOutput()))
	if !strings.Contains(said, named) || strings.Contains(said, wallet.Hex()) || strings.Contains(said, perps.Address.Hex()) {
		t.Errorf("doctor says:\n%s", said)
	}
}

func TestAnAllowEntrysGasLimitIsSignedUnlessTheOrderGivesOne(t *testing.T) {
	t.Parallel()
	const entrys, orders, mark = 444_000, 555_000, 4300
	c := startWithEndpoints(t, func(f *config.ChainFile) {
		for i := range f.Allow {
			f.Allow[i].GasLimit = new(uint64(entrys))
		}
	})
	own := c.trade("own")
	own.GasLimit = orders
	c.confirm(own, c.trade("bare"))
	for key, want := range map[string]uint64{"own": orders, "bare": entrys} {
		if got := c.order(key).Attempts[0].GasLimit; got != want+mark {
			t.Errorf("%s has %d gas", key, got)
		}
	}
}

func TestViewsFireStopsAndFailOrdersAsDirectConditionsDo(t *testing.T) {
	t.Parallel()
	for name, gas := range map[string]struct{ chain, condition uint32 }{"by condition": {0, 60_000}, "by chain": {60_000, 0}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startWithEndpoints(t, func(f *config.ChainFile) {
				if gas.chain != 0 {
					f.ViewGas = &gas.chain
				}
			})
			holds, fails, stop := c.trade("holds"), c.trade("fails"), c.trade("stop")
			for _, o := range []*client.Request{&holds, &fails, &stop} {
				o.Preconditions[0].ViewGas = gas.condition
			}
			fails.Preconditions[0].Op = client.Lt
			stop.Trigger = &client.Condition{To: perps.Address, Data: perps.Price(0), Op: client.Eq, Value: "1", ViewGas: gas.condition}
			c.submit(fails, stop)
			c.confirm(holds)
			if o := c.reach(client.Failed, "fails"); o.Failure.Reason != "precondition_failed" || o.Preconditions[0].ViewGas != gas.condition {
				t.Errorf("it is %+v", o)
			}
			c.stillRest([]string{"stop"})
			must.Get(c.control().MineOutside(c.ctx(), simchain.Outside{To: perps.Address, Data: perps.SetPrice(0, 1)}))
			c.reach(client.Confirmed, "stop")
		})
	}
}
