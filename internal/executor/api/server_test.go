package api

import (
	"bytes"
	"context"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/kestrel-perps/kestrel/client"
	"github.com/kestrel-perps/kestrel/internal/executor/tokens"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
	"github.com/kestrel-perps/kestrel/internal/node/config"
	"github.com/kestrel-perps/kestrel/internal/node/pki"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

func TestEveryRouteNeedsItsScope(t *testing.T) {
	r := newRig(t, 1)
	r.always(wire.Reply{Problem: wire.Busy})
	for _, route := range (&server{limits: r.limits}).routes() {
		status := func(authorization string) int {
			request := r.request(route.pattern, "")
			request.Header.Set("Authorization", authorization)
			got := r.send(request)
			if bytes.Contains(got.body, []byte(r.secrets[tokens.Admin])) {
				t.Errorf("%s repeats the token", got.body)
			}
			return got.status
		}
		for _, bad := range []string{"", "Bearer", "Bearer " + r.secrets[tokens.Admin] + "x", r.secrets[tokens.Admin]} {
			if got := status(bad); got != http.StatusUnauthorized {
				t.Errorf("%s: got %d without a valid token", route.pattern, got)
			}
		}
		needed := map[string]tokens.Scope{"GET": tokens.Read, "POST": tokens.Submit, "PATCH": tokens.Admin}[strings.Fields(route.pattern)[0]]
		if strings.HasPrefix(route.pattern, "POST /v1/recovery/") && route.pattern != "POST /v1/recovery/heard" || strings.HasSuffix(route.pattern, "/accept") ||
			strings.HasPrefix(route.pattern, "POST /v1/watches/") || strings.HasPrefix(route.pattern, "POST /v1/suspensions/") {
			needed = tokens.Admin
		}
		for scope, secret := range r.secrets {
			if got := status("bearer  " + secret); got == http.StatusUnauthorized || (got == http.StatusForbidden) != (scope < needed) {
				t.Errorf("%s: got %d with scope %s", route.pattern, got, scope)
			}
		}
	}
}

func TestPathsOutsideTheAPI(t *testing.T) {
	r := newRig(t, 1)
	r.expect("GET /v1/order", "", 404, client.CodeNotFound)
	if got := r.expect("DELETE /v1/orders", "", 405, client.CodeMethodNotAllowed); got.header.Get("Allow") != "GET, POST" {
		t.Errorf("Allow: %s", got.header.Get("Allow"))
	}
	if got := r.expect("GET /", "", 200, ""); !strings.HasPrefix(got.header.Get("Content-Type"), "text/html") {
		t.Errorf("the root leads to %s", got.header)
	}
	r.expect("POST /v1/orders", orderJSON("k"), 202, "")
	if got := r.expect("GET /metrics", "", 200, ""); !bytes.Contains(got.body, []byte(`kestrel_api_submissions_total{status="202"} 1`)) {
		t.Errorf("got %s", got.body)
	}
}

// stall sends the headers of a request with a body of length bytes, and then only sent of them.
func (r *rig) stall(path string, length, sent int) net.Conn {
	conn := must.Get(net.Dial("tcp", strings.TrimPrefix(r.url, "http://")))
	r.t.Cleanup(func() { _ = conn.Close() })
	must.Get(fmt.Fprintf(conn, "POST %s HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer %s\r\nContent-Length: %d\r\n\r\n%s",
		path, r.secrets[tokens.Admin], length, strings.Repeat(" ", sent)))
	return conn
}

func TestBodyLimit(t *testing.T) {
	r := newRig(t, 1)
	status := make([]byte, len("HTTP/1.1 413"))
	if must.Get(io.ReadFull(r.stall("/v1/orders", 1<<40, 0), status)); string(status) != "HTTP/1.1 413" {
		t.Errorf("a promised terabyte got %s", status)
	}
	for _, chunked := range []bool{false, true} {
		for size, want := range map[int]int{freeBody: 202, freeBody + 1: 202, maxOrderBody: 202, maxOrderBody + 1: 413} {
			body := orderJSON("k")
			request := r.request("POST /v1/orders", body+strings.Repeat(" ", size-len(body)))
			if chunked {
				request.ContentLength = -1
			}
			request.Header.Set("Expect", "100-continue")
			if got := r.send(request); got.status != want {
				t.Errorf("%d bytes of length %d: got %s", size, request.ContentLength, got.body)
			}
		}
	}
	eventually(t, "the bytes to be given back", func() bool { return r.limits.bodyBytes.used.Load() == 0 })
}

func TestSlowSendersStarveNobody(t *testing.T) {
	const budget = 64 << 10
	r := newRig(t, 1, func(r *rig) { r.limits.submits.max, r.limits.batches.max, r.limits.bodyBytes.max = 2, 2, budget })
	for range 50 {
		r.stall("/v1/orders", 500, 10)
		r.stall("/v1/orders/batch", maxBatchBody, 10)
	}
	large := `{"orders":[]}` + strings.Repeat(" ", budget/2)
	r.expect("POST /v1/orders/batch", large, 200, "")
	eventually(t, "the bytes to be given back", func() bool { return r.limits.bodyBytes.used.Load() == 0 })

	hog := r.stall("/v1/orders/batch", maxBatchBody, budget-1000)
	eventually(t, "the budget to fill", func() bool { return r.limits.bodyBytes.used.Load() > budget/2 })
	r.expect("POST /v1/orders/batch", large, 429, client.CodeOverloaded)
	r.expect("POST /v1/orders", orderJSON("k"), 202, "")
	_ = hog.Close()
	eventually(t, "the bytes to be given back", func() bool { return r.limits.bodyBytes.used.Load() == 0 })
}

func TestHugeUploadsLeaveRoomForOrdinaryBatches(t *testing.T) {
	const budget = 16 << 20
	r := newRig(t, 1, func(r *rig) { r.limits.bodyBytes.max = budget })
	batchOf := func(size int) string { return `{"orders":[]}` + strings.Repeat(" ", size) }
	r.stall("/v1/orders/batch", budget*3/4, budget*3/4-1)
	eventually(t, "the upload to have its share", func() bool { return r.limits.bodyBytes.used.Load() > budget*2/3 })
	r.expect("POST /v1/orders/batch", batchOf(maxOrderBody+freeBody), 429, client.CodeOverloaded)
	r.expect("POST /v1/orders/batch", batchOf(maxOrderBody/2), 200, "")
}

// hold makes the leader keep submissions and waits until release is called. It answers the rest.
func (r *rig) hold() (held chan struct{}, release func()) {
	held = make(chan struct{}, 10)
	released, release := context.WithCancel(r.t.Context())
	r.play(func(shard int, request *wire.Request) *wire.Reply {
		switch {
		case request.Submit != nil:
			held <- struct{}{}
			<-released.Done()
			return acceptAll(shard, request)
		case request.Get != nil && request.Get.Timeout > 0:
			held <- struct{}{}
			<-r.t.Context().Done()
		case request.Cancel != nil:
			return new(verdict(wire.NeverExecutes, openOrder("k")))
		}
		return &wire.Reply{Orders: []order.Redacted{order.Redact(openOrder("k"))}}
	})
	return held, release
}

func TestOverloadAndShutdown(t *testing.T) {
	r := newRig(t, 1, func(r *rig) { r.limits.submits.max, r.limits.waits.max = 1, 1 })
	description()
	held, release := r.hold()
	var waiter, submitter sync.WaitGroup
	waiter.Go(func() { r.expect("GET /v1/orders/k?wait=confirmed&timeout=5m", "", 503, client.CodeUnavailable) })
	<-held
	submitter.Go(func() { r.expect("POST /v1/orders", orderJSON("k"), 202, "") })
	<-held

	r.expect("POST /v1/orders", "not even parsed", 429, client.CodeOverloaded)
	r.expect("GET /v1/orders/k?wait=confirmed", "", 429, client.CodeOverloaded)
	r.expect("GET /v1/orders/k", "", 200, "")
	r.expect("POST /v1/orders/k/cancel", "", 200, "")

	go r.stop()
	waiter.Wait()
	release()
	submitter.Wait()
}

func TestAtTheLimitAnIdleConnectionMakesRoomAndABusyOneDoesNot(t *testing.T) {
	r := newRig(t, 1, func(r *rig) { r.limits.connections.max = 1 })
	idle := must.Get(net.Dial("tcp", r.listener.Addr().String()))
	defer func() { _ = idle.Close() }()
	entered, release := make(chan struct{}), make(chan struct{})
	r.play(func(shard int, request *wire.Request) *wire.Reply {
		if len(request.Submit) > 0 {
			close(entered)
			<-release
		}
		return acceptAll(shard, request)
	})
	var submitter sync.WaitGroup
	submitter.Go(func() { r.expect("POST /v1/orders", orderJSON("k"), 202, "") })
	<-entered
	for what, conn := range map[string]net.Conn{"the idle connection": idle, "a newcomer": r.stall("/v1/orders", 0, 0)} {
		if answer, _ := io.ReadAll(conn); len(answer) > 0 {
			t.Errorf("%s got %s", what, answer)
		}
	}
	close(release)
	submitter.Wait()
	r.expect("GET /healthz", "", 200, "")
}

func TestListensWithTLS(t *testing.T) {
	authority := must.Get(pki.NewAuthority("public"))
	pair := must.Get(pki.Issue(authority, pki.Identity{Name: "api.example.com"}))
	self := &config.Executor{Endpoint: config.Endpoint{Listen: "127.0.0.1:0"}, TLSCert: filepath.Join(t.TempDir(), "cert"), TLSKey: filepath.Join(t.TempDir(), "key")}
	must.Get(0, os.WriteFile(self.TLSCert, pair.Cert, 0o600))
	must.Get(0, os.WriteFile(self.TLSKey, pair.Key, 0o600))
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM(authority.Cert)

	r := newRig(t, 1, func(r *rig) { r.listener = must.Get(listen(t.Context(), self)) })
	r.url = "https://" + r.listener.Addr().String()
	r.http.Transport = &http.Transport{TLSClientConfig: &tls.Config{RootCAs: roots, ServerName: "api.example.com"}}
	r.expect("POST /v1/orders", orderJSON("k"), 202, "")

	must.Get(0, os.Chmod(self.TLSKey, 0o644))
	if _, err := listen(t.Context(), self); err == nil || !strings.Contains(err.Error(), "open to all users") {
		t.Errorf("with a key that anyone can read: %v", err)
	}
}
