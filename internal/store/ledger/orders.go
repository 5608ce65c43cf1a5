package ledger

import (
	"cmp"
	"slices"

	"github.com/kestrel-perps/kestrel/internal/order"
)

const (
	// Orders that await finality wait on disk once there are maxIncludedCached of them.
	maxIncludedCached = 200_000
	// MaxIncludedBytes sends them there too, once the orders that need not be in memory take so much of it.
	MaxIncludedBytes = 256 << 20
	// evictionsPerApply spreads the work of a saved checkpoint over many commands.
	evictionsPerApply = 512
)

// orderCache holds every order that is open without a block, or that no saved checkpoint holds.
type orderCache struct {
	byID  entries
	byKey map[string]*entry
	// dirty have changed since the last checkpoint was taken. saved were in one that has been
	// written, and may be fit to evict.
	dirty, saved []*entry
	// versions has one for each of dirty. Kept up to date, they let a checkpoint be taken at once.
	versions []version
	// specBytes is the size of every entry's spec, and residentBytes of those that cannot leave.
	specBytes, residentBytes int
}

type entry struct {
	id    order.ID
	order *order.Order
	// checkpoint is the number of the checkpoint that does, or will, hold the order as it is, and
	// version is its place there.
	checkpoint uint64
	version    int
	// specBytes is what the order adds to the cache's.
	specBytes int
}

// Order returns the order saved under a key, or nil.
func (l *Ledger) Order(key string) *order.Order {
	if e := l.orders.byKey[key]; e != nil {
		return e.order
	}
	return l.order(readID(l.disk, key))
}

func (l *Ledger) order(id order.ID) *order.Order {
	if e := l.orders.byID.get(id); e != nil {
		return e.order
	}
	if id == 0 || id > l.meta.LastOrder {
		return nil
	}
	return readOrders(l.disk, []order.ID{id})[0]
}

// create saves a new order.
func (l *Ledger) create(o order.Order) *order.Order {
	l.meta.LastOrder++
	o.ID, o.AcceptedAt = l.meta.LastOrder, l.now
	return l.put(nil, &o)
}

// update replaces an order with an edited copy. edit must replace what the order points to, never
// change it, since other goroutines may be reading the old version.
func (l *Ledger) update(old *order.Order, edit func(*order.Order)) *order.Order {
	fresh := *old
	edit(&fresh)
	return l.put(old, &fresh)
}

// put is the one way in which an order is created or changed.
func (l *Ledger) put(old, fresh *order.Order) *order.Order {
	mustBeLegal(old, fresh)
	if l.version >= 4 && fresh.State <= order.Queued {
		fresh.DueAt = l.dueAt(old, fresh)
	}
	e := l.orders.byID.get(fresh.ID)
	if e == nil {
		e = l.orders.add(fresh)
	}
	e.order = fresh
	if c := &l.orders; e.checkpoint <= l.checkpoints {
		e.checkpoint, e.version = l.checkpoints+1, len(c.versions)
		c.dirty, c.versions = append(c.dirty, e), append(c.versions, version{e.id, old, fresh})
	} else {
		c.versions[e.version].order = fresh
	}
	if old != nil {
		l.meta.Counts[old.State]--
	}
	if l.version < 4 || !fresh.Ended() || !fresh.FillsFence() { // A fence's no-op is no client's failure.
		l.meta.Counts[fresh.State]++
	}
	if fresh.Ended() && fresh.EndedAt == 0 {
		fresh.EndedAt = l.now
	}
	if old == nil || old.State != fresh.State || old.Spec != fresh.Spec {
		l.emit(fresh)
	}
	l.reindex(e, old)
	l.changes = append(l.changes, Change{Old: old, New: fresh})
	return fresh
}

// dueAt returns since when an unsigned order has been queued without a break.
func (l *Ledger) dueAt(old, fresh *order.Order) order.Time {
	switch {
	case fresh.State != order.Queued:
		return 0
	case old != nil && old.State == order.Queued:
		return old.DueAt
	}
	return l.now
}

func (c *orderCache) add(o *order.Order) *entry {
	e := &entry{id: o.ID, order: o}
	c.byID.add(e)
	c.byKey[o.Spec.Key] = e
	return e
}

// resident reports whether an order must stay in memory.
func resident(o *order.Order) bool { return o != nil && o.State < order.Included }

// residents returns the chosen ones of the orders that must stay in memory, oldest first.
func (l *Ledger) residents(chosen func(*order.Order) bool) (orders []*order.Order) {
	for o := range l.orders.byID.all {
		if resident(o) && chosen(o) {
			orders = append(orders, o)
		}
	}
	slices.SortFunc(orders, func(a, b *order.Order) int { return cmp.Compare(a.ID, b.ID) })
	return orders
}

// reindex moves an order within every index, from where an old version was, if there was one.
func (l *Ledger) reindex(e *entry, old *order.Order) {
	fresh := e.order
	if was, is := timerOf(old), timerOf(fresh); was != is {
		if was.at != 0 {
			l.timers.Delete(was)
		}
		if is.at != 0 {
			l.timers.Set(is)
		}
	}
	l.rewatch(old, fresh)
	l.dependents.changed(old, fresh)
	l.recovery.countHeld(old, fresh)
	if resident(old) && resident(fresh) && old.Spec == fresh.Spec {
		return
	}
	c := &l.orders
	if resident(old) {
		c.residentBytes -= e.specBytes
		l.leaveOCO(old)
	}
	if e.specBytes == 0 || old.Spec != fresh.Spec || fresh.Appended != nil {
		size := fresh.Spec.Msgsize() + len(fresh.Appended)
		c.specBytes, e.specBytes = c.specBytes+size-e.specBytes, size
	}
	if resident(fresh) {
		c.residentBytes += e.specBytes
		l.joinOCO(fresh)
	}
}

// evict drops some orders that the disk holds as they are. It keeps up with those that are created,
// each of which may be in several checkpoints.
func (l *Ledger) evict(created int) {
	c := &l.orders
	fewIncluded := l.meta.Counts[order.Included] <= maxIncludedCached
	n := min(len(c.saved), evictionsPerApply+4*created)
	for _, e := range c.saved[:n] {
		o, keepIncluded := e.order, fewIncluded && c.specBytes-c.residentBytes <= MaxIncludedBytes
		if e.checkpoint > l.saved || resident(o) || keepIncluded && !o.Ended() || c.byID.get(e.id) != e {
			continue
		}
		c.byID.remove(e.id)
		c.specBytes -= e.specBytes
		delete(c.byKey, o.Spec.Key)
	}
	clear(c.saved[:n])
	c.saved = c.saved[n:]
}

// WalkUnsigned visits the open orders without a slot, by ID, from one on. It stops after about so many
// steps, and returns the ID to go on from. That is past Keys once it has reached the end.
func (l *Ledger) WalkUnsigned(from order.ID, steps int, visit func(*order.Order)) (next order.ID) {
	for next = from; next <= l.meta.LastOrder && steps > 0; steps-- {
		if l.orders.byID[next/entriesPerPage] == nil {
			next = min((next/entriesPerPage+1)*entriesPerPage, l.meta.LastOrder+1)
			continue
		}
		if e := l.orders.byID.get(next); e != nil && e.order.State <= order.Queued {
			visit(e.order)
		}
		next++
	}
	return next
}
