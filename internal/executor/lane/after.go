package lane

import (
	"cmp"
	"slices"
	"time"

	"github.com/kestrel-perps/kestrel/internal/order"
)

// A signed order with After is at a later nonce than its prerequisite, and a reorg may open both slots again. Whatever
// then uses the earlier nonce lets the later call run. So that call is not sent while its prerequisite is undone, and the
// prerequisite's no-op is not sent until nodes are rid of that call. See journal/after.md.

const (
	// gapHold is the 3 s that a send may take, and the second for which a sequencer then keeps a call whose nonce is ahead.
	gapHold = 4 * time.Second
	// displacePatience is how long nodes that answer may refuse or ignore the no-op that is to displace such a call.
	displacePatience = 10 * time.Second
)

// stranded reports whether a reorg has undone the prerequisite of a slot's order.
func (l *Lane) stranded(s *openSlot) bool {
	_, found := slices.BinarySearch(l.view.Progress.Stranded, s.Order.Nonce)
	return found
}

// strandedSlots visits those slots in order.
func (l *Lane) strandedSlots(yield func(*openSlot) bool) {
	for _, nonce := range l.view.Progress.Stranded {
		if s := l.slots[nonce]; s != nil && !yield(s) {
			return
		}
	}
}

// displacement is how far nodes are from being rid of a stranded slot's call.
type displacement struct {
	// since is when the wait began, which for a pool is when no-ops first went ahead. done means that a node has taken a no-op in its place.
	since time.Duration
	done  bool
	// withdrawn means that every relay has had that no-op too.
	withdrawn bool
}

func (l *Lane) takenOut(d *displacement) bool { return d.done && (d.withdrawn || !l.broadcast.private) }

// heldNoops holds the first keys of the orders whose no-ops could release a stranded call.
type heldNoops map[string]bool

func (h heldNoops) has(s *openSlot) bool {
	return s.Attempt.Kind == order.Noop && h[order.FirstKey(s.Order.Spec.Key)]
}

func (l *Lane) heldNoops() heldNoops {
	held := heldNoops{}
	for s := range l.strandedSlots {
		if !l.displaced(s) {
			held[s.Order.Spec.After] = true
		}
	}
	return held
}

func (l *Lane) displaced(s *openSlot) bool {
	d := &s.displacement
	if !l.cfg.Profile.Replacement {
		d.since = cmp.Or(d.since, l.now)
		return l.now-d.since >= gapHold
	}
	if s.Attempt.Kind != order.Noop || !l.broadcast.answering {
		d.since = 0
	}
	return l.takenOut(d) || d.since != 0 && l.now-d.since >= displacePatience
}

// displacers returns the no-ops to send ahead of their turn. A sequencer would only keep the call that it has.
func (l *Lane) displacers(held heldNoops) (txs []sentTx, raws [][]byte) {
	for s := range l.strandedSlots {
		if !l.cfg.Profile.Replacement || s.Attempt.Kind != order.Noop || l.displaced(s) {
			continue
		}
		s.displacement.since = cmp.Or(s.displacement.since, l.now)
		if !held.has(s) && len(txs) < l.sendLimit() {
			txs, raws = append(txs, sentTx{openSlot: s, offered: s.Attempt, ahead: true}), append(raws, s.Order.Raw(s.Attempt))
		}
	}
	return txs, raws
}

// forgetDisplacements is for slots that are no longer stranded, whose calls may go out again.
func (l *Lane) forgetDisplacements(stranded []order.Nonce) {
	for s := range l.strandedSlots {
		if _, still := slices.BinarySearch(stranded, s.Order.Nonce); !still {
			s.displacement = displacement{}
		}
	}
}
