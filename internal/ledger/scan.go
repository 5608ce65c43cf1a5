package ledger

import (
	"bytes"
	"iter"
	"math"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

const (
	// MaxPage is the most orders or events in one reply.
	MaxPage = 10_000
	// MaxReplyBytes is the size past which a reply takes no more orders.
	MaxReplyBytes = 16 << 20
	// expiriesPerCheckpoint bounds the pages of events that one checkpoint deletes.
	expiriesPerCheckpoint = 10_000
)

// Scan answers a List, Slots or Events request from a view of the disk. The view must hold a
// checkpoint taken after the request's barrier. It needs no Ledger, so it holds none up.
func Scan(view Disk, request *wire.Request) *wire.Reply {
	reply := &wire.Reply{ID: request.ID}
	switch {
	case request.List != nil:
		list := request.List
		// Keys are printable ASCII, so no key with the prefix reaches the end.
		from, end := openKey(list.Prefix), append(openKey(list.Prefix), math.MaxUint8)
		if after := append(openKey(list.After), 0); list.After != "" && bytes.Compare(after, from) > 0 {
			from = after
		}
		if bytes.Compare(from, end) < 0 {
			readPage(view, view.Scan(from, end), list.Limit, reply)
		}
	case request.Slots != nil:
		from := request.Slots.From
		end := append(slotKey(order.Slot{Lane: from.Lane, Nonce: math.MaxUint64}), 0)
		readPage(view, view.Scan(slotKey(from), end), request.Slots.Limit, reply)
	case request.Events != nil:
		readEvents(view, request.Events, reply)
	}
	return reply
}

// PageSize returns a request's limit, within bounds.
func PageSize(limit int) int { return min(max(limit, 1), MaxPage) }

func readPage(view Disk, index iter.Seq2[[]byte, []byte], limit int, reply *wire.Reply) {
	size := 0
	for _, id := range index {
		if reply.More = len(reply.Orders) == PageSize(limit) || size > MaxReplyBytes; reply.More {
			return
		}
		o := readOrders(view, []order.ID{decodeID(id)})[0].Redacted()
		reply.Orders, size = append(reply.Orders, o), size+o.Msgsize()
	}
}

func readEvents(view Disk, request *wire.Events, reply *wire.Reply) {
	oldest := request.After == wire.Oldest
	if !oldest {
		reply.Cursor = request.After
	}
	for key, value := range view.Scan(numberKey(tableEvents, reply.Cursor+1), []byte{tableEvents + 1}) {
		var page eventPage
		mustDecode(value, &page)
		before := lastNumber(key) - uint64(len(page))
		if before > reply.Cursor && !oldest {
			reply.Problem = wire.Gone
			return
		}
		reply.Cursor, oldest = max(reply.Cursor, before), false
		page = page[reply.Cursor-before:]
		page = page[:min(len(page), PageSize(request.Limit)-len(reply.Events))]
		reply.Events, reply.Cursor = append(reply.Events, page...), reply.Cursor+uint64(len(page))
		if len(reply.Events) == PageSize(request.Limit) {
			return
		}
	}
}

// ExpireEvents deletes the oldest events, if they are from before a time. The newest page always
// stays, so that a cursor behind it is known to be too old. Each node does this by its own clock.
func ExpireEvents(disk Disk, batch Batch, before order.Time) {
	var expired []byte
	budget := expiriesPerCheckpoint
	for key, value := range scanTable(disk, tableEvents) {
		if expired != nil {
			batch.Delete(expired)
		}
		var page eventPage
		mustDecode(value, &page)
		if budget--; budget == 0 || page[len(page)-1].At >= before {
			return
		}
		expired = bytes.Clone(key)
	}
}
