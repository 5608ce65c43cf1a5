package ledger_test

import (
	"testing"

	"github.com/kestrel-perps/kestrel/internal/lab/testutil/knownbug"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/store/ledger"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// The rig has no chain, so its one follower makes the block and the receipt up.
func TestOpenBug81OneExecutorsInventedReceiptConfirmsNothing(t *testing.T) {
	knownbug.Expect(t, 81)
	r := newRig(t, ledger.Format, false)
	r.submit(spec("k"), wire.Saved)
	r.mine(r.sign(laneA, "k", order.Original))
	if r.finalize(); r.Order("k").State == order.Confirmed {
		t.Error("it is confirmed")
	}
}
