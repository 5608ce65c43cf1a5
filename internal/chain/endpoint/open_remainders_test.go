package endpoint

import (
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/executor/check"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/knownbug"
	"github.com/kestrel-perps/kestrel/internal/node/config"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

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

// Of 100 calls a second, following blocks takes about 12, and 40 orders take 20 for sends, since two endpoints share those.
func TestOpenBug107FortyOrdersWithoutAGasLimitFitASmallQuota(t *testing.T) {
	knownbug.Expect(t, 107)
	if calls := firstChecks(40); calls > 100-12-20 {
		t.Errorf("their checks take %d calls", calls)
	}
}

// Of 60 calls a second, about 30 are spare. Sound orders wait behind the first checks of a burst, which version 4 made in about 100 calls.
func TestOpenBug107ABurstOfRevertsHoldsSoundOrdersOnlyForSeconds(t *testing.T) {
	knownbug.Expect(t, 107)
	if calls := firstChecks(100); calls > 5*30 {
		t.Errorf("their first checks take %d calls", calls)
	}
}

// Version 4 made each check once, and so fitted 40 orders with a gas limit into 100 calls a second at this distance.
func TestOpenBug107ChecksBesideTwoDistantEndpointsAreMadeOnce(t *testing.T) {
	knownbug.Expect(t, 107)
	r, repeated := newRig(t, &node{trip: 100 * ms}, &node{trip: 100 * ms}), 0
	for range 40 {
		r.pass(37 * ms)
		checked := r.head.Number
		if served, _, _ := r.served(); max(served.Block, served.Shown) > checked {
			repeated++
		}
	}
	if repeated > 0 {
		t.Errorf("%d of 40 checks fall short of a newer block, and are made again", repeated)
	}
}

// firstChecks returns the calls that an endpoint gets for so many orders without a gas limit.
func firstChecks(orders int) int {
	var plan check.Plan
	sizing := check.Sizing{Gas: check.Gas{Head: &chain.Head{GasLimit: 1 << 24}, Most: 1 << 24}}
	for range orders {
		item := &wire.Item{Spec: new(order.Spec), Gas: 100_000}
		plan.Order(item.Spec, common.Address{1}, 0, nil)
		sizing.Add(&plan, common.Address{1}, item)
	}
	return len(plan.Queries)
}

// Sixty resting triggers are read in each block of 250 ms, of a quota of 200 calls a second. Their reads wait for no turn.
func TestOpenBug140RestingTriggersLeaveChecksAShareOfAQuota(t *testing.T) {
	knownbug.Expect(t, 140)
	const triggers, quota, blocksPerSecond = 60, 200, 4
	r := newRig(t, &node{trip: ms})
	b, maxCheckAge := &r.all[0].Budget, config.DefaultTuning().MaxCheckAge
	for second := range 20 {
		room, turns := quota, 0
		for range blocksPerSecond {
			taken := min(triggers, room)
			b.Took(taken, false, taken < triggers, 0, r.now)
			room -= taken
			for range time.Second / blocksPerSecond / ms {
				if r.pass(ms); b.checkWait(r.now) < maxCheckAge {
					turns++
				}
			}
		}
		if turns == 0 {
			t.Fatalf("in second %d, no check could have had its turn within max_check_age", second)
		}
	}
}
