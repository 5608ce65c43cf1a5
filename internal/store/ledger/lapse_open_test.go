package ledger_test

import (
	"testing"

	"github.com/kestrel-perps/kestrel/internal/lab/testutil/knownbug"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/store/ledger"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

func TestOpenBug171ACarrierWhoseTimeHasPassedHoldsNoOrder(t *testing.T) {
	knownbug.Expect(t, 171)
	runGuarded(t, func(r *guardRig) {
		r.accept(spec("{x}first", exclusive), spec("{x}next", exclusive))
		carrier := r.At(r.carry(laneA, "{x}first"))
		r.do(ledger.Op{Cancel: []string{"{x}first"}})
		late := r.block(firstBlock + 1)
		late.Time = carrier.Manifest.Until + 1
		r.observe(wire.Observation{Blocks: []wire.Block{late}})
		r.finalize()
		r.expect("{x}first", order.Failed, order.Cancelled)
		r.carry(laneB, "{x}next")
	})
}
