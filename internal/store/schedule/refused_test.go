package schedule

import (
	"slices"
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/store/ledger"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

func TestOrdersThatTheLedgerKeepsRefusingHoldUpNoOthers(t *testing.T) {
	const bad, sound = 20, 10
	r, signed := newRig(1), 0
	r.flood("bad", bad, order.Spec{})
	r.flood("sound", sound, order.Spec{})
	for range 1000 {
		r.pass(10 * time.Millisecond)
		r.Wake(r.clock)
		r.HandOut(r.queue, r.clock)
		for _, work := range r.handed {
			if i := slices.IndexFunc(work.Items, func(item wire.Item) bool { return item.Order <= bad }); i >= 0 {
				r.Refused(&wire.Unsigned{Order: work.Items[i].Order, Kind: order.Original}, nil, ledger.ErrOrder)
				work.Items = work.Items[:i]
			}
			signed += len(r.play(work))
		}
		r.handed = nil
	}
	if signed != sound || len(r.ruled) == 0 {
		t.Errorf("%d of %d sound orders were signed, and %d delays were shown", signed, sound, len(r.ruled))
	}
}
