package ledger_test

import (
	"testing"

	"github.com/kestrel-perps/kestrel/internal/lab/testutil/knownbug"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/store/ledger"
)

func TestOpenBug750ADelayedRequestDoesNotUndoALift(t *testing.T) {
	knownbug.Expect(t, 750, "it is suspended again")
	runGuarded(t, func(r *guardRig) {
		asked := order.Suspension{Name: "halt", ChainID: 1}
		r.operate(ledger.Op{Lift: r.suspend(asked)}, "")
		r.do(ledger.Op{By: "operator", Suspend: &asked})
		if len(r.Suspensions()) > 0 {
			r.Error("it is suspended again")
		}
	})
}
