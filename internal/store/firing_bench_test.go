package store

import (
	"context"
	"runtime"
	"runtime/pprof"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// BenchmarkFiring times what a leader does under its lock while one price move fires a whole book. An operation is one stop, and
// locked-ns/op is the figure. No lane takes an order. Give it a size: -benchtime 500000x. In a profile, -tagfocus firing leaves out the setup.
func BenchmarkFiring(b *testing.B) {
	for name, guard := range routes {
		b.Run(name, func(b *testing.B) { timeFiring(b, guard) })
	}
}

func timeFiring(b *testing.B, guard common.Address) {
	if b.N == 1 {
		return // The trial run would take as long as the real one.
	}
	w := newWorld(b, guard)
	readings := w.restStops(b.N)
	must.Do(b, w.saveDurably())
	runtime.GC()
	clear(w.took)
	b.ReportAllocs()
	b.ResetTimer()
	pprof.Do(b.Context(), pprof.Labels("firing", "firing"), func(context.Context) {
		for w.show(readings); w.ledger.Counts()[order.Waiting] > 0; {
			w.tick()
		}
	})
	b.StopTimer()
	var locked time.Duration
	for part, took := range w.took {
		locked += took
		b.ReportMetric(float64(took)/float64(b.N), part+"-ns/op")
	}
	b.ReportMetric(float64(locked)/float64(b.N), "locked-ns/op")
}

// restStops submits stops on the first chain, each on its market's price, and returns the readings that cross them all.
func (w *world) restStops(count int) (readings []wire.Reading) {
	markets := map[common.Hash]bool{}
	for left := count; left > 0; w.beat(0) {
		request := &wire.Request{By: "engine"}
		for ; left > 0 && len(request.Submit) < 250; left-- {
			w.orders++
			spec := w.spec()
			spec.ChainID, spec.Trigger = w.chains[0].ID, &order.Condition{Probe: spec.Preconditions[0].Probe, Op: order.Lte, Value: [4]uint64{w.random.Uint64() >> 32}}
			if digest := spec.Trigger.Probe.Digest(); !markets[digest] {
				markets[digest], readings = true, append(readings, wire.Reading{Probe: digest})
			}
			request.Submit = append(request.Submit, wire.Submission{Spec: spec})
		}
		w.post(wire.Message{Request: request})
	}
	for w.ledger.Counts()[order.Waiting] < uint64(count) {
		w.beat(0)
	}
	return readings
}

// show has the follower report readings of the first chain's newest block.
func (w *world) show(readings []wire.Reading) {
	c := w.chains[0]
	w.post(wire.Message{Observation: &wire.Observation{ChainID: c.ID, Epoch: c.epoch, At: c.blocks[len(c.blocks)-1], Readings: readings}})
}

// tick is a beat in which only the leader works.
func (w *world) tick() {
	w.pass()
	w.lead()
}
