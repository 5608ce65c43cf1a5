package ledger_test

import (
	"fmt"
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/store/ledger"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

func (r *rig) leapAhead() order.BlockRef {
	r.Helper()
	to := r.block(r.Chain(1).Cursor.Number + 2000).Ref
	if r.observe(wire.Observation{Leap: &wire.Leap{To: to, Final: order.BlockRef{Number: to.Number - 8, Hash: common.Hash{0xfe}}}}); r.Chain(1).Cursor != to {
		r.Fatal("it did not leap")
	}
	return to
}

// The leap makes more orders final than three commands end. One stop behind the last is older than the leap, and one newer.
func TestARestartJustAfterALeapChangesNothing(t *testing.T) {
	for _, versions := range [][2]uint8{{4, 4}, {4, 5}, {5, 5}} {
		t.Run(fmt.Sprint(versions), func(t *testing.T) {
			r := newRig(t, versions[0], false)
			var receipts []wire.Receipt
			for i := range 2000 {
				r.submit(spec(fmt.Sprint("{t}", i)), wire.Saved)
				receipts = append(receipts, r.sign(laneA, fmt.Sprint("{t}", i), order.Original))
			}
			r.mine(receipts...)
			afterLast := func(s *order.Spec) { s.After = "{t}1999" }
			r.submit(spec("{t}older", afterLast), wire.Saved)
			r.leapAhead()
			r.submit(spec("{t}newer", afterLast), wire.Saved)
			r.do(ledger.Op{Raise: versions[1]})
			r.save()
			restarted := must.Get(ledger.Open(r.disk.Clone(), 0, 1))
			for r.HasWork(r.now) {
				r.pass(0)
				restarted.Apply(r.Applied(), &ledger.Command{Time: r.now})
			}
			if r.Checksum() != restarted.Checksum() {
				t.Fatalf("the restarted store has checksum %v, and the others %v", restarted.Checksum(), r.Checksum())
			}
			r.expect("{t}older", order.Queued, "")
			r.expect("{t}newer", order.Queued, "")
		})
	}
}
