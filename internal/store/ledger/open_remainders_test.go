package ledger_test

import (
	"testing"

	"github.com/kestrel-perps/kestrel/internal/lab/testutil/knownbug"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/store/ledger"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

func TestOpenBug80AnAdoptedOrderWhoseFinalBlockWasUndoneIsNotConfirmed(t *testing.T) {
	knownbug.Expect(t, 80)
	r, stop := newRig(t, ledger.Format, false), spec("stop")
	r.submit(stop, wire.Saved)
	hash := r.ranOutside(stop)
	r.finalize()
	r.adopt(stop.Key, hash, "")
	r.resume(order.LaneID{ChainID: 1})
	r.forkFinal(r.block(firstBlock + 1))
	r.mine(outsideTx(laneA, 0, order.Call{To: laneA.Signer}))
	r.finalize()
	if o := r.Order(stop.Key); o.State == order.Confirmed && (o.Amends == nil || !o.Amends.Undone) {
		t.Error("it is still confirmed, and another transaction is final at its nonce")
	}
}
