package ethrpc

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/chain"
)

// wayToRefuse shows that a request is not wanted.
type wayToRefuse func(w http.ResponseWriter, r *http.Request, calls []scriptedCall)

func eachCallWith(status int) wayToRefuse {
	return func(w http.ResponseWriter, _ *http.Request, calls []scriptedCall) {
		var replies []string
		for _, call := range calls {
			replies = append(replies, fmt.Sprintf(`{"id":%d,"error":{"code":31,"message":"not on this plan"}}`, call.ID))
		}
		w.WriteHeader(status)
		_, _ = fmt.Fprintf(w, "[%s]", strings.Join(replies, ","))
	}
}

var waysToRefuse = map[string]wayToRefuse{
	"one error": func(w http.ResponseWriter, _ *http.Request, _ []scriptedCall) {
		_, _ = io.WriteString(w, `{"id":null,"error":{"code":31,"message":"not on this plan"}}`)
	},
	"an error for each call":              eachCallWith(http.StatusOK),
	"an error for each call and HTTP 500": eachCallWith(http.StatusInternalServerError),
	"a gateway's page": func(w http.ResponseWriter, _ *http.Request, _ []scriptedCall) {
		http.Error(w, "<html>", http.StatusBadGateway)
	},
	"silence":          func(_ http.ResponseWriter, r *http.Request, _ []scriptedCall) { <-r.Context().Done() },
	"a cut connection": func(http.ResponseWriter, *http.Request, []scriptedCall) { panic(http.ErrAbortHandler) },
}

// startBehindGate serves a sound endpoint, but for the requests that are unwanted. It counts those.
func startBehindGate(t *testing.T, unwanted func(calls []scriptedCall, bytes int) bool, refuse wayToRefuse) (c *running, refusals *atomic.Int64) {
	s, refusals := new(script), new(atomic.Int64)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var calls []scriptedCall
		body, _ := io.ReadAll(r.Body)
		_ = json.Unmarshal(body, &calls) // A bare call leaves it empty.
		if unwanted(calls, len(body)) {
			refusals.Add(1)
			refuse(w, r, calls)
			return
		}
		r.Body = io.NopCloser(bytes.NewReader(body))
		s.ServeHTTP(w, r)
	}))
	t.Cleanup(server.Close)
	c = start(t, profileOf(scriptedID), server.URL)
	c.headAt(t, 0)
	return c, refusals
}

// readsAll reports whether a read of so many nonces is answered in time.
func readsAll(t *testing.T, c *running, count int) bool {
	ctx, cancel := context.WithTimeout(t.Context(), 1500*time.Millisecond)
	defer cancel()
	return !slices.ContainsFunc(c.Read(ctx, genesis, nonceQueries(count)), func(a chain.Answer) bool { return a.Status != chain.Answered })
}

// Bug 515.
func TestALimitOnBatchesIsLearntHoweverItShows(t *testing.T) {
	for limit, over := range map[string]func([]scriptedCall, int) bool{
		"calls": func(calls []scriptedCall, _ int) bool { return len(calls) > 10 },
		"bytes": func(_ []scriptedCall, bytes int) bool { return bytes > 3000 },
	} {
		for way, refuse := range waysToRefuse {
			t.Run(limit+"/"+way, func(t *testing.T) {
				t.Parallel()
				c, refusals := startBehindGate(t, over, refuse)
				eventually(t, "a large read is answered", func() bool { return readsAll(t, c, 30) })
				if refusals.Load() == 0 {
					t.Error("no request met the limit")
				}
			})
		}
	}
}

func TestOtherFailuresTeachNoLimitOnBatches(t *testing.T) {
	for trouble, unwanted := range map[string]func([]scriptedCall) bool{
		"an outage": func([]scriptedCall) bool { return true },
		"a method that is not wanted": func(calls []scriptedCall) bool {
			return slices.ContainsFunc(calls, func(call scriptedCall) bool { return call.Method == "eth_getTransactionCount" })
		},
	} {
		for way, refuse := range waysToRefuse {
			t.Run(trouble+"/"+way, func(t *testing.T) {
				t.Parallel()
				var lasts atomic.Bool
				c, refusals := startBehindGate(t, func(calls []scriptedCall, _ int) bool { return lasts.Load() && unwanted(calls) }, refuse)
				lasts.Store(true)
				for range 2 {
					readsAll(t, c, 30)
				}
				eventually(t, "no sounding runs", c.holds(0, func(e *remote) bool { return !e.sounding.running }))
				lasts.Store(false)
				if refusals.Load() == 0 || strings.Contains(c.logged.String(), "gets smaller ones") {
					t.Errorf("after %d refusals:\n%s", refusals.Load(), c.logged.String())
				}
			})
		}
	}
}
