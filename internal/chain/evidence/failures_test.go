package evidence

import (
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

func TestWhenAFailedCheckCounts(t *testing.T) {
	const ms = time.Millisecond
	// The order fell due at 1000.5 s by the clock, which is zero on the monotonic one.
	agreed, disputed, named := Due{Latest: 1000_500_000}, Due{}, Due{Named: true}
	for name, c := range map[string]struct {
		due         Due
		block, made uint64
		at          time.Duration
		support     wire.Support
		want        Strength
	}{
		"the same block":                      {agreed, 7, 1002, 100 * ms, wire.Confirmed, Lone},
		"the same block, a block time on":     {agreed, 7, 1002, 250 * ms, wire.Confirmed, Own},
		"a later block from before the order": {agreed, 8, 1000, 250 * ms, wire.Confirmed, Old},
		"within the chain's clock error":      {agreed, 8, 1001, 2000 * ms, wire.Confirmed, Old},
		"one view":                            {agreed, 8, 1002, 2000 * ms, wire.OneView, Unconfirmed},
		"another address can send it":         {agreed, 8, 1002, 2000 * ms, wire.Refuted, Senders},
		"confirmed":                           {agreed, 8, 1002, 2000 * ms, wire.Confirmed, Own},
		"no agreed time":                      {disputed, 8, 1002, 3999 * ms, wire.Confirmed, Old},
		"no head is current for longer":       {disputed, 7, 900, 4000 * ms, wire.Confirmed, Own},
		"the client named its block":          {named, 8, 900, 10 * ms, wire.Confirmed, Own},
	} {
		var d Failures
		v := wire.Verdict{Block: 7, Made: c.made, Support: wire.Confirmed, BlockTime: 250 * ms, MaxHeadAge: 3 * time.Second}
		if first := d.Weigh(&v, c.due, 0, 0); first != Lone || !d.Waits(7, ms) || d.Waits(8, ms) {
			t.Errorf("%s: the first failure gives %+v", name, d)
		}
		v.Block, v.Support = c.block, c.support
		if got := d.Weigh(&v, c.due, c.at, c.at); got != c.want {
			t.Errorf("%s: standing %d, want %d", name, got, c.want)
		}
	}
}

func TestAnOldMinBlockSaysNothingOfAnOrderThatFallsDueLater(t *testing.T) {
	if DueAt(&order.Spec{MinBlock: 1, NotBefore: 1}, 0, 0, order.AnyTime) != (Due{}) {
		t.Fatal("its min_block is taken for the newest block")
	}
}
