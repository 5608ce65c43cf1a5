// Package ops serves what every role offers its operators: health, readiness and metrics. A build
// with the "faults" tag also serves profiles and failpoints.
package ops

import (
	"context"
	"errors"
	"net"
	"net/http"
	"net/http/pprof"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/kestrel-perps/kestrel/internal/node/failpoint"
	"github.com/kestrel-perps/kestrel/internal/node/trace"
)

const (
	readTimeout = 5 * time.Second
	// writeTimeout ends a reply that nobody reads. A profile adds its own length to it.
	writeTimeout = 20 * time.Second
	idleTimeout  = 2 * time.Minute
	// The port takes at most maxConnections, and one in descriptorShare of the process's descriptors.
	maxConnections  = 128
	descriptorShare = 16
)

// NewRegistry returns a registry that already reports the process's CPU, memory and runtime.
func NewRegistry() *prometheus.Registry {
	registry := prometheus.NewRegistry()
	registry.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	return registry
}

// Register adds /healthz, /readyz and /metrics to mux. ready returns why the node cannot serve.
func Register(mux *http.ServeMux, registry *prometheus.Registry, ready func() error) {
	mux.HandleFunc("GET /healthz", func(w http.ResponseWriter, _ *http.Request) { report(w, nil) })
	mux.HandleFunc("GET /readyz", func(w http.ResponseWriter, _ *http.Request) { report(w, ready()) })
	mux.Handle("GET /metrics", promhttp.HandlerFor(registry, promhttp.HandlerOpts{}))
	if failpoint.Enabled {
		mux.HandleFunc("GET /debug/pprof/", pprof.Index)
		mux.HandleFunc("GET /debug/pprof/profile", pprof.Profile)
		mux.HandleFunc("GET /debug/pprof/trace", pprof.Trace)
	}
	failpoint.Register(mux)
	trace.Register(mux)
}

func report(w http.ResponseWriter, problem error) {
	if problem != nil {
		http.Error(w, problem.Error(), http.StatusServiceUnavailable)
		return
	}
	_, _ = w.Write([]byte("ok\n")) // A prober that has gone needs no answer.
}

// Serve serves only those routes on address, until ctx ends.
func Serve(ctx context.Context, address string, registry *prometheus.Registry, ready func() error) error {
	mux := http.NewServeMux()
	Register(mux, registry, ready)
	listener, err := new(net.ListenConfig).Listen(ctx, "tcp", address)
	if err != nil {
		return err
	}
	server := &http.Server{
		Handler: keptPrivate(listener, mux), ReadTimeout: readTimeout, WriteTimeout: writeTimeout, IdleTimeout: idleTimeout,
		ConnState: NewConnections(min(maxConnections, Descriptors()/descriptorShare)).Track,
	}
	defer context.AfterFunc(ctx, func() { _ = server.Close() })()
	if err := server.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
}
