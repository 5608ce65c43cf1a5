package test_test

import (
	"fmt"
	"math/big"
	"net/http"
	"net/http/httptest"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/ethclient"
	"github.com/holiman/uint256"

	"github.com/kestrel-perps/kestrel/client"
	"github.com/kestrel-perps/kestrel/internal/lab/devnet"
	"github.com/kestrel-perps/kestrel/internal/lab/perps"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
	"github.com/kestrel-perps/kestrel/internal/node/config"
)

// staleMarket is the one whose reports a paidSource can make too old.
const staleMarket = 2

// paidSource serves the paid oracle's reports. An id is a market's number.
type paidSource struct{ price, age atomic.Uint64 }

func (s *paidSource) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	market, _ := strconv.ParseUint(r.URL.Query().Get("id"), 10, 64)
	update := perps.Update{Market: market, Price: s.price.Load(), Time: uint64(time.Now().Unix())}
	if market == staleMarket {
		update.Time -= s.age.Load()
	}
	_, _ = fmt.Fprintf(w, "%x", update.Report())
}

func startWithPaidOracle(t *testing.T, guarded bool) (*cluster, *paidSource) {
	source, fee := &paidSource{}, &config.Amount{Wei: uint256.Int{perps.UpdateFee}}
	source.price.Store(stopPrice + 1)
	server := httptest.NewServer(source)
	t.Cleanup(server.Close)
	return startCluster(t, devnet.Options{Layout: devnet.Layout{Guard: guarded}, Configure: func(f *config.File) {
		// A carrier whose check comes late is rightly split. Instrumented nodes need most of the default for 30 members.
		f.Tuning.MaxCheckAge = &config.Duration{Value: maxCheckAge}
		oracle := config.Address(perps.PaidAddress)
		f.Chains[0].Allow = append(f.Chains[0].Allow, config.AllowFile{To: oracle, MaxValue: fee})
		f.Sources = []config.SourceFile{{Name: "prices", URL: server.URL, Updates: []config.UpdateFile{{To: oracle, Data: perps.UpdateFunction, Value: fee}}}}
	}}), source
}

// paidStop reads the oracle's stored price, which only its update call moves.
func (c *cluster) paidStop(key string, market uint64) client.Request {
	stop := c.trade(key)
	stop.To, stop.Data, stop.Preconditions = perps.PaidAddress, perps.Execute(perps.KeyHash(key), trader, market, 1, 0), nil
	stop.Trigger = &client.Condition{
		To: perps.PaidAddress, Data: perps.Price(market), Op: client.Eq, Value: client.Int(stopPrice),
		Append: &client.Feed{Source: "prices", ID: strconv.FormatUint(market, 10)},
	}
	return stop
}

func TestGuardedStopsShareAPaidUpdate(t *testing.T) {
	t.Parallel()
	c, source := startWithPaidOracle(t, true)
	source.age.Store(600)
	var stops []client.Request
	for i := range uint64(30) {
		stops = append(stops, c.paidStop(fmt.Sprint("stop-", i), i%2))
	}
	keys := c.submit(append(stops, c.paidStop("stale", staleMarket))...)
	eventually(t, "the stop with stale bytes says why it cannot fire", func() bool {
		check := c.order("stale").LastCheck
		return check != nil && strings.Contains(check.Detail, "its update call refuses its bytes: price too old")
	})
	source.price.Store(stopPrice)
	c.reach(client.Confirmed, keys[:len(stops)]...)
	if o := c.order("stale"); o.State != client.Waiting {
		t.Fatalf("it is %s", o.State)
	}
	source.age.Store(0)
	c.reach(client.Confirmed, "stale")

	shown, chain := new(big.Int), must.Get(ethclient.Dial(c.info.Chains[0].RPC[0]))
	defer chain.Close()
	eventually(t, "the orders' shares add up to what the oracle has got", func() bool {
		shown.SetInt64(0)
		for _, key := range keys {
			o := c.order(key)
			shown.Add(shown, o.UpdateFee.Big())
			for _, try := range o.Tries {
				shown.Add(shown, try.UpdateFee.Big())
			}
		}
		return shown.Cmp(must.Get(chain.BalanceAt(c.ctx(), perps.PaidAddress, nil))) == 0
	})
	if updates := shown.Int64() / perps.UpdateFee; updates < 3 || updates >= int64(len(keys)) {
		t.Errorf("%d orders paid for %d updates", len(keys), updates)
	}
}
