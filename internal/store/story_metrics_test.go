package store

import (
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/store/ledger"
)

// Bug 716.
func TestTheWaitOfAStopCountsAnOutageBeforeItFired(t *testing.T) {
	waits := order.Tally{order.ByTrigger: time.Hour, order.ByBlock: time.Second}
	mined := &order.Order{
		Spec: &order.Spec{ChainID: 1, Trigger: &order.Condition{}}, State: order.Included, Inclusion: &order.Inclusion{Outcome: order.CallSucceeded},
		Story: &order.Story{Waits: waits.Pack(), Fired: &order.Firing{Unread: 12_000}},
	}
	registry, stops := prometheus.NewRegistry(), newStopMetrics()
	registry.MustRegister(stops)
	stops.count([]ledger.Change{{Old: &order.Order{}, New: mined}})
	families, err := registry.Gather()
	if err != nil || len(families) != 2 {
		t.Fatalf("%d families, and %v", len(families), err)
	}
	for _, family := range families {
		var seconds float64
		for _, series := range family.GetMetric() {
			seconds += series.GetHistogram().GetSampleSum() + series.GetCounter().GetValue()
		}
		if seconds != 13 {
			t.Errorf("%s sums to %v s", family.GetName(), seconds)
		}
	}
}
