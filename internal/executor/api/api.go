// Package api serves the public HTTP API on an executor. It keeps nothing: each request becomes
// requests to the shards' leaders.
//
// A 4xx or 503 means that the request saved nothing. Whenever that cannot be known the answer is
// 504. Rules that may change, such as policy, are applied only after the store has looked the key
// up, so that a retry of a saved order is never refused. No reply holds a signature.
package api

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"strings"
	"sync"

	"github.com/ethereum/go-ethereum/common"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/kestrel-perps/kestrel/client"
	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/executor/tokens"
	"github.com/kestrel-perps/kestrel/internal/executor/watch"
	"github.com/kestrel-perps/kestrel/internal/node/config"
	"github.com/kestrel-perps/kestrel/internal/node/ops"
	"github.com/kestrel-perps/kestrel/internal/node/storeclient"
	"github.com/kestrel-perps/kestrel/internal/node/tcp"
	"github.com/kestrel-perps/kestrel/internal/node/textfile"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// Deps is what the API needs of its executor.
type Deps struct {
	Node *config.Node
	// Store must keep running until Serve returns, or the last requests end as unknown.
	Store    *storeclient.Client
	Registry *prometheus.Registry
	// Ready returns why the executor cannot serve.
	Ready func() error
	// FindTx asks the chains for the slot of a transaction. It returns chain.ErrNotFound if none knows it.
	FindTx func(ctx context.Context, hash common.Hash) (order.Slot, error)
	// Logs asks a chain for the logs of a mined transaction.
	Logs func(ctx context.Context, chainID uint64, mined *order.Inclusion) ([]chain.Log, error)
	// Preview resolves the known subjects of a definition, and up to so many more that its newest logs name. See ErrUnfitWatch.
	Preview func(ctx context.Context, w *order.Watch, known []order.Subject, most int) (watch.Sample, error)
}

type server struct {
	Deps
	// life ends when the server starts to shut down.
	life     context.Context
	tokens   *tokens.Set
	metrics  metrics
	limits   *limits
	versions shardVersions
	receipts sharedReceipts
}

// Serve listens on the executor's endpoint until ctx ends. It then ends waits and streams, finishes
// the other requests in flight, and returns.
func Serve(ctx context.Context, deps Deps) error {
	self := deps.Node.Cluster.Executor(deps.Node.Name)
	if self == nil {
		return fmt.Errorf("the configuration has no executor named %q", deps.Node.Name)
	}
	if host, _, _ := net.SplitHostPort(self.Listen); deps.Node.Port != 0 {
		self = new(*self)
		self.Listen = net.JoinHostPort(host, fmt.Sprint(deps.Node.Port))
	}
	listener, err := listen(ctx, self)
	if err != nil {
		return fmt.Errorf("API: %w", err)
	}
	return serve(ctx, deps, listener, newLimits())
}

func listen(ctx context.Context, self *config.Executor) (net.Listener, error) {
	if self.TLSCert == "" {
		return tcp.Listen(ctx, self.Listen)
	}
	chain, chainErr := textfile.Read(self.TLSCert)
	key, keyErr := textfile.ReadSecret(self.TLSKey)
	if err := errors.Join(chainErr, keyErr); err != nil {
		return nil, err
	}
	cert, err := tls.X509KeyPair(chain, key)
	if err != nil {
		return nil, fmt.Errorf("%s, with %s: %w", self.TLSCert, self.TLSKey, err)
	}
	listener, err := tcp.Listen(ctx, self.Listen)
	if err != nil {
		return nil, err
	}
	return tls.NewListener(listener, &tls.Config{Certificates: []tls.Certificate{cert}, MinVersion: tls.VersionTLS12}), nil
}

func serve(ctx context.Context, deps Deps, listener net.Listener, limits *limits) error {
	known, err := tokens.Open(deps.Node.TokensFile)
	if err != nil {
		return errors.Join(err, listener.Close())
	}
	ctx, stop := context.WithCancel(ctx)
	s := &server{Deps: deps, life: ctx, tokens: known, limits: limits, metrics: newMetrics(deps.Registry)}
	connections := ops.NewConnections(int(limits.connections.max))
	web := &http.Server{
		Handler:           s.guard(s.handler()),
		ReadHeaderTimeout: headerTimeout,
		ReadTimeout:       readTimeout,
		WriteTimeout:      writeTimeout,
		IdleTimeout:       idleTimeout,
		MaxHeaderBytes:    maxHeaderBytes,
		ConnState:         connections.Track,
		ErrorLog:          slog.NewLogLogger(deps.Node.Log.Handler(), slog.LevelWarn),
	}
	web.RegisterOnShutdown(connections.CloseIdle)

	var background sync.WaitGroup
	defer background.Wait()
	defer stop()
	background.Go(func() { limits.pauses.watch(ctx) })
	background.Go(func() { s.keepDelivering(ctx) })
	background.Go(func() { known.Run(ctx, s.tokensRead) })
	background.Go(func() {
		<-ctx.Done()
		grace, cancel := context.WithTimeout(context.WithoutCancel(ctx), shutdownGrace)
		defer cancel()
		if web.Shutdown(grace) != nil {
			_ = web.Close() // Only slow clients are left.
		}
	})
	if err := web.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
		return fmt.Errorf("API: %w", err)
	}
	return nil
}

func (s *server) tokensRead(digest uint64, damage error) {
	if s.Node.TokensDigest.Swap(digest) != digest {
		s.Node.Log.Info("tokens loaded")
	}
	var warnings []wire.Warning
	if damage != nil {
		warnings = []wire.Warning{{Kind: wire.TokensDamaged, Detail: "only the sound lines of the token file count: " + damage.Error()}}
	}
	s.Node.Warnings.Set("tokens", warnings...)
}

// guard refuses the whole API while the executor may not read its tokens, or its shards or keys are not
// the cluster's. It also asks for a token of those who scrape metrics from a public address, or through a proxy that may hide one.
func (s *server) guard(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var refusal *client.Problem
		x := exchange{writer: w, request: r}
		switch misplaced := s.Node.Misplaced(); {
		case ops.PublicScrape(r), r.URL.Path == "/metrics" && s.Node.Cluster.Executor(s.Node.Name).BehindTLSProxy:
			refusal = s.authorize(&x, tokens.Read)
		case !strings.HasPrefix(r.URL.Path, "/v1/"):
		case s.tokens.Denied():
			refusal = problem(client.CodeUnavailable, "%s may not read its token file", s.Node.Name)
		case misplaced != nil:
			refusal = cmp.Or(s.authorize(&x, tokens.Read), problem(client.CodeUnavailable, "%s serves nothing, because %v", s.Node.Name, misplaced))
		}
		if refusal != nil {
			x.refuse(refusal, nil)
			return
		}
		next.ServeHTTP(w, r)
	})
}

// whileServing returns a context that ends when the client leaves or the server starts to shut down.
func (s *server) whileServing(x *exchange) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(x.request.Context())
	detach := context.AfterFunc(s.life, cancel)
	return ctx, func() { detach(); cancel() }
}
