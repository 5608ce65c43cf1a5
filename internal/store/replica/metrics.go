package replica

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

type metrics struct {
	syncSeconds prometheus.Histogram
	sentBytes   *prometheus.CounterVec
	snapshots   *prometheus.CounterVec
}

func newMetrics(n *Node) *metrics {
	factory := promauto.With(n.cfg.Metrics)
	gauge := func(name, help string, value func(Status) uint64) {
		factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "kestrel_raft_" + name, Help: help}, func() float64 {
			return float64(value(n.Status()))
		})
	}
	flag := map[bool]uint64{true: 1}
	gauge("term", "The Raft term. It rises with each election.", func(s Status) uint64 { return s.Term })
	gauge("is_leader", "1 if this node leads its shard.", func(s Status) uint64 { return flag[s.Leader == s.Name] })
	gauge("has_leader", "1 if this node knows of a leader.", func(s Status) uint64 { return flag[s.Leader != ""] })
	gauge("gate_open", "1 once this node has passed the restart gate.", func(s Status) uint64 { return flag[s.Gate == GateOpen] })
	gauge("commit_index", "The highest index known to be committed.", func(s Status) uint64 { return s.Commit })
	gauge("applied_index", "The highest index applied.", func(s Status) uint64 { return s.Applied })
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "kestrel_raft_election_timeout_seconds", Help: "The election timeout in force. It rises after a live leader is replaced.",
	}, func() float64 {
		n.mu.Lock()
		defer n.mu.Unlock()
		return (n.cfg.ElectionTimeout << n.view.Doublings).Seconds()
	})
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "kestrel_raft_kept_log_bytes", Help: "The log that is kept on disk for a store that is away.",
	}, func() float64 { return float64(n.kept.Bytes()) })
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "kestrel_raft_copy_left_bytes", Help: "What this node still lacks of a copy of the state.",
	}, func() float64 { return float64(n.copyLeft.Load()) })
	return &metrics{
		sentBytes: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "kestrel_raft_catch_up_sent_bytes_total", Help: "Bytes sent to stores that are catching up, by kind: log or copy.",
		}, []string{"kind"}),
		syncSeconds: factory.NewHistogram(prometheus.HistogramOpts{
			Name: "kestrel_raft_sync_seconds", Help: "The time of one write and sync of the log.",
			Buckets: prometheus.ExponentialBuckets(0.000125, 2, 15),
		}),
		snapshots: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "kestrel_raft_snapshots_total", Help: "Snapshots, by result: sent, received or failed.",
		}, []string{"result"}),
	}
}
