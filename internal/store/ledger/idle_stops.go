package ledger

import (
	"cmp"
	"slices"

	"github.com/kestrel-perps/kestrel/internal/order"
)

// A plain stop whose try is mined in vain keeps its slot until that is final, where a guarded one rests at once. If that came before
// its suspension, only its trigger can show that it is due, so that is read meanwhile. See journal/bug-964-a-lift-takes-an-idle-stop.md.

// maxIdleStops bounds the entry that sets a suspension. A stop that finds no room counts as due, like any other signed order.
const maxIdleStops = 10_000

func minedInVain(o *order.Order) bool {
	return o != nil && o.State == order.Included && o.Spec.Trigger != nil && o.OwnsSlot() &&
		(o.Inclusion.Outcome == order.CallReverted || o.Inclusion.Outcome == order.NoopMined)
}

func (l *Ledger) findIdle(o *order.Order) (at int, idle bool) {
	return slices.BinarySearchFunc(l.meta.IdleStops, o.ID, func(stop idleStop, id order.ID) int { return cmp.Compare(stop.Order, id) })
}

func (l *Ledger) isIdle(o *order.Order) bool {
	return l.wasIdleIn(o, l.meta.Applied)
}

func (l *Ledger) wasIdleIn(o *order.Order, entry uint64) bool {
	at, listed := l.findIdle(o)
	return listed && (l.meta.IdleStops[at].DueIn == 0 || l.meta.IdleStops[at].DueIn > entry)
}

// listIdle follows a change of an order. old may be nil. It comes before reindex, since a stop that rests again takes the same place.
func (l *Ledger) listIdle(old, fresh *order.Order) {
	was, is := minedInVain(old), minedInVain(fresh)
	if was == is || l.version < order.MarksDueFrom {
		return
	}
	switch at, idle := l.findIdle(fresh); {
	case idle:
		l.dropIdle(at, old)
	case is && len(l.meta.IdleStops) < maxIdleStops && l.liftAfter(fresh, fresh.Slot()) == nil:
		stop := idleStop{Order: fresh.ID}
		if l.SuspensionOf(fresh.Spec) != nil {
			stop.DueIn = l.meta.Applied
		}
		l.meta.IdleStops = slices.Insert(l.meta.IdleStops, at, stop)
		l.sumAlso("", uint64(fresh.ID))
	}
}

func (l *Ledger) dropIdle(at int, o *order.Order) {
	l.setRead(&l.meta.IdleStops[at], o, false)
	l.meta.IdleStops = slices.Delete(l.meta.IdleStops, at, at+1)
	l.sumAlso("", uint64(o.ID))
}

// readIdle starts to read the triggers of the idle stops that a new suspension covers. One that was due
// before the chain last had no suspension is idle again, unless a lift has taken it.
func (l *Ledger) readIdle(s *order.Suspension) {
	for at := range l.meta.IdleStops {
		stop := &l.meta.IdleStops[at]
		if o := l.order(stop.Order); s.Covers(o.Spec) && stop.DueIn < s.Since && (stop.DueIn == 0 || l.liftAfter(o, o.Slot()) == nil) {
			stop.DueIn = 0
			l.setRead(stop, o, true)
		}
	}
}

func (l *Ledger) setRead(stop *idleStop, o *order.Order, read bool) {
	if stop.Read != read {
		stop.Read = read
		l.chain(o.Spec.ChainID).triggers.keepIdle(o, read)
	}
}

// keepIdle puts an idle stop among the orders that a reading can fire, or takes it out.
func (t *triggers) keepIdle(o *order.Order, kept bool) {
	if kept {
		t.add(o)
	}
	t.rest(t.watches[o.Spec.Trigger.Probe.Digest()], o, kept)
	if !kept {
		t.remove(o)
	}
}

// fireIdle takes an idle stop whose trigger is true. If it is suspended, another keeper may trade it, so it is idle no more.
func (l *Ledger) fireIdle(at int, o *order.Order) {
	if slices.ContainsFunc(l.meta.Suspensions, func(s *order.Suspension) bool { return s.LiftedBy == "" && s.Covers(o.Spec) }) {
		l.meta.IdleStops[at].DueIn = l.meta.Applied
		l.sumAlso("", uint64(o.ID))
	}
	l.setRead(&l.meta.IdleStops[at], o, false)
}

func (l *Ledger) loadIdle() {
	for _, stop := range l.meta.IdleStops {
		if stop.Read {
			o := l.order(stop.Order)
			l.chain(o.Spec.ChainID).triggers.keepIdle(o, true)
		}
	}
}
