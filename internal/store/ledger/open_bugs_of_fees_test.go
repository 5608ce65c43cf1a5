package ledger_test

import (
	"testing"

	"github.com/kestrel-perps/kestrel/internal/contracts"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/knownbug"
	"github.com/kestrel-perps/kestrel/internal/order"
)

func TestOpenBug295ARecoveredOrderHasPaidForItsLostNoop(t *testing.T) {
	knownbug.Expect(t, 295, `its earlier tries paid 0`)
	replayed(t, func(r *guardRig, recoverWith func(*order.Spec)) {
		lost := r.lostHistory()
		lost.accept(spec("a"))
		lost.refuses(lost.replace(lost.carry(laneB, "a"), order.Noop), nil)
		lost.include(laneB)
		lost.meets(contracts.Succeeded)
		r.restore()
		r.include(laneB, laneB)
		recoverWith(spec("a"))
		if paid := r.Order("a").PaidBefore(); paid.Uint64() != guardedFee {
			r.Fatalf("its earlier tries paid %s", &paid)
		}
	})
}
