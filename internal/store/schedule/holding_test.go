package schedule

import (
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/store/ledger"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// unfinalTag is a ledger in which a tag's orders wait for finality.
type unfinalTag struct{ *rig }

func (unfinalTag) ItemThrough(o *order.Order, _ common.Address) (wire.Item, string) {
	return wire.Item{Order: o.ID, Spec: o.Spec}, ledger.Groups(o.Spec)[0]
}

// Bug 355. A letter is a cross-check that fails or passes, or a reorg of the order before.
func TestAHolderLeavesItsRowOnlyForFailuresInARowThatNoReorgExplains(t *testing.T) {
	for events, stays := range map[string]bool{"f": true, "fpf": true, "frf": true, "ffr": true, "ff": false, "rff": false} {
		r := newRig(1)
		before := r.submit(order.Spec{Key: "{tag}before", Exclusive: true})
		r.sign()
		mine := func(o *order.Order) {
			o.State, o.Inclusion = order.Included, &order.Inclusion{Block: order.BlockRef{Number: uint64(r.clock.Monotonic)}}
		}
		r.change(before, mine)
		r.ledger = unfinalTag{r}
		holder := r.submit(order.Spec{Key: "{tag}holder", Exclusive: true})
		r.submit(order.Spec{Key: "{tag}next", Exclusive: true})
		r.round()
		for _, event := range events {
			finding := wire.Verdict{Order: holder, Support: wire.Confirmed}
			if event == 'f' {
				finding.Failure.Reason = order.PreconditionFailed
			}
			if r.pass(rereadPeriod); event == 'r' {
				r.change(before, mine)
			} else {
				r.Ready(r.queue.lanes[0], &wire.Ready{Findings: []wire.Verdict{finding}}, r.clock)
			}
			r.round()
		}
		if got := r.tickets[holder].state == stayed; got != stays {
			t.Errorf("after %s it stays: %t", events, got)
		}
	}
}
