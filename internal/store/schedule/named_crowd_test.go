package schedule

import (
	"fmt"
	"testing"
	"time"

	"github.com/holiman/uint256"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// waitBesideACrowd returns the longest wait of 25 sound orders, behind a small quota and 1,000 orders that their own limits keep out.
func waitBesideACrowd(named bool) (longest time.Duration) {
	const round, apart = 100 * time.Millisecond, 1500 * time.Millisecond
	r := newRig(4)
	r.verdict = func(spec *order.Spec) *wire.Verdict {
		if spec.MaxFee.IsZero() {
			return nil
		}
		return &wire.Verdict{Needs: wire.NoKnownPrice}
	}
	submit := func(i int, spec order.Spec) order.ID {
		if spec.Key = fmt.Sprint(len(r.orders)); named {
			spec.Signer = &r.lanes[i%len(r.lanes)].ID.Signer
		}
		return r.submit(spec)
	}
	for i := range 1000 {
		submit(i, order.Spec{MaxFee: uint256.Int{1}})
	}
	r.rounds(80)
	for i := range 25 {
		id := submit(i, order.Spec{})
		for waited := round; waited <= apart || r.orders[id].State != order.Sent && waited < time.Minute; waited += round {
			r.queue.orderTime = 100 * time.Millisecond
			if r.rounds(1); r.orders[id].State != order.Sent {
				longest = max(longest, waited)
			}
		}
	}
	return longest
}

func TestACrowdThatNamesNoSignerHoldsUpNoSoundOrder(t *testing.T) {
	if longest := waitBesideACrowd(false); longest > 2*time.Second {
		t.Errorf("a sound order waited %s", longest)
	}
}

// Bug 486.
func TestACrowdThatNamesItsSignersHoldsUpNoSoundOrder(t *testing.T) {
	if longest := waitBesideACrowd(true); longest > 2*time.Second {
		t.Errorf("a sound order waited %s", longest)
	}
}
