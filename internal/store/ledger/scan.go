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
		scanEvents(view, request.Events, reply)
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
		o := order.Redact(readOrders(view, []order.ID{decodeID(id)})[0])
		reply.Orders, size = append(reply.Orders, o), size+o.Msgsize()
	}
}
