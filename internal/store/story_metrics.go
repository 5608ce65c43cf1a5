package store

import (
	"strconv"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/store/ledger"
)

// stopMetrics sums up the stories of the stops that have traded while this node led.
type stopMetrics struct {
	wait   *prometheus.HistogramVec
	causes *prometheus.CounterVec
}

func newStopMetrics() stopMetrics {
	return stopMetrics{
		wait: prometheus.NewHistogramVec(prometheus.HistogramOpts{
			Name: "kestrel_stop_wait_seconds", Help: "From a stop's firing to the block in which it succeeded, less any time for which its trigger was false again, and plus any for which it had gone unread just before.",
			Buckets: []float64{0.25, 0.5, 1, 1.5, 2, 3, 4, 6, 8, 10, 12, 15, 20, 30, 45, 60, 90, 120, 300, 900, 3600},
		}, []string{"chain"}),
		causes: prometheus.NewCounterVec(prometheus.CounterOpts{
			Name: "kestrel_stop_waited_seconds_total", Help: "That time, by what the stops waited for.",
		}, []string{"chain", "cause"}),
	}
}

func (stopMetrics) Describe(chan<- *prometheus.Desc) {}

func (m stopMetrics) Collect(out chan<- prometheus.Metric) {
	m.wait.Collect(out)
	m.causes.Collect(out)
}

// expect gives a chain its series. One that appeared with the first cascade would hide that from rate().
func (m stopMetrics) expect(chain string) {
	m.wait.WithLabelValues(chain)
	for cause := order.ByPause; cause < order.Causes; cause++ {
		if cause != order.ByTrigger {
			m.causes.WithLabelValues(chain, cause.String())
		}
	}
}

// count takes the changes of one entry. It counts a stop again only if a reorg has had it mined again.
func (m stopMetrics) count(changes []ledger.Change) {
	type sums struct {
		wait prometheus.Observer
		all  order.Tally
	}
	var byChain map[uint64]*sums
	for _, change := range changes {
		o := change.New
		if o.State != order.Included || o.Spec.Trigger == nil || o.Story == nil || o.Story == change.Old.Story || o.Inclusion.Outcome != order.CallSucceeded {
			continue
		}
		of := byChain[o.Spec.ChainID]
		if of == nil {
			if of = (&sums{wait: m.wait.WithLabelValues(strconv.FormatUint(o.Spec.ChainID, 10))}); byChain == nil {
				byChain = map[uint64]*sums{}
			}
			byChain[o.Spec.ChainID] = of
		}
		var total time.Duration
		if fired := o.Story.Fired; fired != nil {
			total = time.Duration(fired.Unread) * time.Millisecond
			of.all[order.ByUnread] += total
		}
		for cause, wait := range o.Story.Waits.All {
			if cause != order.ByTrigger {
				total, of.all[cause] = total+wait, of.all[cause]+wait
			}
		}
		of.wait.Observe(total.Seconds())
	}
	for chain, of := range byChain {
		for cause, wait := range &of.all {
			if wait > 0 {
				m.causes.WithLabelValues(strconv.FormatUint(chain, 10), order.Cause(cause).String()).Add(wait.Seconds())
			}
		}
	}
}
