package schedule

import (
	"slices"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/holiman/uint256"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/store/ledger"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

func TestAFalseTriggerSendsBackOnlyTheStopsThatItDisproves(t *testing.T) {
	t.Run("guarded", func(t *testing.T) { sendsBackOnlyWhatItDisproves(t, guarded) })
	t.Run("plain", func(t *testing.T) { sendsBackOnlyWhatItDisproves(t, order.Spec{GasLimit: orderGas}) }) // Bug 770.
}

func sendsBackOnlyWhatItDisproves(t *testing.T, kind order.Spec) {
	price := order.Probe{To: common.Address{1}, Data: []byte{1}}
	stop := func(edit func(*order.Condition)) order.Spec {
		spec := kind
		spec.Trigger = &order.Condition{Probe: price, Op: order.Lte, Value: *uint256.NewInt(100)}
		edit(spec.Trigger)
		return spec
	}
	same := func(*order.Condition) {}
	for name, c := range map[string]struct {
		other   func(*order.Condition)
		verdict func(*wire.Verdict)
		rests   bool
	}{
		"the same level":      {other: same, rests: true},
		"a further level":     {other: func(c *order.Condition) { c.Value.SetUint64(99) }, rests: true},
		"a nearer level":      {other: func(c *order.Condition) { c.Value.SetUint64(101) }},
		"the other direction": {other: func(c *order.Condition) { c.Op = order.Gte }},
		"another word":        {other: func(c *order.Condition) { c.Probe.Word = 1 }},
		"a signed value":      {other: func(c *order.Condition) { c.Signed = true }},
		"one endpoint's word": {other: same, verdict: func(v *wire.Verdict) { v.Support = wire.OneView }},
		"a view that reverts": {other: same, verdict: func(v *wire.Verdict) { v.Unread = 1 }},
		"behind a member":     {other: same, verdict: func(v *wire.Verdict) { v.InCompany = true }},
		"an older block":      {other: same, verdict: func(v *wire.Verdict) { v.Block = 0 }},
	} {
		r := newGuardedRig(1)
		r.version = 8
		checked := r.submit(stop(same))
		r.HandOut(r.queue, r.clock)
		other := r.submit(stop(c.other))
		r.change(other, func(o *order.Order) { o.MinBlock = 1 })
		verdict := wire.Verdict{Order: checked, Block: 1, Failure: order.Failure{Reason: order.PreconditionFailed}, TriggerFalse: true, Support: wire.Confirmed}
		if c.verdict != nil {
			c.verdict(&verdict)
		}
		r.tell(r.queue.lanes[0], wire.Ready{Batch: r.handed[0].Batch, Verdicts: []wire.Verdict{verdict}})
		if rests := r.tickets[other].state == ruled; rests != c.rests {
			t.Errorf("%s: the other stop rests: %v", name, rests)
		}
		if c.rests && !slices.ContainsFunc(r.ruled, func(ruling ledger.Ruling) bool { return ruling.Order == other && ruling.TriggerFalse }) {
			t.Errorf("%s: the rulings are %+v", name, r.ruled)
		}
	}
}
