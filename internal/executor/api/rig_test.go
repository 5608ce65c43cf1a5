package api

import (
	"bytes"
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/go-json-experiment/json"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/kestrel-perps/kestrel/client"
	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/executor/tokens"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
	"github.com/kestrel-perps/kestrel/internal/node/config"
	"github.com/kestrel-perps/kestrel/internal/node/link"
	"github.com/kestrel-perps/kestrel/internal/node/pki"
	"github.com/kestrel-perps/kestrel/internal/node/storeclient"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/policy"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// The limits that the docs promise. The server takes them from the OpenAPI file.
const (
	maxCalldata      = 127 << 10
	maxPreconditions = 64
	maxBatch         = client.MaxBatch
)

const (
	patience = 30 * time.Second
	contract = "0x5aAeb6053F3E94C9b9A09f33669435E7Ef1BeAed"
)

var signerAddress = common.HexToAddress("0xfb6916095ca1df60bb79ce92ce3ea74c37c5d359")

func eventually(t testing.TB, what string, done func() bool) {
	t.Helper()
	for deadline := time.Now().Add(patience); !done(); time.Sleep(2 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("timed out waiting for %s", what)
		}
	}
}

// script stands in for the shards' leaders. It hangs up by returning nil.
type script func(shard int, request *wire.Request) *wire.Reply

func acceptAll(_ int, request *wire.Request) *wire.Reply {
	reply := &wire.Reply{}
	for _, submission := range request.Submit {
		saved := &order.Order{Spec: submission.Spec, State: order.Queued, AcceptedAt: order.TimeOf(time.Now())}
		reply.Results = append(reply.Results, wire.Result{Status: wire.Saved, Order: order.Redact(saved)})
	}
	return reply
}

// rig is the API with a real store client, which talks to scripted leaders over real links.
type rig struct {
	t        testing.TB
	url      string
	listener net.Listener
	deps     Deps
	limits   *limits
	secrets  map[tokens.Scope]string
	script   atomic.Pointer[script]
	// stopShard ends a shard's leader, and stop ends the API and waits for it.
	stopShard []context.CancelFunc
	stop      func()
	http      *http.Client
}

func newRig(t testing.TB, shards int, adjust ...func(*rig)) *rig {
	r := &rig{t: t, limits: newLimits(), secrets: map[tokens.Scope]string{}, http: &http.Client{Transport: &http.Transport{ExpectContinueTimeout: patience}}}
	r.play(acceptAll)
	var running sync.WaitGroup
	ctx, cancel := context.WithCancel(context.Background())
	t.Cleanup(func() { cancel(); running.Wait(); r.http.CloseIdleConnections() })

	authority := must.Get(pki.NewAuthority("test"))
	credentials := func(name string, role pki.Role) *tls.Config {
		return must.Get(pki.TLS(authority.Cert, must.Get(pki.Issue(authority, pki.Identity{Name: name, Role: role}))))
	}
	rules := policy.Rules{Allow: []policy.Allow{{To: common.HexToAddress(contract)}}, MaxGas: 10_000_000, Ceilings: order.Ceilings{Call: 100, Noop: 200}}
	node := &config.Node{
		Name: "executor-1", TLS: credentials("executor-1", pki.Executor), Log: slog.New(slog.DiscardHandler),
		TokensFile: filepath.Join(t.TempDir(), "tokens"),
		Cluster: &config.Cluster{
			ID: "test", Shards: shards, Keys: []config.Key{{Address: signerAddress, Shard: shards - 1}},
			Executors: []config.Executor{{Endpoint: config.Endpoint{Name: "executor-1"}}, {Endpoint: config.Endpoint{Name: "executor-2"}}},
			Chains:    []config.Chain{{Profile: chain.Profile{ID: 9001}, Policy: rules}},
		},
	}
	for scope := tokens.Read; scope <= tokens.Admin; scope++ {
		r.secrets[scope] = must.Get(tokens.Add(node.TokensFile, tokens.Token{Name: scope.String() + "-token", Scope: scope}))
	}
	for shard := range shards {
		listener := must.Get(net.Listen("tcp", "127.0.0.1:0"))
		self := wire.Member{Name: fmt.Sprint("store-", shard+1), Address: listener.Addr().String()}
		node.Cluster.Stores = append(node.Cluster.Stores, config.Store{Endpoint: config.Endpoint{Name: self.Name, Address: self.Address}, Shard: shard})
		leading, stop := context.WithCancel(ctx)
		stopped := make(chan struct{})
		r.stopShard = append(r.stopShard, func() { stop(); <-stopped })
		running.Go(func() {
			defer close(stopped)
			link.Serve(leading, node.Log, listener, credentials(self.Name, pki.Store), func(conn *link.Conn) { r.lead(conn, shard, self) })
		})
	}
	store := storeclient.New(node, nil)
	running.Go(func() { store.Run(ctx) })
	eventually(t, "leaders", func() bool { return store.Ready() == nil })

	r.deps = Deps{Node: node, Store: store, Registry: prometheus.NewRegistry(), Ready: store.Ready}
	for _, change := range adjust {
		change(r)
	}
	node.Heard(0, &wire.Standing{Placement: node.Configuration(0).Placement, Parts: node.Configuration(0).Parts})
	r.start()
	return r
}

func (r *rig) start() {
	if r.listener == nil {
		r.listener = must.Get(net.Listen("tcp", "127.0.0.1:0"))
	}
	r.url = "http://" + r.listener.Addr().String()
	ctx, cancel := context.WithCancel(context.Background())
	served := make(chan error)
	go func() { served <- serve(ctx, r.deps, r.listener, r.limits) }()
	r.stop = sync.OnceFunc(func() {
		cancel()
		if err := <-served; err != nil {
			r.t.Error(err)
		}
	})
	r.t.Cleanup(r.stop)
}

func (r *rig) lead(conn *link.Conn, shard int, self wire.Member) {
	_ = conn.SendMessage(&wire.Message{Leader: &wire.Leader{Term: 1, Members: []wire.Member{self}}})
	conn.ReceiveMessages(func(m *wire.Message) {
		if m.Request == nil {
			return
		}
		go func() {
			reply := (*r.script.Load())(shard, m.Request)
			if reply == nil {
				conn.Close()
				return
			}
			reply.ID = m.Request.ID
			_ = conn.SendMessage(&wire.Message{Reply: reply})
		}()
	})
}

func (r *rig) play(s script) { r.script.Store(&s) }

// always answers each request with a copy of reply.
func (r *rig) always(reply wire.Reply) {
	r.play(func(int, *wire.Request) *wire.Reply { return new(reply) })
}

func (r *rig) client() *client.Client {
	c := must.Get(client.New(client.Config{URLs: []string{r.url}, Token: r.secrets[tokens.Admin], HedgeAfter: patience}))
	r.t.Cleanup(c.Close)
	return c
}

type reply struct {
	status  int
	header  http.Header
	body    []byte
	problem client.Problem
}

func (r *rig) request(line, body string) *http.Request {
	method, path, _ := strings.Cut(line, " ")
	request := must.Get(http.NewRequestWithContext(r.t.Context(), method, r.url+path, strings.NewReader(body)))
	request.Header.Set("Authorization", "Bearer "+r.secrets[tokens.Admin])
	return request
}

// send makes a request, and holds its reply to the OpenAPI file.
func (r *rig) send(request *http.Request) reply {
	r.t.Helper()
	response, err := r.http.Do(request)
	must.Get(0, err)
	defer func() { _ = response.Body.Close() }()
	got := reply{status: response.StatusCode, header: response.Header, body: must.Get(io.ReadAll(response.Body))}
	if response.Header.Get("Content-Type") == problemType[0] {
		if got.problem = as[client.Problem](r.t, got); got.problem.Status != got.status || got.header.Get(client.ProblemHeader) != got.problem.Code {
			r.t.Errorf("HTTP status %d with %s", got.status, got.body)
		}
	}
	if (got.status >= http.StatusBadRequest || bytes.Contains(got.body, []byte(`"error":{`))) && response.Header.Get(client.PeerHeader) == "" {
		r.t.Errorf("HTTP status %d does not name its peer", got.status)
	}
	conform(r.t, request, got)
	return got
}

// expect makes a request such as "GET /v1/status", and checks its status and problem code.
func (r *rig) expect(line, body string, status int, code string) reply {
	r.t.Helper()
	got := r.send(r.request(line, body))
	if got.status != status || got.problem.Code != code {
		r.t.Errorf("%s: want %d %s, got %d %.500s", line, status, code, got.status, got.body)
	}
	return got
}

// as decodes a reply, and fails if the client's type would drop any of it.
func as[T any](t testing.TB, got reply) (value T) {
	t.Helper()
	if err := json.UnmarshalRead(bytes.NewReader(got.body), &value, json.RejectUnknownMembers(true)); err != nil {
		t.Fatalf("%v in %.500s", err, got.body)
	}
	return value
}

// orderJSON returns a valid order with extra members.
func orderJSON(key string, extra ...string) string {
	return fmt.Sprintf(`{%s}`, strings.Join(append([]string{fmt.Sprintf(`"key":%q,"chain_id":9001,"to":%q`, key, contract)}, extra...), ","))
}

func openOrder(key string) *order.Order {
	return &order.Order{Spec: parsed(parseOrder([]byte(orderJSON(key)))), State: order.Queued}
}

func parsed[T any](value T, refusal *client.Problem) T {
	if refusal != nil {
		panic(refusal)
	}
	return value
}
