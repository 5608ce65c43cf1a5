package ledger

import (
	"slices"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

const (
	eventPageBytes = 16 << 10
	// savedPagesKept stay in memory, for subscribers that are only just behind.
	savedPagesKept = 32
	// expiriesPerCheckpoint bounds the pages that one checkpoint deletes.
	expiriesPerCheckpoint = 10_000
)

// eventLog holds the newest events: all that no saved checkpoint does. They are kept encoded, in
// small pages, because hundreds of thousands in one growing slice stall the garbage collector.
type eventLog struct {
	pages []eventPage
	// taken is the number of the last event in a checkpoint. Its page takes no more.
	taken   uint64
	decoded decodedPages
}

// eventPage is encoded events, one after another. On disk it stands under the number of its last.
type eventPage struct {
	last uint64
	data []byte
}

func (p eventPage) decode() (events []order.Event) {
	for rest := p.data; len(rest) > 0; {
		var event order.Event
		rest = mustDecode(rest, &event)
		events = append(events, event)
	}
	return events
}

// emit tells of a change of an order, and counts that in it if it has ended. old is nil for a new one.
func (l *Ledger) emit(old, o *order.Order) {
	corrects := old != nil && (amends(old).Undone || old.Ended() && old.HasUndoneTry()) || judgedLate(old, o)
	event := order.Event{Key: o.Spec.Key, State: o.State, Revision: o.Spec.Revision, At: l.now, OutOfTurn: o.Dependency == order.OutOfTurn, Corrects: corrects}
	event.Moved = l.onlyMoves(old, o) || l.version >= 7 && old != nil && old.State == order.Confirmed && o.State == order.Confirmed
	switch {
	case l.version < 5:
	case o.FillsFence():
		event.Owner = order.OfFence
	default:
		event.Owner = order.OfClient
	}
	if o.State == order.Failed {
		event.Reason, event.Successor = o.Failure.Reason, o.Successor
	}
	if event.Tries = o.TriesBefore(); event.Tries > 0 || o.Amends != nil && !o.Amends.LostPaid.IsZero() {
		event.PaidBefore = new(o.PaidBefore())
		event.OpenTries = countTries(o, func(t *order.Try) bool { return t.Open })
	}
	if old != nil && old.HasSlot() && !o.HasSlot() && !o.Ended() {
		event.Reason = o.Tries[o.TryIn(old.Slot())].Failure.Reason
	}
	if o.State >= order.Included && o.Inclusion != nil {
		event.Outcome = o.Inclusion.Outcome
		if l.version >= 4 && o.Inclusion.Ours() {
			event.Mined, event.ChainID = o.Inclusion, o.Spec.ChainID
		}
	}
	if l.version >= 8 {
		event.Told, event.InRecovery, event.FeeIncomplete = countEnd(old, o), l.Recovering(), o.FeeIncomplete
	}
	l.meta.LastEvent++
	l.minutes.events = append(l.minutes.events, event)
}

// add encodes the newest events, of which the last has a number.
func (e *eventLog) add(events []order.Event, last uint64) {
	for i := range events {
		event, before := &events[i], last-uint64(len(events)-i)
		if e.taken == before || len(e.pages[len(e.pages)-1].data)+event.Msgsize() > eventPageBytes {
			e.pages = append(e.pages, eventPage{data: make([]byte, 0, eventPageBytes)})
		}
		page := &e.pages[len(e.pages)-1]
		page.data, page.last = encode(page.data, event), before+1
	}
}

// countEnd edits an order that an event tells of, and returns that event's Told. old may be nil.
func countEnd(old, o *order.Order) uint16 {
	if old != nil && old.Ended() && o.Told == (order.Told{}) { // It ended before version 8, and either may have been told.
		o.Told = order.Told{Confirmed: 1, Failed: 1}
	}
	switch o.State {
	case order.Confirmed:
		o.Told.Confirmed++
		return o.Told.Confirmed
	case order.Failed:
		o.Told.Failed++
		return o.Told.Failed
	default:
		return 0
	}
}

// unminedAgain returns an order as it is just after a reorg has taken its try out of a block, if the same change moves it on
// from there, or else nil. So every included that is undone is followed by sent, whatever the order's other tries make of it. old may be nil.
func (l *Ledger) unminedAgain(old, fresh *order.Order) *order.Order {
	if l.version < sumsTriesFrom || old == nil || old.State != order.Included || fresh.State == order.Sent {
		return nil
	}
	if i := fresh.TryIn(old.Slot()); i < 0 || !fresh.Tries[i].Open || minedAs(&fresh.Tries[i]) != nil {
		return nil
	}
	unmined := *old
	unmined.State, unmined.Inclusion = order.Sent, nil
	return &unmined
}

// after returns the index of the first page that has events after a number.
func (e *eventLog) after(number uint64) int {
	i, _ := slices.BinarySearchFunc(e.pages, number, func(p eventPage, n uint64) int {
		if p.last <= n {
			return -1
		}
		return 1
	})
	return i
}

// LastEvent returns the number of the newest event.
func (l *Ledger) LastEvent() uint64 { return l.meta.LastEvent }

// RecentEvents returns up to limit events that follow number after, or false if only the disk has them.
func (l *Ledger) RecentEvents(after uint64, limit int) ([]order.Event, bool) {
	l.writeUp()
	reply := wire.Reply{Cursor: after}
	for _, page := range l.events.pages[l.events.after(after):] {
		if !readEvents(l.events.decoded.of(page), page.last, &reply, limit) {
			break
		}
	}
	return reply.Events, len(reply.Events) > 0 || after == l.meta.LastEvent
}

// readEvents adds those of a page's events that follow the reply's cursor, and reports whether it wants more.
func readEvents(events []order.Event, last uint64, reply *wire.Reply, limit int) bool {
	before := last - uint64(len(events))
	if reply.Cursor == wire.Oldest {
		reply.Cursor = before
	}
	if before > reply.Cursor {
		reply.Problem = wire.Gone
		return false
	}
	events = events[reply.Cursor-before:]
	events = events[:min(len(events), limit-len(reply.Events))]
	reply.Events, reply.Cursor = append(reply.Events, events...), reply.Cursor+uint64(len(events))
	return len(reply.Events) < limit
}

func scanEvents(view Disk, request *wire.Events, reply *wire.Reply) {
	from := request.After + 1
	reply.Cursor = request.After
	if request.After == wire.Oldest {
		from = eventFloor(view) + 1
	}
	for key, value := range view.Scan(numberKey(tableEvents, from), []byte{tableEvents + 1}) {
		if !readEvents(eventPage{data: value}.decode(), lastNumber(key), reply, PageSize(request.Limit)) {
			return
		}
	}
}

// ExpireEvents deletes the oldest events, if they are from before a time. The newest page always
// stays, so that a cursor behind it is known to be too old. Each node does this by the earliest agreed time.
func ExpireEvents(disk Disk, batch Batch, before order.Time) {
	var expired []byte
	budget := expiriesPerCheckpoint
	for key, value := range scanTable(disk, tableEvents) {
		if expired != nil {
			batch.Delete(expired)
		}
		events := eventPage{data: value}.decode()
		if budget--; budget == 0 || events[len(events)-1].At >= before {
			return
		}
		expired = slices.Clone(key)
	}
}
