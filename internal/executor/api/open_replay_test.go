package api

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"github.com/kestrel-perps/kestrel/client"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/knownbug"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
)

func TestOpenBug91ARestoreDuringAReplaysLastSubmissionGetsNoOldHistory(t *testing.T) {
	knownbug.Expect(t, 91)
	var reads, batches atomic.Int32
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		switch {
		case request.URL.Path != "/v1/orders/batch":
			shards := map[bool]string{true: fmt.Sprintf(`{"generation":%d}`, batches.Load()/2)}[reads.Add(1) == 1 || batches.Load() > 1]
			_, _ = fmt.Fprintf(w, `{"shards":[%s]}`, shards)
		case batches.Add(1) == 2: // The stores are lost, and are restored before the next try.
			w.WriteHeader(http.StatusBadGateway)
		default:
			_, _ = fmt.Fprint(w, `{"results":[{"key":"k","status":200,"order":{"key":"k"}}]}`)
		}
	}))
	defer server.Close()
	c := must.Get(client.New(client.Config{URLs: []string{server.URL}, HedgeAfter: patience}))
	if _, _ = c.Replay(t.Context(), client.History{Orders: []client.Request{{Key: "k"}}}); batches.Load() > 2 {
		t.Error("the retry vouched for an order of the old history in the new recovery")
	}
}
