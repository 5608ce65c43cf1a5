package ledger

import (
	"bytes"
	"cmp"
	"iter"
	"math"
	"slices"
	"strings"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

const (
	// MaxPage is the most orders or events in one reply.
	MaxPage = 10_000
	// MaxReplyBytes is the size past which a reply takes no more orders.
	MaxReplyBytes = 16 << 20
	// readsPerPage bounds the orders that are read for a page which leaves some out, since checkpoints wait meanwhile.
	readsPerPage = 2_000
	// keysPerPage bounds the keys with one prefix that are gone through for a page.
	keysPerPage = 10_000
)

// Scan answers a List, Slots, Find or Events request from a view of the disk. The view must hold a
// checkpoint taken after the request's barrier. It needs no Ledger, so it holds none up.
func Scan(view Disk, request *wire.Request) *wire.Reply {
	reply := &wire.Reply{ID: request.ID}
	switch {
	case request.List != nil && request.List.Unbraced:
		listUnbraced(view, request.List.Prefix, reply)
	case request.List != nil && request.List.State >= order.Confirmed:
		listEnded(view, request.List, reply)
	case request.List != nil:
		reply.Cursor = uint64(nextID(view))
		listOpen(view, request.List, reply)
	case request.Slots != nil:
		from := request.Slots.From
		end := append(slotKey(order.Slot{Lane: from.Lane, Nonce: math.MaxUint64}), 0)
		readPage(view, idsOf(view.Scan(slotKey(from), end)), &wire.List{Limit: request.Slots.Limit}, reply)
	case request.Find != nil:
		readPage(view, slices.Values(findByHash(view, *request.Find)), &wire.List{Limit: MaxPage}, reply)
	case request.Events != nil:
		scanEvents(view, request.Events, reply)
	}
	return reply
}

// PageSize returns a request's limit, within bounds.
func PageSize(limit int) int { return min(max(limit, 1), MaxPage) }

// prefixEnd returns what follows every key with a prefix. Keys are printable ASCII.
func prefixEnd(prefix []byte) []byte { return append(slices.Clip(prefix), math.MaxUint8) }

// nextID returns the ID that the next order will get.
func nextID(view Disk) order.ID { return readMeta(view).LastOrder + 1 }

func readMeta(view Disk) (m meta) {
	if value := view.Get([]byte{tableMeta}); value != nil {
		mustDecode(value[1:], &m)
	}
	return m
}

func listOpen(view Disk, list *wire.List, reply *wire.Reply) {
	from, end := openKey(list.Prefix), prefixEnd(openKey(list.Prefix))
	if after := append(openKey(list.After), 0); list.After != "" && bytes.Compare(after, from) > 0 {
		from = after
	}
	if bytes.Compare(from, end) >= 0 {
		return
	}
	if last := readPage(view, idsOf(clientsOnly(view.Scan(from, end))), list, reply); reply.More && list.State != 0 {
		reply.Last = last.Spec.Key
	}
}

// listEnded has no index of its own, which every order would pay for. It goes back through all orders, or through those with the prefix if they are few.
func listEnded(view Disk, list *wire.List, reply *wire.Reply) {
	ids, few := idsOfTag(view, list)
	for id := min(list.Before, nextID(view)); !few && id > 1 && len(ids) <= readsPerPage; id-- {
		ids = append(ids, id-1)
	}
	if last := readPage(view, slices.Values(ids), list, reply); reply.More {
		reply.Cursor = uint64(last.ID)
	}
}

// idsOfTag returns the wanted IDs, the newest first, if the prefix holds a whole tag and has few keys.
func idsOfTag(view Disk, list *wire.List) (ids []order.ID, few bool) {
	if order.Tag(list.Prefix) == "" {
		return nil, false
	}
	for id := range idsOf(view.Scan(indexKey(list.Prefix), prefixEnd(indexKey(list.Prefix)))) {
		if ids = append(ids, id); len(ids) > keysPerPage {
			return nil, false
		}
	}
	slices.SortFunc(ids, func(a, b order.ID) int { return cmp.Compare(b, a) })
	return slices.DeleteFunc(ids, func(id order.ID) bool { return id >= list.Before }), true
}

// clientsOnly leaves the carriers out of the index of open orders.
func clientsOnly(index iter.Seq2[[]byte, []byte]) iter.Seq2[[]byte, []byte] {
	return func(yield func(key, id []byte) bool) {
		for key, id := range index {
			if !order.IsCarrierKey(string(key[len(openKey("")):])) && !yield(key, id) {
				return
			}
		}
	}
}

func idsOf(index iter.Seq2[[]byte, []byte]) iter.Seq[order.ID] {
	return func(yield func(order.ID) bool) {
		for _, id := range index {
			if !yield(decodeID(id)) {
				return
			}
		}
	}
}

// readPage returns the last order that it looked at.
func readPage(view Disk, ids iter.Seq[order.ID], list *wire.List, reply *wire.Reply) (last *order.Order) {
	size, reads := 0, 0
	for id := range ids {
		if reply.More = len(reply.Orders) == PageSize(list.Limit) || size > MaxReplyBytes || list.State != 0 && reads == readsPerPage; reply.More {
			break
		}
		last = readOrders(view, []order.ID{id})[0]
		size, reads = size+last.Msgsize(), reads+1
		if chosen(list, last) {
			reply.Orders = append(reply.Orders, order.Redact(last))
		}
	}
	return last
}

func chosen(list *wire.List, o *order.Order) bool {
	return list.State == 0 || o.Seconded().State == list.State && !o.IsCarrier() && strings.HasPrefix(o.Spec.Key, list.Prefix) &&
		(list.Reason == "" || o.Failure != nil && o.Failure.Reason == list.Reason)
}
