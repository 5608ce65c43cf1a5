package test_test

import (
	"math/big"
	"net/http"
	"regexp"
	"strings"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/ethclient"
	"github.com/ethereum/go-ethereum/params"

	"github.com/kestrel-perps/kestrel/client"
	"github.com/kestrel-perps/kestrel/internal/lab/devnet"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
	"github.com/kestrel-perps/kestrel/internal/node/config"
	"github.com/kestrel-perps/kestrel/internal/order"
)

// refills empties keys, and waits until each has been given so many coins.
func (c *cluster) refills(coins int64, keys ...common.Address) {
	c.t.Helper()
	chain := must.Get(ethclient.Dial(c.info.Chains[0].RPC[0]))
	defer chain.Close()
	for _, key := range keys {
		must.Get(c.control().SetBalance(c.ctx(), key, new(big.Int)))
	}
	for _, key := range keys {
		var balance *big.Int
		eventually(c.t, "a key is topped up", func() bool {
			balance = must.Get(chain.BalanceAt(c.ctx(), key, nil))
			return balance.Sign() > 0
		})
		if balance.Cmp(big.NewInt(coins*params.Ether)) != 0 {
			c.t.Fatalf("%s has %s wei, not %d coins", key, balance, coins)
		}
	}
}

func TestEachShardsTreasuryKeepsToItsPartOfTheCapThroughARollback(t *testing.T) {
	t.Parallel()
	c := startCluster(t, devnet.Options{
		Layout: devnet.Layout{Shards: 2, Keys: 2, Treasury: true},
		Configure: func(f *config.File) {
			f.Chains[0].MaxInFlightPerSigner, f.Chains[0].TopUp.DailyCap = new(4), *config.Wei(16 * params.Ether)
		},
	})
	keys, treasuries := c.info.Addresses[:2], c.info.Addresses[2:]
	rollBack := c.snapshot()
	c.refills(5, keys...)
	rollBack()
	c.awaitAlarm(0)
	c.lanesSay("halted")
	must.Do(t, c.Kill("signer-1"))
	must.Do(t, c.Restart("signer-1"))
	c.recover()
	c.refills(3, keys...)

	asTreasury := c.trade("as-treasury")
	asTreasury.Signer = treasuries[order.ShardOf(asTreasury.Key, 2)]
	for _, forbidden := range []client.Request{asTreasury, c.trade("kestrel-top-up-9001-99")} {
		if got := c.post(forbidden); got.status != http.StatusUnprocessableEntity || got.code != client.CodePolicy {
			t.Errorf("%s was answered %+v", forbidden.Key, got)
		}
		c.notSaved(forbidden.Key)
	}
	c.confirm(c.trades("after", 4)...)

	must.Get(c.control().SetBalance(c.ctx(), keys[0], new(big.Int)))
	c.awaitStatus("the cap is reached", func(s *client.Status) bool { return warnsOf(s, "top_ups_stopped", "daily cap of 8.0000 coins") })
	if status := c.command("status", "--dir", c.Dir()); !regexp.MustCompile(treasuries[0].Hex() + ` +9001 +8\.0000 +8\.0000`).MatchString(status) {
		t.Errorf("the status is:\n%s", status)
	}
	if !strings.Contains(c.get("store-1", "/metrics"), `kestrel_treasury_paid_wei{chain="9001",signer="`+treasuries[0].Hex()+`"} 8e+18`) {
		t.Error("the metrics lack what the treasury has paid")
	}
}
