package ledger

import (
	"iter"
	"maps"
	"slices"

	"github.com/holiman/uint256"
	"github.com/tidwall/btree"

	"github.com/kestrel-perps/kestrel/internal/order"
)

// Every store keeps the queued orders in the order in which they are served. So a new leader can begin with the first of them,
// however many there are. No entry's effect depends on it.

// QueuePlace orders the queued orders of one chain and priority. The zero value is before them all.
type QueuePlace struct {
	// DueAt is zero for an order from before version 4.
	DueAt order.Time
	ID    order.ID
}

// PlaceOf returns a queued order's.
func PlaceOf(o *order.Order) QueuePlace { return QueuePlace{o.DueAt, o.ID} }

// Before reports whether one place is served sooner than another.
func (a QueuePlace) Before(b QueuePlace) bool {
	return a.DueAt < b.DueAt || a.DueAt == b.DueAt && a.ID < b.ID
}

type queue struct {
	lines [order.Priorities]*btree.BTreeG[QueuePlace]
	// value is what its orders send. A top-up is left out, since it only moves money between the cluster's keys.
	value uint256.Int
}

type queues map[uint64]*queue

func isQueued(o *order.Order) bool { return o != nil && o.State == order.Queued }

// changed takes one change of an order. old may be nil.
func (m queues) changed(old, fresh *order.Order) {
	if isQueued(old) && isQueued(fresh) && old.Spec == fresh.Spec && old.DueAt == fresh.DueAt {
		return
	}
	if isQueued(old) {
		q := m[old.Spec.ChainID]
		q.lines[old.Spec.Priority].Delete(PlaceOf(old))
		q.count(old.Spec, (*uint256.Int).Sub)
	}
	if isQueued(fresh) {
		q := m.of(fresh.Spec.ChainID)
		q.lines[fresh.Spec.Priority].Load(PlaceOf(fresh))
		q.count(fresh.Spec, (*uint256.Int).Add)
	}
}

func (m queues) of(chainID uint64) *queue {
	if m[chainID] == nil {
		m[chainID] = new(queue)
		for p := range order.Priorities {
			m[chainID].lines[p] = NewTree(QueuePlace.Before)
		}
	}
	return m[chainID]
}

func (q *queue) count(spec *order.Spec, apply func(sum, a, b *uint256.Int) *uint256.Int) {
	if !spec.Call.Value.IsZero() && !order.IsTopUpKey(spec.Key) {
		apply(&q.value, &q.value, &spec.Call.Value)
	}
}

// QueueLengths yields how many orders of each priority are queued, by chain.
func (l *Ledger) QueueLengths() iter.Seq2[uint64, [order.Priorities]int] {
	return func(yield func(uint64, [order.Priorities]int) bool) {
		l.writeUp()
		for _, chainID := range slices.Sorted(maps.Keys(l.queues)) {
			var lengths [order.Priorities]int
			for p, line := range l.queues[chainID].lines {
				lengths[p] = line.Len()
			}
			if !yield(chainID, lengths) {
				return
			}
		}
	}
}

// Line yields a chain's queued orders of one priority, from a place on.
func (l *Ledger) Line(chainID uint64, priority order.Priority, from QueuePlace) iter.Seq[*order.Order] {
	return func(yield func(*order.Order) bool) {
		l.writeUp()
		if q := l.queues[chainID]; q != nil {
			q.lines[priority].Ascend(from, func(at QueuePlace) bool { return yield(l.order(at.ID)) })
		}
	}
}

// QueuedValue returns what a chain's queued orders send, besides top-ups.
func (l *Ledger) QueuedValue(chainID uint64) float64 {
	l.writeUp()
	if q := l.queues[chainID]; q != nil {
		return q.value.Float64()
	}
	return 0
}
