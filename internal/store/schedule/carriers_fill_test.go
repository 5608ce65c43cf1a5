package schedule

import (
	"slices"
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/wire"
)

// A miner takes carriers by age, each if the block has room for its limit. No wide member can use a block's last headroom.
func TestADeepBacklogsCarriersFillBlocksUpToTheirHeadroom(t *testing.T) {
	const ownGas, headroom, pooled, blocks = 190_000, 3_250_000, 12, 30
	r := newGuardedRig(16)
	r.profile.BlockTime = 250 * time.Millisecond
	r.flood("stops", 20_000, guarded)
	r.sign() // Several blocks' gas is now out.
	var carriers []int
	for range 2 * blocks {
		r.mines = new(uint64(4))
		r.block(wire.Load{BaseFee: baseFee, GasUsed: blockGas / 2})
		for _, o := range r.sign() {
			if o.Seat.Place == 0 {
				carriers = append(carriers, ownGas+o.Seat.Members*memberGas)
			}
		}
	}
	var unused int
	for block := range blocks {
		room := 34_000_000 + block%7*600_000 - headroom
		left := slices.DeleteFunc(slices.Clone(carriers[:pooled]), func(gas int) bool {
			fits := gas <= room
			if fits {
				room -= gas
			}
			return fits
		})
		carriers, unused = append(left, carriers[pooled:]...), unused+room
	}
	if unused /= blocks; unused > 900_000 {
		t.Errorf("a block leaves %d gas beside that", unused)
	}
}

// A large check is slow, and its providers are then what binds.
func TestNoCarrierHasTheLargestSizeUntilBlocksAreWhatBinds(t *testing.T) {
	r := newGuardedRig(16)
	r.profile.BlockTime = 250 * time.Millisecond
	r.flood("stops", 20_000, guarded)
	for _, o := range r.sign()[:2*blockGas/memberGas] {
		if gas := o.Seat.Members * memberGas; gas > 9_000_000 {
			t.Fatalf("a carrier of the first two blocks takes %d gas", gas)
		}
	}
}
