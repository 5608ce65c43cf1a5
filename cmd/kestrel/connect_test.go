package main

import (
	"context"
	"fmt"
	"io"
	"iter"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/client"
)

func TestAListingsTimeoutIsForEachPageEvenIfItIsEmpty(t *testing.T) {
	const timeout = 3 * time.Second
	var began atomic.Pointer[time.Time]
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		began.CompareAndSwap(nil, new(time.Now()))
		if time.Sleep(20 * time.Millisecond); time.Since(*began.Load()) < timeout+time.Second/2 {
			_, _ = fmt.Fprint(w, `{"orders":[],"next":"more"}`)
		} else {
			_, _ = fmt.Fprint(w, `{"orders":[{"key":"old"}]}`)
		}
	}))
	defer server.Close()
	t.Setenv("KESTREL_TOKEN", "token")
	var found []*client.Order
	err := listAPI(t.Context(), &apiFlags{API: []string{server.URL}, Timeout: timeout}, 0,
		func(_ io.Writer, orders []*client.Order) error { found = orders; return nil },
		func(ctx context.Context, api *client.Client) iter.Seq2[*client.Order, error] {
			return api.List(ctx, client.Filter{Reason: "cancelled"})
		})
	if err != nil || len(found) != 1 {
		t.Errorf("got %v, %v", found, err)
	}
}
