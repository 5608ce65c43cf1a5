package slot

import (
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/order"
)

// atTheCeiling opens a line of shunned calls that offer all of fee_ceiling, on a chain that mines any no-op.
func atTheCeiling() *rig {
	r := newRig(200 * time.Millisecond)
	r.Ceilings = order.Ceilings{Call: 20 * gwei, Noop: 50 * gwei}
	r.Configured, r.version, r.takes, r.Head.BaseFee = r.Ceilings, delaysVersion, isNoop, 19_990*gwei/1000
	for range 10 {
		r.open(order.Spec{})
	}
	return r
}

// flood holds the base fee at fee_ceiling: every sixth block is just under it, and mines other lanes' calls.
func (r *rig) flood(d time.Duration) {
	for end := r.Now + d; r.Now < end && len(r.slots) > 0; r.block() {
		if r.Head.BaseFee = 20_050 * gwei / 1000; r.Cursor%6 == 0 {
			r.Head.BaseFee = 19_990 * gwei / 1000
			r.takesEarlier()
		}
	}
}

// Bug 436.
func TestAnEstimateRestartsNoCountWhileBlocksMineOurs(t *testing.T) {
	for name, prices := range map[string]struct{ suggested, learnt uint64 }{
		"neither": {}, "a suggested tip": {suggested: 33 * gwei}, "a learnt tip": {learnt: 33 * gwei},
	} {
		r := atTheCeiling()
		r.Prices.Suggested, r.Prices.Tip[order.Normal] = prices.suggested, prices.learnt
		if r.flood(promise); len(r.slots) > 0 {
			t.Errorf("%s: %d nonces are open, and the first has %d attempts", name, len(r.slots), len(r.slots[0].Order.Attempts))
		}
	}
}

// quietly runs a chain that mines nothing of the shard but this lane's no-ops.
func (r *rig) quietly(d time.Duration) {
	for end := r.Now + d; r.Now < end && len(r.slots) > 0; r.block() {
		if r.takes(r.slots[0].Order) {
			r.Progress.Mined = r.Cursor + 1
		}
	}
}

func TestATipThatNoNoopCouldPayChargesNoOrder(t *testing.T) {
	for _, pace := range []time.Duration{fast, slow} {
		r := atTheCeiling()
		r.flood(3 * turn)
		r.Profile.BlockTime, r.Prices.Suggested, r.takes = pace, 33*gwei, func(*order.Order) bool { return false }
		r.run(promise)
		r.takeOver()
		r.run(promise)
		for _, s := range r.slots {
			if why := s.Order.Failure; why == nil || why.Reason != order.Delayed {
				t.Errorf("with blocks of %s, nonce %d was given up with %+v", pace, s.Order.Nonce, why)
			}
		}
		r.takes = isNoop
		if r.block(); len(r.slots) > 0 {
			t.Errorf("with blocks of %s, %d nonces outlast the tip", pace, len(r.slots))
		}
	}
}

func TestAWrongSuggestionLeavesNoGapOnAQuietChain(t *testing.T) {
	for _, pace := range []time.Duration{fast, slow} {
		for _, handover := range []bool{false, true} {
			r := atTheCeiling()
			r.Profile.BlockTime, r.Prices.Suggested = pace, 33*gwei
			if r.quietly(2 * slow); handover {
				r.takeOver()
				r.act()
			}
			if r.quietly(promise - r.Now); len(r.slots) > 0 {
				t.Errorf("with blocks of %s and handover %t, %d nonces are open", pace, handover, len(r.slots))
			}
		}
	}
}

func TestABriefWrongSuggestionLeavesNoGapOnAQuietChain(t *testing.T) {
	r := atTheCeiling()
	r.Prices.Suggested = 33 * gwei
	r.quietly(35 * time.Second)
	r.Prices.Suggested = 0
	if r.quietly(promise - r.Now); len(r.slots) > 0 {
		t.Errorf("%d nonces are open", len(r.slots))
	}
}
