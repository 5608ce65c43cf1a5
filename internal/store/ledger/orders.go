package ledger

import (
	"cmp"
	"slices"

	"github.com/kestrel-perps/kestrel/internal/order"
)

// create saves a new order.
func (l *Ledger) create(o *order.Order) *order.Order {
	o.ID, o.AcceptedAt = l.meta.LastOrder+1, l.now
	l.put(nil, o) // An illegal order must take no ID, since the disk may have no hole.
	l.meta.LastOrder++
	l.recovery.setAwaited(o.Spec.Key, false)
	return o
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
	if old != nil && fresh.Tries == nil { // A revision or an adoption keeps them.
		fresh.Tries = old.Tries
	}
	if old != nil {
		fresh.Told = old.Told
	}
	if old != nil && fresh.Rehearsal == nil {
		fresh.Rehearsal = keptRehearsal(old)
	}
	if old != nil && fresh.Refused == nil {
		fresh.Refused = old.Refused
	}
	if old != nil && !old.Ticket.IsZero() {
		keepOpenTries(old, fresh)
		if l.version >= sumsTriesFrom {
			reserveFees(fresh)
		}
	}
	l.mustBeLegal(old, fresh)
	if fresh.Void != nil {
		l.putVoid(fresh)
		return fresh
	}
	if l.version >= 4 && fresh.State <= order.Queued {
		fresh.DueAt = l.dueAt(old, fresh)
	}
	l.markDue(old, fresh)
	if l.version >= SecondedFrom {
		fresh.LoneFrom = l.loneFrom(fresh)
	}
	if l.version >= order.StoriesFrom && old != nil {
		fresh.Story = l.storyAfter(old, fresh)
	}
	fresh.LeftGuard = l.version >= 7 && leftGuard(old, fresh.Spec)
	fresh.FeeIncomplete = l.mayLackFees(old, fresh)
	if cached := l.orders.replace(old, fresh, l.checkpoints+1); isQueued(cached) || isQueued(fresh) {
		l.minutes.queued = append(l.minutes.queued, Change{Old: cached, New: fresh})
	}
	if fresh.Ended() && fresh.EndedAt == 0 {
		fresh.EndedAt = l.now
		l.addLostFees(fresh)
	}
	if !fresh.IsCarrier() {
		shown := fresh.Seconded()
		l.showClients(old.Seconded(), shown)
		fresh.Told = shown.Told
	}
	l.listIdle(old, fresh)
	l.reindex(old, fresh)
	l.report(old, fresh)
	switch {
	case fresh.Ticket.IsZero():
	case l.version < sumsTriesFrom:
		l.stopCarriers6(old, fresh)
	default:
		l.restrainCarriers(fresh)
	}
	return fresh
}

// leftGuard reports whether an order's gas limit keeps the guard's meaning under a plain spec. A client that revises it may not
// know that its contract has moved. One that names a signer or another contract has chosen the route.
func leftGuard(old *order.Order, spec *order.Spec) bool {
	if old == nil || !old.Spec.Guarded && !old.LeftGuard {
		return false
	}
	return !spec.Guarded && spec.Signer == nil && spec.ChainID == old.Spec.ChainID && spec.Call.To == old.Spec.Call.To
}

// showClients counts a change of an order, and tells of it.
func (l *Ledger) showClients(old, fresh *order.Order) {
	if old != nil {
		l.meta.Counts[old.State]--
	}
	if l.version < 4 || !fresh.Ended() || !fresh.FillsFence() { // A fence's no-op is no client's failure.
		l.meta.Counts[fresh.State]++
	}
	if unmined := l.unminedAgain(old, fresh); unmined != nil {
		l.emit(old, unmined)
		old = unmined
	}
	// An adopted order may learn its spec after it has ended, which is no event.
	revised := old != nil && old.Spec != fresh.Spec && (old.Adoption == nil || l.version < 5)
	plainNews := old == nil || old.State != fresh.State || revised
	if plainNews || endChanges(old, fresh) || judgedLate(old, fresh) || l.onlyMoves(old, fresh) || changesCarrier(old, fresh) {
		l.emit(old, fresh)
	}
}

// dueAt returns since when an unsigned order has been queued without a break.
func (l *Ledger) dueAt(old, fresh *order.Order) order.Time {
	switch {
	case fresh.State != order.Queued:
		return 0
	case old != nil && old.State == order.Queued:
		return old.DueAt
	case old != nil && old.HasSlot(): // A void try does not cost it its place.
		return old.DueAt
	}
	return l.now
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
func (l *Ledger) reindex(old, fresh *order.Order) {
	if was, is := timerOf(old), timerOf(fresh); was != is {
		if was.at != 0 {
			l.timers.Delete(was)
		}
		if is.at != 0 {
			l.timers.Load(is) // It is quick for the latest, as most are.
		}
	}
	l.rests.keep(old, false)
	l.rests.keep(fresh, true)
	l.rewatch(old, fresh)
	l.countLive(old, fresh)
	l.dependents.changed(old, fresh)
	l.recovery.countHeld(old, fresh)
	if holdsSet(old) {
		l.ocoDoubts.leave(old)
	}
	if holdsSet(fresh) {
		l.ocoDoubts.join(fresh)
	}
	if resident(old) && resident(fresh) && old.Spec == fresh.Spec {
		return
	}
	if resident(old) {
		l.ocoSets.leave(old)
	}
	if resident(fresh) {
		l.ocoSets.join(fresh)
	}
}

// WalkUnsigned visits the open orders without a slot, by ID, from one on. It stops after about so many
// steps, and returns the ID to go on from. That is past Keys once it has reached the end.
func (l *Ledger) WalkUnsigned(from order.ID, steps int, visit func(*order.Order)) (next order.ID) {
	for next = from; next <= l.meta.LastOrder && steps > 0; steps-- {
		if last := l.orders.byID.vacantTo(next); last != 0 {
			next = min(last, l.meta.LastOrder) + 1
			continue
		}
		if e := l.orders.byID.get(next); e != nil && e.state <= order.Queued {
			visit(e.order)
		}
		next++
	}
	return next
}
