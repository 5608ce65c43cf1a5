package signer

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/kestrel-perps/kestrel/internal/node/ops"
)

// Why a request was refused.
const (
	causePolicy   = "policy"
	causeUnable   = "unable"
	causeNoLeader = "no_leader"
	causeOverload = "overload"
	// causeKeyStoreBusy is a request of which only the first part was signed in time.
	causeKeyStoreBusy = "key_store_busy"
)

type metrics struct {
	registry   *prometheus.Registry
	signatures prometheus.Counter
	seconds    prometheus.Histogram
	refusals   *prometheus.CounterVec
}

func newMetrics(connected *executors) *metrics {
	m := &metrics{registry: ops.NewRegistry()}
	with := promauto.With(m.registry)
	m.signatures = with.NewCounter(prometheus.CounterOpts{
		Name: "kestrel_signer_signatures_total", Help: "Transactions signed, whether or not the journal took them.",
	})
	m.seconds = with.NewHistogram(prometheus.HistogramOpts{
		Name: "kestrel_signer_batch_seconds", Help: "Time to sign one request.", Buckets: prometheus.ExponentialBuckets(0.0001, 2, 14),
	})
	m.refusals = with.NewCounterVec(prometheus.CounterOpts{
		Name: "kestrel_signer_refusals_total", Help: "Requests not signed in full. \"unable\" is an unknown key or chain, or a failed key store.",
	}, []string{"cause"})
	for _, cause := range []string{causePolicy, causeUnable, causeNoLeader, causeOverload, causeKeyStoreBusy} {
		m.refusals.WithLabelValues(cause) // An alert on an increase needs the zero.
	}
	with.NewGaugeFunc(prometheus.GaugeOpts{Name: "kestrel_signer_executors", Help: "Connected executors."}, connected.count)
	return m
}

func (m *metrics) signed(count int, took time.Duration) {
	m.signatures.Add(float64(count))
	m.seconds.Observe(took.Seconds())
}
