package dst

import (
	"cmp"
	"slices"
	"time"

	"github.com/kestrel-perps/kestrel/internal/order"
)

const (
	// leastPatience is how long a call keeps its nonce, and leastGrace how long if a verdict keeps it from being sent.
	leastPatience, leastGrace = 25 * time.Second, 5 * time.Second
	// mostClearing is how much of the 60 s may be kept for the no-ops of a whole line.
	mostClearing = 20 * time.Second
)

func (c *modelChain) laneOf(key int) order.LaneID {
	return order.LaneID{ChainID: c.ID, Signer: keyAddress(key)}
}

func (k *checker) callCeiling(id order.LaneID) uint64 {
	return k.w.policy.Ceilings.Lower(k.lane(order.LaneID{ChainID: id.ChainID}).Ceilings).Lower(k.lane(id).Ceilings).Call
}

// noteCeilings keeps the lowest ceiling for calls that each lane has had.
func (k *checker) noteCeilings(c *modelChain) {
	for key := range k.w.keys {
		if id := c.laneOf(key); k.w.ownerOf(id.Signer) == k.w && k.at(order.Slot{Lane: id, Nonce: c.head.nonces[key]}) != nil {
			c.lowestCeilings[key] = min(cmp.Or(c.lowestCeilings[key], k.callCeiling(id)), k.callCeiling(id))
		}
	}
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
		k.auditPatience(o)
	}
	if o.Failure.Reason == order.Unincludable && o.SignedIn >= 7 {
		k.auditBlame(o)
	}
}

// auditPatience requires that a call was given up no sooner than the 60 s demand. One that is sound, pooled and behind others has
// until only the clearing of its line is left.
func (k *checker) auditPatience(o *order.Order) {
	c, key := k.w.chain(o.Spec.ChainID), keyOf(o.Signer)
	waited, least := k.w.now-k.w.signatureAt(o.Attempts[0].Signature[:]).proposed, max(min(leastPatience, gapLimit-3*c.period), c.period)
	if c.head.Number == o.Attempts[0].Checked.Number+1 { // A second block may leave none for its no-op.
		least = min(least, gapLimit-2*c.period)
	}
	lacksIt := func(n *node) bool { return n.pool[key][o.Nonce] == nil || !c.head.affords(n.pool[key][o.Nonce]) }
	switch {
	case o.Failure.Reason == order.Delayed && c.source.isRefused(o.Appended) && !k.awaitsItsTag(c, o): // It can never run.
		least = 0
	case o.Failure.Reason == order.Delayed && k.mayBeTooLarge(c, o):
		least = 0
	case k.fencing[c.ID] && c.stoodFirst(o) && o.Failure.Reason != order.Unincludable: // Its whole chain waits.
		least = leastGrace
	case o.Failure.Reason == order.Delayed && o.Spec.Trigger != nil && c.wasUnfired(o): // It is not sound, so it need not stand first.
	case isPlain(o.Spec) && !c.stoodFirst(o) && !slices.ContainsFunc(c.nodes, lacksIt):
		least = gapLimit - max(mostClearing.Truncate(c.period), c.period) - c.period
	}
	require(waited >= least, "%s gets a no-op after only %s of its %s: %v", o.Spec.Key, waited, least, *o.Failure)
}

// since reports whether any block from that of an order's first check on has a property.
func (c *modelChain) since(o *order.Order, has func(*block) bool) bool {
	for number := o.Attempts[0].Checked.Number; len(c.atHeight[number]) > 0; number++ {
		if slices.ContainsFunc(c.atHeight[number], has) {
			return true
		}
	}
	return false
}

func (c *modelChain) stoodFirst(o *order.Order) bool {
	return c.since(o, func(b *block) bool { return b.nonces[keyOf(o.Signer)] >= o.Nonce })
}

// awaitsItsTag reports whether a call of an order's tag, which was checked and signed before its own, is still wanted and was never mined.
func (k *checker) awaitsItsTag(c *modelChain, o *order.Order) bool {
	signedAt := func(o *order.Order) time.Duration { return k.w.signatureAt(o.Attempts[0].Signature[:]).proposed }
	return tagOf(o.Spec) != "" && slices.ContainsFunc(k.records, func(r *record) bool {
		e := r.order()
		return e != nil && e.OwnsSlot() && e.Failure == nil && len(e.Attempts) > 0 && e.Spec.ChainID == c.ID && tagOf(e.Spec) == tagOf(o.Spec) &&
			e.Attempts[0].Checked.Number < o.Attempts[0].Checked.Number && signedAt(e) < signedAt(o) &&
			!c.since(e, func(b *block) bool { return consumed(b, e) })
	})
}

// wasUnfired reports whether a reorg has replaced the block that fired a stop, and its check has failed since.
func (c *modelChain) wasUnfired(stop *order.Order) bool {
	return len(c.atHeight[stop.Attempts[0].Checked.Number]) > 1 && c.since(stop, func(b *block) bool { return !b.market.permits(c.asChecked(stop.Spec)) })
}

// atALimit reports whether a limit on fees can have kept an order's call from a higher bid.
func (k *checker) atALimit(o *order.Order) bool {
	last := o.Attempts[slices.IndexFunc(o.Attempts, func(a order.Attempt) bool { return a.Kind == order.Noop })-1]
	ceiling := k.w.chain(o.Spec.ChainID).lowestCeilings[keyOf(o.Signer)]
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
