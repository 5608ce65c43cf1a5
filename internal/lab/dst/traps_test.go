package dst

import (
	"slices"
	"time"

	"github.com/kestrel-perps/kestrel/internal/order"
)

// A trap is a call that passes every check and reverts in every block. Behind relays that is bug 188. The checker allows it
// no no-op for leastPatience on any of its tries, so that time cannot count towards recoveryLimit. It does towards gapLimit.

func (w *world) isTrap(o *order.Order) bool {
	return o != nil && o.Spec.Call.To == exchange && o.Spec.Call.Data[0] == trap && len(w.chain(o.Spec.ChainID).relays) > 0
}

// trappedLanes returns those that stand at a trap.
func (w *world) trappedLanes() []order.LaneID {
	return slices.DeleteFunc(slices.Clone(w.lanes), func(id order.LaneID) bool {
		o := w.checker.at(order.Slot{Lane: id, Nonce: w.chain(id.ChainID).head.nonces[keyOf(id.Signer)]})
		return !w.isTrap(o) || o.Newest().Kind == order.Noop
	})
}

// isRestingTrap reports whether one is within the rest that follows a charged try.
func (w *world) isRestingTrap(r *record) bool {
	o := r.order()
	if o == nil || o.State != order.Queued || len(o.Tries) == 0 || !w.isTrap(o) {
		return false
	}
	last := &o.Tries[len(o.Tries)-1]
	return last.Failure.Reason == order.Unincludable && w.wall().Sub(last.EndedAt) < 25*time.Second
}

// isTrapped reports whether a trap keeps the run from settling.
func (w *world) isTrapped() bool {
	return len(w.trappedLanes()) > 0 || slices.ContainsFunc(w.checker.records, w.isRestingTrap)
}

// ownTimes holds how long each order has stayed open, while a run settles, with no trap in its way.
type ownTimes map[*record]time.Duration

// advance returns the open order with the longest. A lane that stands at a trap excuses the orders of its chain that may
// need it, which are all but those signed plain in another. A trap that rests excuses itself.
// Either excuses an order that waits for others.
func (times ownTimes) advance(w *world, step time.Duration) (key string, longest time.Duration) {
	lanes, anyTrap := w.trappedLanes(), w.isTrapped()
	for _, r := range w.checker.records {
		o := r.order()
		if o == nil || o.Ended() {
			continue
		}
		tied := o.Spec.After != "" || o.Spec.OCO != "" || o.Spec.Exclusive
		behindOne := slices.ContainsFunc(lanes, func(id order.LaneID) bool {
			return id.ChainID == o.Spec.ChainID && (!o.HasSlot() || o.IsMember() || id.Signer == o.Signer)
		})
		if behindOne || anyTrap && tied || w.isRestingTrap(r) {
			continue
		}
		if times[r] += step; times[r] > longest {
			key, longest = r.key, times[r]
		}
	}
	return key, longest
}
