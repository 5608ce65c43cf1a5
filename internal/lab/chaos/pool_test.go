package chaos

import (
	"context"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/kestrel-perps/kestrel/client"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
)

func TestOnlyARequestThatLeftHasAnUnknownFate(t *testing.T) {
	arrived := make(chan struct{})
	server := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		close(arrived)
		<-r.Context().Done()
	}))
	defer server.Close()
	transport := pool{&http.Transport{MaxConnsPerHost: 1}}
	unknown := func(ctx context.Context) bool {
		_, err := transport.RoundTrip(must.Get(http.NewRequestWithContext(ctx, http.MethodGet, server.URL, nil))) //nolint:bodyclose // No reply comes.
		return (&client.Try{Err: err}).Unknown()
	}
	first, abandon := context.WithCancel(t.Context())
	defer abandon()
	sent := make(chan bool, 1)
	go func() { sent <- unknown(first) }()
	<-arrived
	second, cancel := context.WithTimeout(t.Context(), pollInterval)
	defer cancel()
	if unknown(second) {
		t.Error("a request that only waited for a connection may have done something")
	}
	if abandon(); !<-sent {
		t.Error("a request that arrived certainly did nothing")
	}
}
