package ledger_test

import (
	"testing"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// Bug 201. Only nonce_taken tells a client that an outsider may have made the call.
func TestACancelledOrderWhoseNonceIsTakenSaysSoOnBothRoutes(t *testing.T) {
	cancelAndTake := func(r *rig) {
		r.cancel("a", wire.MayExecute)
		r.mineOutsideTx(laneA, order.Call{})
		r.finalize()
		r.expect("a", order.Failed, order.NonceTaken)
	}
	run(t, func(r *rig) {
		r.sent(laneA, "a")
		cancelAndTake(r)
	})
	runGuarded(t, func(r *guardRig) {
		r.accept(spec("a"))
		r.carry(laneA, "a")
		cancelAndTake(r.rig)
	})
}
