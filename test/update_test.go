package test_test

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/client"
	"github.com/kestrel-perps/kestrel/internal/lab/devnet"
	"github.com/kestrel-perps/kestrel/internal/lab/perps"
	"github.com/kestrel-perps/kestrel/internal/node/config"
)

// Bug 38: the source's prices move, and are all too old. A source with no update call serves only stops, which is bug 247.
func TestASourcesFaultEndsNoOrder(t *testing.T) {
	t.Parallel()
	var age atomic.Int64
	age.Store(60)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		_, _ = fmt.Fprintf(w, "%x", perps.Update{Price: perps.InitialPrice(0), Time: uint64(time.Now().Unix() - age.Load())}.Signed())
	}))
	t.Cleanup(server.Close)
	c := startCluster(t, devnet.Options{Configure: func(f *config.File) {
		allowPull(f)
		f.Sources = []config.SourceFile{{Name: "prices", URL: server.URL, Updates: []config.UpdateFile{readsPrice}}, {Name: "bare", URL: server.URL}}
	}})
	verified, bare, pastLimit := pulled(c.trade("verified")), pulled(c.trade("bare")), pulled(c.trade("past-limit"))
	bare.Append.Source, pastLimit.Data = "bare", perps.Execute(perps.KeyHash(pastLimit.Key), trader, 0, 1, 1)
	if got := c.post(bare); got.status != http.StatusUnprocessableEntity || got.code != client.CodePolicy {
		t.Fatalf("it is answered %+v", got)
	}
	bare.Trigger = &client.Condition{To: perps.Address, Data: perps.Price(0), Op: client.Gt, Value: "0"}
	c.submit(verified, bare, pastLimit)
	for key, cause := range map[string]string{"verified": "its update call refuses", "bare": "names no update call", "past-limit": "its update call refuses"} {
		c.awaitCause(key, "price too old", cause)
	}
	age.Store(0)
	c.reach(client.Confirmed, "verified", "bare")
	if o := c.reach(client.Failed, "past-limit"); o.Failure.Reason != "simulation_reverted" {
		t.Errorf("it is %+v", o.Failure)
	}
}
