package ledger_test

import (
	"strings"
	"testing"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/store/ledger"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// reach adds an empty block, of whose time the endpoints are sure.
func (r *guardRig) reach(timestamp uint64) {
	r.grow(nil)
	b := r.block(firstBlock + uint64(len(r.fork)))
	b.Time, b.Reached = timestamp+1000, timestamp
	r.observe(wire.Observation{Blocks: []wire.Block{b}})
}

// Bug 171.
func TestACarrierWhoseTimeHasPassedInAFinalBlockHoldsNoOrder(t *testing.T) {
	runGuarded(t, func(r *guardRig) {
		r.accept(spec("{x}first", exclusive), spec("{x}next", exclusive))
		slot := r.carry(laneA, "{x}first")
		until := r.At(slot).Manifest.Until
		r.do(ledger.Op{Cancel: []string{"{x}first"}})
		r.reach(until)
		r.finalize()
		r.reach(until + 1)
		r.expect("{x}first", order.Sent, order.Cancelled)
		r.finalize()
		r.expect("{x}first", order.Failed, order.Cancelled)
		r.carry(laneB, "{x}next")
	})
}

// That is outside the fault model. The chain halts for the reorg, and must not also blame a bug.
func TestAnOrderStaysConfirmedIfTheReorgOfAFinalBlockRunsItsOtherTry(t *testing.T) {
	// Lanes are settled in the order of their addresses.
	t.Run("which is settled first", func(t *testing.T) { staysConfirmed(t, laneA, laneB) })
	t.Run("which is settled last", func(t *testing.T) { staysConfirmed(t, laneB, laneA) })
}

func staysConfirmed(t *testing.T, first, second order.LaneID) {
	runGuarded(t, func(r *guardRig) {
		r.accept(spec("a"))
		r.do(ledger.Op{Stuck: []order.ID{r.At(r.carry(first, "a")).ID}})
		r.carry(second, "a")
		r.include(second)
		r.finalize()
		r.reorg(1)
		fork := r.block(firstBlock+1, r.grow(func(txs []signedTx) signedTx { return txs[0] }, first, second)...)
		r.observe(wire.Observation{Blocks: []wire.Block{fork}})
		if !strings.HasPrefix(r.Chain(1).Halt, "final block") {
			r.Fatalf("the halt is %q", r.Chain(1).Halt)
		}
		r.do(ledger.Op{Configure: &wire.Configure{Lane: order.LaneID{ChainID: 1}, Mode: order.Active, Version: new(r.Chain(1).SettingsVersion)}})
		r.observe(wire.Observation{Blocks: []wire.Block{fork}})
		r.finalize()
		r.says(r.Chain(1).Halt, "")
		if o := r.Order("a"); o.State != order.Confirmed || o.Slot().Lane != first || o.Inclusion.Outcome != order.CallSucceeded || r.Reopened(1) {
			r.Fatalf("it is %+v", o)
		}
	})
}
