package test_test

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"regexp"
	"sync/atomic"
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/client"
	"github.com/kestrel-perps/kestrel/internal/lab/devnet"
	"github.com/kestrel-perps/kestrel/internal/lab/perps"
	"github.com/kestrel-perps/kestrel/internal/lab/simchain"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
	"github.com/kestrel-perps/kestrel/internal/node/config"
)

// Bugs 441 and 442. The endpoints serve eth_simulateV1.
func TestAPlainOrderWithAppendWaitsForTwoEndpointsThatRunACallAtALaterTime(t *testing.T) {
	t.Parallel()
	const lack = "a block override of the time in eth_call"
	source := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		_, _ = fmt.Fprintf(w, "%x", perps.Update{Price: perps.InitialPrice(0), Time: uint64(time.Now().Unix() - 2)}.Signed())
	}))
	t.Cleanup(source.Close)
	// The first so many endpoints ignore the override.
	var lacking atomic.Int64
	lacking.Store(3)
	override := regexp.MustCompile(`,\{"time":"0x[0-9a-f]+"\}\]`)
	gateway := func(place int64, to string) string {
		forward := httputil.NewSingleHostReverseProxy(must.Get(url.Parse(to)))
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			body, _ := io.ReadAll(r.Body) // The chain refuses a broken request.
			if place < lacking.Load() {
				body = override.ReplaceAll(body, []byte("]"))
			}
			r.Body, r.ContentLength = io.NopCloser(bytes.NewReader(body)), int64(len(body))
			forward.ServeHTTP(w, r)
		}))
		t.Cleanup(server.Close)
		return server.URL
	}
	chain := simchain.Default(simulatedID)
	chain.BlockTime = simchain.Duration(2 * time.Second)
	c := startCluster(t, devnet.Options{
		Layout: devnet.Layout{Stores: 1, Signers: 1, Executors: 1, Keys: 2}, Chains: []simchain.Config{chain},
		Configure: func(f *config.File) {
			allowPull(f)
			rpc := f.Chains[0].RPC
			f.Chains[0].RPC, f.Chains[0].BlockTime = []string{gateway(0, rpc[0]), gateway(1, rpc[1]), gateway(2, rpc[0])}, &config.Duration{Value: 2 * time.Second}
			f.Sources = []config.SourceFile{{Name: "prices", URL: source.URL, Updates: []config.UpdateFile{readsPrice}}}
		},
	})
	c.submit(pulled(c.trade("priced")), c.trade("other"))
	c.reach(client.Included, "other")
	c.awaitCause("priced", lack, lack)
	c.operate("doctor", false, lack, "replace it")
	lacking.Store(2)
	c.awaitCause("priced", lack, "only one RPC endpoint")
	lacking.Store(1)
	c.reach(client.Included, "priced")
	lacking.Store(0)
	c.operate("doctor", true, "tested at the next block's time")
}
