package dst

import (
	"cmp"
	"slices"
	"time"

	"github.com/kestrel-perps/kestrel/internal/order"
)

// leastPatience is how long a lane must have stood still before the 60 s are at stake.
const leastPatience = 25 * time.Second

// standstill is a lane's clock. It runs while the lane has a journaled slot that the chain does not mine, although
// it makes blocks, at a base fee that the lane may pay. So waiting one's turn, or for a lower fee, takes no time.
type standstill struct {
	total time.Duration
	// healthyAt is total when the lane's signer last became healthy, or had a call mined.
	healthyAt time.Duration
	// roomlessAt is total after the last block time that had no room even for a no-op.
	roomlessAt time.Duration
	// halted is for how long a chain without empty blocks has been halted, since a block last moved the lane. That looks like a shunned call.
	halted time.Duration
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

// timeGaps runs the lanes' clocks for one block time, which began at the block before. The promise is judged in minute_test.go.
// The limit here only bounds a run that is knownToBeLate, and what it lets off is what the open bugs cost. It goes when they do.
func (k *checker) timeGaps(c *modelChain, before *block) {
	for key := range k.w.keys {
		id, clock := c.laneOf(key), &c.standstills[key]
		if k.w.ownerOf(id.Signer) != k.w {
			continue
		}
		// Slots that are only cleared by no-ops are one gap, however many they are.
		moved, cleared := c.head.nonces[key] > before.nonces[key], false
		for _, mined := range c.head.receipts {
			switch {
			case c.head == before || mined.from != id.Signer:
			case !mined.noop():
				clock.healthyAt = clock.total
			default:
				cleared = true
			}
		}
		if moved {
			clock.halted = 0
		}
		o := k.at(order.Slot{Lane: id, Nonce: c.head.nonces[key]})
		if o == nil {
			continue
		}
		ceiling := k.callCeiling(id)
		clock.lowestCeiling = min(cmp.Or(clock.lowestCeiling, ceiling), ceiling)
		if moved && !cleared || c.head.BaseFee > max(ceiling, o.Newest().Fees.Cap) {
			continue
		}
		// A nonce that an outsider has used without a transaction takes the stores several blocks to believe.
		if clock.total += c.period; k.doubting() || k.w.hampers(c, key) || c.meddled && k.lane(id).Mined < c.head.nonces[key] {
			clock.healthyAt = clock.total
		}
		// While miners want more than any call may pay, only the first gap that shows it has to be filled.
		ahead := k.at(order.Slot{Lane: id, Nonce: o.Nonce - 1})
		shown := k.followsATry(o) || ahead != nil && ahead.Newest().Kind == order.Noop
		if shown && c.head.BaseFee+c.tipFloor > ceiling {
			clock.healthyAt = clock.total
		}
		// The slot may have been journaled at the very end of the first block time that counted, but it stays open for one more.
		stood := clock.lessRoomless(min(k.stoodStill(o), clock.total-clock.healthyAt), c, before)
		require(stood < gapLimit, "%s leaves a gap for %s:%s", o.Spec.Key, stood, lazy(k.w.describe))
	}
}

// lessRoomless takes one block time off a gap that holds a full block or a missed slot.
func (clock *standstill) lessRoomless(gap time.Duration, c *modelChain, before *block) time.Duration {
	missed, full := c.EmptyBlocks && c.head == before, c.head.GasUsed+plainGas > c.head.GasLimit
	if missed || full {
		clock.roomlessAt = clock.total
	}
	if clock.total-clock.roomlessAt < gap {
		return gap - c.BlockTime
	}
	return gap
}

// followsATry reports whether a slot's order has had an earlier one. For a carrier, a member has had one that is stuck or void.
func (k *checker) followsATry(o *order.Order) bool {
	if !o.IsCarrier() {
		return len(o.Tries) > 0
	}
	lost := func(t order.Try) bool {
		givenUp := t.Failure.Reason != order.Undecided || t.Inclusion.Outcome == order.NoopMined
		return t.Seat != nil && t.Seat.Carrier < o.ID && t.Inclusion.Record == nil && givenUp
	}
	return slices.ContainsFunc(o.Manifest.Members, func(m order.Member) bool {
		member := k.record(m.Key).order()
		return member != nil && slices.ContainsFunc(member.Tries, lost)
	})
}

// timeHalt is timeGaps for a halted chain.
func (c *modelChain) timeHalt() {
	for key := range c.standstills {
		if !c.EmptyBlocks {
			c.standstills[key].halted += c.BlockTime
		}
	}
}

// stoodStill is for how long an order's lane has stood still since the order got its slot.
func (k *checker) stoodStill(o *order.Order) time.Duration {
	return k.w.standstill(o.Slot().Lane).total - k.w.signatureAt(o.Attempts[0].Signature[:]).standstill
}

// auditNoop requires a reason for an order's first no-op.
func (k *checker) auditNoop(r *record, now order.Time) {
	o := r.order()
	if o.Ended() { // A reorg has undone its final block.
		return
	}
	k.w.counts["no-ops: "+string(o.Failure.Reason)]++
	require(k.justified(r, now), "%s gets a no-op without cause: %v", r.key, *o.Failure)
	if slices.Contains([]order.Reason{order.FeeLimit, order.Unincludable, order.Delayed, order.Policy}, o.Failure.Reason) {
		stood := k.stoodStill(o)
		if k.w.chain(o.Spec.ChainID).head.nonces[keyOf(o.Signer)] == o.Nonce { // What may be an outage costs only the first nonce.
			stood += k.w.standstill(o.Slot().Lane).halted
		}
		require(stood >= leastPatience, "%s gets a no-op after its lane has stood still for only %s: %v", r.key, stood, *o.Failure)
	}
	if o.Failure.Reason == order.Unincludable && o.SignedIn >= 7 {
		k.auditBlame(o)
	}
}

// atALimit reports whether a limit on fees can have kept an order's call from a higher bid.
func (k *checker) atALimit(o *order.Order) bool {
	last := o.Attempts[slices.IndexFunc(o.Attempts, func(a order.Attempt) bool { return a.Kind == order.Noop })-1]
	ceiling := k.w.standstill(o.Slot().Lane).lowestCeiling
	return !o.Spec.MaxFee.IsZero() || ceiling < k.w.policy.Ceilings.Call || last.Fees.Cap >= ceiling/2
}

// overtaken returns a queued order that should have been signed before o, if there is one. It is of a higher
// priority, nothing of its own holds it back, and lower ones have been passing it for longer than a batch may take.
// One whose check had begun when it joined the queue has not passed it.
func (k *checker) overtaken(o *order.Order) *record {
	w := k.w
	patience := 2 * w.tuning.MaxCheckAge
	if o.Spec.Priority == order.Urgent || !w.healed || w.now < w.healedAt+10*time.Second {
		return nil
	}
	began := w.signatureAt(o.Attempts[0].Signature[:]).check.began
	for _, r := range k.records {
		other := r.order()
		if other == nil || other.State != order.Queued || other.Spec.ChainID != o.Spec.ChainID {
			continue
		}
		if rank := [...]int{order.Urgent: 0, order.Normal: 1, order.Low: 2}; rank[other.Spec.Priority] < rank[o.Spec.Priority] && isPlain(other.Spec) && r.queuedAt < began {
			if r.overtakenAt <= r.queuedAt { // What passed an earlier try does not count.
				r.overtakenAt = w.now
			}
			if w.now-r.overtakenAt > patience {
				return r
			}
		}
	}
	return nil
}

// isPlain reports whether an order can be signed whenever the chain has room.
func isPlain(spec *order.Spec) bool {
	plain := order.Spec{Key: spec.Key, ChainID: spec.ChainID, Call: order.Call{To: exchange, Data: spec.Call.Data}, Priority: spec.Priority, Revision: spec.Revision}
	return plain.Equal(spec) && spec.Call.Data[0] == trade && int8(spec.Call.Data[5]) == anyPrice
}
