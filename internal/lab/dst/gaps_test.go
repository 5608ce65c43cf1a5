package dst

import (
	"cmp"
	"time"

	"github.com/kestrel-perps/kestrel/internal/order"
)

const (
	// gapLimit is the promise: a slot is filled before its lane has stood still for this long.
	gapLimit = 60 * time.Second
	// leastPatience is how long a lane must have stood still before the 60 s are at stake.
	leastPatience = 20 * time.Second
)

// standstill is a lane's clock. It runs while the lane has a journaled slot that the chain does not mine, although
// it makes blocks, at a base fee that the lane may pay. So waiting one's turn, or for a lower fee, takes no time.
type standstill struct {
	total time.Duration
	// healthyAt is total when the lane's signer last became healthy.
	healthyAt time.Duration
	// lowestCeiling is the lowest ceiling for calls that the lane has had.
	lowestCeiling uint64
}

func (c *modelChain) laneOf(key int) order.LaneID {
	return order.LaneID{ChainID: c.ID, Signer: keyAddress(key)}
}

func (w *world) standstill(id order.LaneID) *standstill {
	return &w.chain(id.ChainID).standstills[keyOf(id.Signer)]
}

func (k *checker) callCeiling(id order.LaneID) uint64 {
	return k.w.policy.Ceilings.Lower(k.lane(order.LaneID{ChainID: id.ChainID}).Ceilings).Lower(k.lane(id).Ceilings).Call
}

// timeGaps runs the lanes' clocks for one block time, which began at the block before.
func (k *checker) timeGaps(c *modelChain, before *block) {
	for key := range k.w.keys {
		id, clock := c.laneOf(key), &c.standstills[key]
		r := k.slots[order.Slot{Lane: id, Nonce: c.head.nonces[key]}]
		if r == nil {
			continue
		}
		ceiling := k.callCeiling(id)
		clock.lowestCeiling = min(cmp.Or(clock.lowestCeiling, ceiling), ceiling)
		if c.head.nonces[key] > before.nonces[key] || c.head.BaseFee > max(ceiling, r.order().Newest().Fees.Cap) {
			continue
		}
		if clock.total += c.BlockTime; !k.w.healed || k.doubting() {
			clock.healthyAt = clock.total
		}
		// The slot may have been journaled at the very end of the first block time that counted.
		stood := min(k.stoodStill(r.order()), clock.total-clock.healthyAt) - c.BlockTime
		require(stood < gapLimit || c.finalReorged(), "%s leaves a gap for %s:%s", r.key, stood, lazy(k.w.describe))
	}
}

// stoodStill is for how long an order's lane has stood still since the order got its slot.
func (k *checker) stoodStill(o *order.Order) time.Duration {
	return k.w.standstill(o.Slot().Lane).total - k.w.signatureAt(o.Attempts[0].Signature[:]).standstill
}
