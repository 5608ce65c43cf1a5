package sources

import (
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/chain"
)

func TestAHandshakeThatHangsIsGivenUp(t *testing.T) {
	t.Parallel()
	front, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = front.Close() }()
	c := New(t.Context(), new(sync.WaitGroup), func(string) (string, error) { return "https://" + front.Addr().String(), nil }, time.Hour)
	go c.fetch(price("ETH"))
	conn, err := front.Accept()
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = conn.Close() }()
	_ = conn.SetDeadline(time.Now().Add(30 * time.Second))
	if _, err := io.Copy(io.Discard, conn); err != nil {
		t.Fatalf("the connection stays open: %v", err)
	}
}

func TestASourceIsNotOfferedHTTP2(t *testing.T) {
	offered := make(chan []string, 1)
	server := httptest.NewUnstartedServer(nil)
	server.TLS = &tls.Config{GetConfigForClient: func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		offered <- hello.SupportedProtos
		return nil, io.EOF
	}}
	server.StartTLS()
	defer server.Close()
	New(t.Context(), new(sync.WaitGroup), func(string) (string, error) { return server.URL, nil }, time.Hour).fetch(price("ETH"))
	if protocols := <-offered; slices.Contains(protocols, "h2") {
		t.Fatalf("it offers %v", protocols)
	}
}

func TestWatchedFeedsTakeTurnsAndLeaveRoomForChecks(t *testing.T) {
	var open atomic.Int64
	release := make(chan struct{})
	c := serve(t, time.Hour, func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Query().Get("id") != "checked" {
			open.Add(1)
			select {
			case <-release:
			case <-r.Context().Done():
			}
		}
		_, _ = fmt.Fprint(w, "01")
	})
	queries := make([]chain.Query, 600)
	for i := range queries {
		queries[i] = chain.Query{Kind: chain.Call, Append: new(price(fmt.Sprint(i)))}
	}
	watched, checked := make(chan []chain.Answer, 1), make(chan chain.Fetched, 1)
	go func() { watched <- c.Watch(t.Context()).Read(queries, echo) }()
	eventually(t, "the source is busy", func() bool { return open.Load() >= 256 })
	go func() { checked <- c.fetch(price("checked")) }()
	eventually(t, "a check's fetch passes the watched ones", func() bool { return len(checked) > 0 })
	close(release)
	for _, answer := range <-watched {
		if answer.Status != chain.Answered {
			t.Fatal(answer.Detail)
		}
	}
}

func TestASourceIsReadAlthoughConnectingAndAnsweringTogetherTakeTooLong(t *testing.T) {
	t.Parallel()
	const patience, each = time.Second, 600 * time.Millisecond
	c := serve(t, patience, func(w http.ResponseWriter, _ *http.Request) {
		time.Sleep(each)
		_, _ = fmt.Fprint(w, "01")
	})
	c.link("prices").http.DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
		time.Sleep(each)
		return new(net.Dialer).DialContext(ctx, network, address)
	}
	eventually(t, "a fetch finds an open connection", func() bool { return c.fetch(price("ETH")).Err == nil })
}
