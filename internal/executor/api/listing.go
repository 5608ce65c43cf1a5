package api

import (
	"cmp"
	"slices"
	"strings"

	"github.com/kestrel-perps/kestrel/client"
	"github.com/kestrel-perps/kestrel/internal/node/storeclient"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// shardsWith returns the shards that may hold keys that start with prefix.
func (s *server) shardsWith(prefix string) []*storeclient.Shard {
	if order.Tag(prefix) != "" {
		return []*storeclient.Shard{s.Store.Owner(prefix)}
	}
	return s.Store.Shards
}

func (s *server) list(x *exchange) *client.Problem {
	limit, badLimit := x.pageSize()
	prefix, badPrefix := x.prefix(x.query.Get("prefix"))
	state, reason, badChoice := x.choice()
	if refusal := cmp.Or(badLimit, badPrefix, badChoice); refusal != nil {
		return refusal
	}
	list := wire.List{Prefix: prefix, Limit: limit, State: state, Reason: reason}
	if state >= order.Confirmed {
		return s.listEnded(x, list)
	}
	list.After = x.query.Get("after")
	if fault := positionFault(list.After); fault != "" {
		return fieldProblem(client.CodeInvalidField, "after", "%s", fault)
	}
	pages, refusal := s.readPages(x, list, make(cursor, len(s.Store.Shards)))
	if refusal == nil {
		orders, next := mergePages(pages, limit)
		refusal = s.sendOrders(x, list, orders, next, pages)
	}
	return refusal
}

func (s *server) sendOrders(x *exchange, list wire.List, orders []*order.Order, next any, from []*wire.Reply) (refusal *client.Problem) {
	if name := x.query.Get("suspension"); name != "" {
		orders, refusal = s.stoppedBy(x, name, s.shardsWith(list.Prefix), orders)
	}
	if refusal == nil {
		s.sendPage(x, "orders", orders, next, from...)
	}
	return refusal
}

// choice reads a listing's state and reason.
func (x *exchange) choice() (state order.State, reason order.Reason, refusal *client.Problem) {
	name, reason := x.query.Get("state"), order.Reason(x.query.Get("reason"))
	state, known := order.ParseState(name)
	switch {
	case name != "" && !known:
		refusal = fieldProblem(client.CodeInvalidField, "state", unknownState)
	case reason == "":
	case known && state != order.Failed:
		refusal = fieldProblem(client.CodeInvalidField, "reason", "only a failed order has one")
	case !slices.Contains(order.Reasons, reason):
		names := convertEach(order.Reasons, func(r *order.Reason) string { return string(*r) })
		refusal = fieldProblem(client.CodeInvalidField, "reason", "is not known; %s", hint(excerpt(string(reason)), names))
	default:
		state = order.Failed
	}
	return state, reason, refusal
}

// readPages returns a page from each shard that may have one, and nil for the others.
func (s *server) readPages(x *exchange, list wire.List, before cursor) ([]*wire.Reply, *client.Problem) {
	pages := make([]*wire.Reply, len(s.Store.Shards))
	return pages, cmp.Or(onEach(s.shardsWith(list.Prefix), func(shard *storeclient.Shard) (refusal *client.Problem) {
		own := list
		own.Before = order.ID(before[shard.Number])
		pages[shard.Number], refusal = read(x.request.Context(), shard, wire.Request{List: &own, By: x.reader()})
		return refusal
	})...)
}

func (s *server) sendPage(x *exchange, name string, orders []*order.Order, next any, from ...*wire.Reply) {
	tail := appendValue([]byte(`,"next":`), next)
	if slices.ContainsFunc(from, incomplete) {
		tail = append(tail, `,"recovering":true`...)
	}
	sendList(x, name, orders, func(b []byte, o *order.Order) []byte { return appendOrder(b, s.withErrorsSpelt(o)) }, string(tail))
}

func incomplete(page *wire.Reply) bool { return page != nil && page.Detail == wire.Incomplete }

// mergePages stops where any shard's unfinished page does, or the next page would skip its keys.
func mergePages(pages []*wire.Reply, limit int) (orders []*order.Order, next *string) {
	var ends []string
	for _, page := range pages {
		if page == nil {
			continue
		}
		orders = append(orders, page.Page()...)
		if page.Last != "" {
			ends = append(ends, page.Last)
		} else if page.More && len(page.Orders) > 0 {
			ends = append(ends, orders[len(orders)-1].Spec.Key)
		}
	}
	slices.SortFunc(orders, func(a, b *order.Order) int { return strings.Compare(a.Spec.Key, b.Spec.Key) })
	if len(orders) > limit {
		ends = append(ends, orders[limit-1].Spec.Key)
	}
	if len(ends) == 0 {
		return orders, nil
	}
	end := slices.Min(ends)
	return slices.DeleteFunc(orders, func(o *order.Order) bool { return o.Spec.Key > end }), &end
}

// listEnded pages by a cursor, which holds for each shard the ID that it has come down to.
func (s *server) listEnded(x *exchange, list wire.List) *client.Problem {
	salt := s.Node.Cluster.ID + " orders"
	before, valid := parseCursor(x.query.Get("after"), salt, len(s.Store.Shards))
	if !valid {
		return fieldProblem(client.CodeInvalidField, "after", "for orders that have ended, must be the last page's next")
	}
	pages, refusal := s.readPages(x, list, before)
	if refusal != nil {
		return refusal
	}
	orders := newestFirst(pages, list.Limit, before)
	var next *string
	if slices.Max(before) > 0 {
		next = new(before.encode(salt))
	}
	return s.sendOrders(x, list, orders, next, pages)
}

// newestFirst merges pages, and moves the cursor to the orders that are left over.
func newestFirst(pages []*wire.Reply, limit int, before cursor) (orders []*order.Order) {
	left := make([][]*order.Order, len(pages))
	for shard, page := range pages {
		before[shard] = 0
		if page != nil {
			left[shard], before[shard] = page.Page(), page.Cursor
		}
	}
	for len(orders) < limit {
		newest := -1
		for shard, page := range left {
			if len(page) > 0 && (newest < 0 || page[0].AcceptedAt > left[newest][0].AcceptedAt) {
				newest = shard
			}
		}
		if newest < 0 {
			break
		}
		orders, left[newest] = append(orders, left[newest][0]), left[newest][1:]
	}
	for shard, page := range left {
		if len(page) > 0 {
			before[shard] = uint64(page[0].ID) + 1
		}
	}
	return orders
}
