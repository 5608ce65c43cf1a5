package dispatch

import (
	"slices"
	"time"

	"github.com/tidwall/btree"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/store/ledger"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// maxWaits bounds the requests that are held until something happens.
const maxWaits = 500_000

type waits struct {
	byKey      map[string][]*wait
	byDeadline *btree.BTreeG[*wait]
	forEvents  []*wait
	last       uint64
}

type wait struct {
	session  *session
	request  *wire.Request
	deadline time.Duration
	number   uint64
}

func newWaits() waits {
	return waits{byKey: map[string][]*wait{}, byDeadline: ledger.NewTree(func(a, b *wait) bool {
		return a.deadline < b.deadline || a.deadline == b.deadline && a.number < b.number
	})}
}

func (l *Leader) get(s *session, r *wire.Request) {
	w := &l.waits
	o := l.ledger.Order(r.Get.Key)
	switch {
	case o == nil && l.ledger.Recovering():
		s.reply(r, &wire.Reply{Problem: wire.Busy, Detail: "the store has lost its latest history, so it cannot tell whether this key has run until its recovery ends"})
	case o == nil:
		s.reply(r, &wire.Reply{})
	case o.Reached(r.Get.Wait):
		l.replyOrder(s, r, o)
	case w.byDeadline.Len() >= maxWaits:
		s.reply(r, &wire.Reply{Problem: wire.Busy})
	default:
		w.last++
		held := &wait{session: s, request: r, deadline: l.now.Monotonic + r.Get.Timeout, number: w.last}
		w.byKey[r.Get.Key] = append(w.byKey[r.Get.Key], held)
		w.byDeadline.Set(held)
	}
}

func (l *Leader) replyOrder(s *session, r *wire.Request, o *order.Order) {
	if o.State == order.Queued && l.ledger.Order(o.Spec.Key) == o {
		l.schedule.TakeIn(o, l.now)
	}
	reply := &wire.Reply{Orders: []order.Redacted{l.shower()(l.withSibling(l.withPresentWait(o)))}, Place: l.schedule.Place(o.ID)}
	if r.Get == nil || !r.Get.Reading {
		s.reply(r, reply)
		return
	}
	l.recallReading(o, func(reading *wire.LastReading) {
		reply.Reading = reading
		s.reply(r, reply)
	})
}

// answerReached answers those who waited for orders to come this far.
func (l *Leader) answerReached(changes []ledger.Change) {
	for i := 0; i < len(changes) && len(l.waits.byKey) > 0; i++ {
		o := changes[i].New
		l.answer(o, func(held *wait) bool { return o.Reached(held.request.Get.Wait) })
	}
}

func (l *Leader) answer(o *order.Order, over func(*wait) bool) {
	w, key := &l.waits, o.Spec.Key
	left := slices.DeleteFunc(w.byKey[key], func(held *wait) bool {
		if !over(held) {
			return false
		}
		w.byDeadline.Delete(held)
		l.replyOrder(held.session, held.request, o)
		return true
	})
	if len(left) == 0 {
		delete(w.byKey, key)
	} else {
		w.byKey[key] = left
	}
}

func (l *Leader) events(s *session, r *wire.Request) {
	last := l.ledger.LastEvent()
	if r.Events.After == wire.Latest || r.Events.After == wire.Oldest && last == l.ledger.EventFloor() {
		r.Events.After = last
	}
	events, recent := l.ledger.RecentEvents(r.Events.After, ledger.PageSize(r.Events.Limit))
	switch {
	case r.Events.After > last && r.Events.After != wire.Oldest, r.Events.After < l.ledger.EventFloor():
		s.reply(r, &wire.Reply{Problem: wire.Gone})
	case !recent:
		l.host.Scan(s.Peer, r)
	case len(events) > 0 || r.Events.Timeout <= 0:
		s.reply(r, &wire.Reply{Events: events, Cursor: r.Events.After + uint64(len(events))})
	case len(l.waits.forEvents) >= maxWaits:
		s.reply(r, &wire.Reply{Problem: wire.Busy})
	default:
		l.waits.forEvents = append(l.waits.forEvents, &wait{session: s, request: r, deadline: l.now.Monotonic + r.Events.Timeout})
	}
}

// endWaits answers those whose time is up, and subscribers that have events. Serving these once a
// tick gives each a batch.
func (l *Leader) endWaits() {
	w, now := &l.waits, l.now.Monotonic
	for held, ok := w.byDeadline.Min(); ok && held.deadline <= now; held, ok = w.byDeadline.Min() {
		l.answer(l.ledger.Order(held.request.Get.Key), func(held *wait) bool { return held.deadline <= now })
	}
	w.forEvents = slices.DeleteFunc(w.forEvents, func(held *wait) bool {
		if held.deadline > now && held.request.Events.After == l.ledger.LastEvent() {
			return held.session.closed
		}
		held.request.Events.Timeout = 0
		l.events(held.session, held.request)
		return true
	})
}
