package cli

import (
	"fmt"
	"io"
	"math"
	"time"

	"github.com/kestrel-perps/kestrel/internal/chain/quota"
)

// These are what docs/chains.md gives as the cost of each kind of work. journal/cheap-following.md holds them against measurements.
const (
	month = 30 * 24 * time.Hour
	// Resting triggers are swept so many to a call, once in a period. Each endpoint gets a canary beside them in each canaryPeriod.
	triggersPerCall, sweepPeriod, canaryPeriod = 500, 6 * time.Second, 10 * time.Second
	// loneOrderCalls is what each endpoint is asked for an order that gives no gas limit, and shares its check with no other.
	loneOrderCalls = 10
)

// workload is what a cluster is expected to do on one chain.
type workload struct {
	blockTime                   time.Duration
	shards, endpoints, triggers int
	ordersPerSecond             float64
}

// expense is what one kind of work asks of all endpoints together in a month.
type expense struct {
	work         string
	calls, units float64
}

func (w workload) expenses() []expense {
	var usual quota.Plan
	add := func(e *expense, perSecond float64, method string) {
		e.calls += perSecond * month.Seconds()
		e.units += perSecond * month.Seconds() * usual.Weight(method)
	}
	blocks, triggers, orders := expense{work: "following"}, expense{work: "triggers"}, expense{work: "orders"}
	blockReads := float64(w.shards*min(w.endpoints, 2)) / w.blockTime.Seconds()
	add(&blocks, blockReads, "eth_getBlockReceipts")
	if w.triggers > 0 {
		sweeps := math.Floor(float64(w.triggers)/triggersPerCall) / sweepPeriod.Seconds()
		add(&triggers, blockReads+sweeps+float64(w.endpoints)/canaryPeriod.Seconds(), "eth_call")
	}
	add(&orders, w.ordersPerSecond*float64(w.endpoints*loneOrderCalls), "eth_call")
	add(&orders, w.ordersPerSecond, "eth_sendRawTransaction")
	add(&orders, w.ordersPerSecond, "eth_getTransactionCount")
	return []expense{blocks, triggers, orders, {"in all", blocks.calls + triggers.calls + orders.calls, blocks.units + triggers.units + orders.units}}
}

func (w workload) print(out io.Writer) {
	_, _ = fmt.Fprintf(out, "  With %g orders a second (--rate) and %d distinct triggers (--triggers), all endpoints together get in a month about:\n", w.ordersPerSecond, w.triggers)
	for _, e := range w.expenses() {
		_, _ = fmt.Fprintf(out, "    %s\t%.1f million calls\t%.0f million units\n", e.work, e.calls/1e6, e.units/1e6)
	}
}
