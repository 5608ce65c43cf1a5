package ethrpc

import (
	"context"
	"errors"
	"strconv"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

// endpointMetrics name an endpoint by its place in the configuration, because a URL may hold a key.
type endpointMetrics struct {
	requests      *prometheus.CounterVec
	calls, hedges prometheus.Counter
	seconds       prometheus.Histogram
	up, well      prometheus.Gauge
	head          prometheus.Gauge
}

func (m *endpointMetrics) unregister(registry prometheus.Registerer) {
	for _, metric := range []prometheus.Collector{m.requests, m.calls, m.hedges, m.seconds, m.up, m.well, m.head} {
		if registry != nil {
			registry.Unregister(metric)
		}
	}
}

func newEndpointMetrics(registry prometheus.Registerer, chainID uint64, name string) endpointMetrics {
	with := promauto.With(registry)
	labels := prometheus.Labels{"chain": strconv.FormatUint(chainID, 10), "endpoint": name}
	counter := func(name, help string) prometheus.CounterOpts {
		return prometheus.CounterOpts{Name: "kestrel_rpc_" + name, Help: help, ConstLabels: labels}
	}
	gauge := func(name, help string) prometheus.Gauge {
		return with.NewGauge(prometheus.GaugeOpts(counter(name, help)))
	}
	return endpointMetrics{
		requests: with.NewCounterVec(counter("requests_total", "Requests, by result."), []string{"result"}),
		calls:    with.NewCounter(counter("calls_total", "JSON-RPC calls in those requests.")),
		hedges:   with.NewCounter(counter("hedges_total", "Reads repeated here because another endpoint was slow.")),
		up:       gauge("endpoint_up", "1 if the endpoint is reachable and serves the right chain."),
		well:     gauge("endpoint_well", "1 if the endpoint is up, sound and not behind."),
		head:     gauge("endpoint_head", "The block number that the endpoint last reported."),
		seconds: with.NewHistogram(prometheus.HistogramOpts{
			Name: "kestrel_rpc_request_seconds", Help: "How long answered requests took.", ConstLabels: labels,
			Buckets: prometheus.ExponentialBuckets(0.0005, 2, 14),
		}),
	}
}

func (m *endpointMetrics) observe(ctx context.Context, calls int, took time.Duration, err error) {
	result := "failed"
	switch {
	case responded(err):
		result = "answered"
		m.seconds.Observe(took.Seconds())
	case errors.Is(err, errRateLimited):
		result = "rate_limited"
	case ctx.Err() != nil:
		result = "abandoned"
	}
	m.requests.WithLabelValues(result).Inc()
	m.calls.Add(float64(calls))
}

func setFlag(gauge prometheus.Gauge, on bool) {
	if on {
		gauge.Set(1)
	} else {
		gauge.Set(0)
	}
}
