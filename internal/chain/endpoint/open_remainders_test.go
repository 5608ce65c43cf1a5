package endpoint

import (
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/internal/executor/check"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/knownbug"
	"github.com/kestrel-perps/kestrel/internal/order"
)

// One endpoint gets each block 100 ms late, and still shows it first, since the other's news takes 150 ms.
func TestOpenBug27ACallMustPassOnABlockThatOnlyADistantEndpointHas(t *testing.T) {
	knownbug.Expect(t, 27)
	requireCheckOnABlockJustMade(newRig(t, &node{trip: 300 * ms}, &node{trip: 10 * ms, lag: 100 * ms}), 50*ms)
}

// There are 16 addresses, and a quota of 100 calls a second, of which four sound orders a second take 40. Version 4 ended such orders within 30 s.
func TestOpenBug107AHundredRevertsAreConfirmedInHalfAMinuteOnASmallQuota(t *testing.T) {
	knownbug.Expect(t, 107)
	var plan check.Plan
	for range 100 {
		plan.CrossCheck(new(order.Spec), common.Address{1}, make([]common.Address, 15))
	}
	r := newRig(t, &node{trip: ms})
	r.all[0].Budget.Took(100, false, true, 0, r.now)
	left := len(plan.Queries)
	for range 30 {
		room := 60
		for range time.Second / ms {
			r.pass(ms)
			if count, _ := r.BulkTurn(left, r.now); count > 0 {
				taken := min(count, room)
				r.all[0].Budget.Took(taken, false, taken < count, 0, r.now)
				room, left = room-taken, left-taken
			}
			if left == 0 {
				return
			}
		}
	}
	t.Errorf("%d of %d simulations have not had their turn", left, len(plan.Queries))
}
