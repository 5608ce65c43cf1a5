package api

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/client"
	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/node/storeclient"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// maxHold is the longest that a leader holds one read, and so keeps it for a client that has left.
const maxHold = 5 * time.Second

func (s *server) get(x *exchange) *client.Problem {
	key, badKey := x.key()
	state, timeout, badWait := x.wait()
	if refusal := cmp.Or(badKey, badWait); refusal != nil {
		return refusal
	}
	quota := &s.limits.reads
	if timeout > 0 {
		quota = &s.limits.waits
	}
	if refusal := quota.take(1); refusal != nil {
		return refusal
	}
	defer quota.give(1)

	shard := s.Store.Owner(key)
	reply := s.await(x, shard, wire.Get{Key: key, Wait: state, Timeout: timeout})
	if reply == nil {
		var refusal *client.Problem
		if reply, refusal = read(x.request.Context(), shard, wire.Request{Get: &wire.Get{Key: key}}); refusal != nil {
			return refusal
		}
	}
	if len(reply.Orders) == 0 {
		return problem(client.CodeNotFound, "no order has the key %q%s", key, x.bracesHint(key))
	}
	x.send(http.StatusOK, jsonType, func(b []byte) []byte {
		return appendPlace(appendOrder(b, reply.Orders[0].Order()), reply.Place, time.Now())
	})
	return nil
}

// wait reads the parameters of a long poll. The timeout is zero if there is none.
func (x *exchange) wait() (order.State, time.Duration, *client.Problem) {
	timeout, valid := parseDuration(cmp.Or(x.query.Get("timeout"), defaultWait))
	if !valid {
		return 0, 0, fieldProblem(client.CodeInvalidField, "timeout", "must be a duration, such as 10s or 500ms")
	}
	name := x.query.Get("wait")
	if name == "" {
		return 0, 0, nil
	}
	state, known := order.ParseState(name)
	if !known {
		return 0, 0, fieldProblem(client.CodeInvalidField, "wait", "must be one of waiting, queued, sent, included, confirmed, failed")
	}
	return state, min(timeout, maxWait), nil
}

// await returns the reply that ends a wait, or nil if there was none or it was cut short.
func (s *server) await(x *exchange, shard *storeclient.Shard, get wire.Get) *wire.Reply {
	if get.Timeout == 0 {
		return nil
	}
	ctx, done := s.whileServing(x)
	defer done()
	deadline := time.Now().Add(get.Timeout)
	for left := get.Timeout; ; {
		get.Timeout = min(left, maxHold)
		reply, _, refusal := ask(ctx, shard, get.Timeout, wire.Request{Get: &get})
		if refusal != nil {
			return nil
		}
		left = min(left-get.Timeout, time.Until(deadline))
		if left <= 0 || len(reply.Orders) == 0 || reply.Orders[0].Order().Reached(get.Wait) {
			return reply
		}
	}
}

// shardsWith returns the shards that may hold keys that start with prefix.
func (s *server) shardsWith(prefix string) []*storeclient.Shard {
	if order.Tag(prefix) != "" {
		return []*storeclient.Shard{s.Store.Owner(prefix)}
	}
	return s.Store.Shards
}

func (s *server) list(x *exchange) *client.Problem {
	limit, refusal := x.pageSize()
	if refusal != nil {
		return refusal
	}
	if fault := prefixFault(x.query.Get("prefix")); fault != "" {
		return fieldProblem(client.CodeInvalidField, "prefix", "%s", fault)
	}
	if fault := positionFault(x.query.Get("after")); fault != "" {
		return fieldProblem(client.CodeInvalidField, "after", "%s", fault)
	}
	list := &wire.List{Prefix: x.query.Get("prefix"), After: x.query.Get("after"), Limit: limit}
	pages := make([]*wire.Reply, len(s.Store.Shards))
	refusals := onEach(s.shardsWith(list.Prefix), func(shard *storeclient.Shard) (refusal *client.Problem) {
		pages[shard.Number], refusal = read(x.request.Context(), shard, wire.Request{List: list})
		return refusal
	})
	if refusal := cmp.Or(refusals...); refusal != nil {
		return refusal
	}
	orders, more := mergePages(pages, limit)
	var next *string
	if more {
		next = &orders[len(orders)-1].Spec.Key
	}
	sendPage(x, "orders", orders, next)
	return nil
}

func sendPage(x *exchange, name string, orders []*order.Order, next any) {
	sendList(x, name, orders, appendOrder, string(appendValue([]byte(`,"next":`), next)))
}

// mergePages stops where any shard's unfinished page does, or the next page would skip its keys.
func mergePages(pages []*wire.Reply, limit int) (orders []*order.Order, more bool) {
	var ends []*order.Order
	for _, page := range pages {
		if page == nil || len(page.Orders) == 0 {
			continue
		}
		if orders = append(orders, page.Page()...); page.More {
			ends = append(ends, orders[len(orders)-1])
		}
	}
	slices.SortFunc(orders, func(a, b *order.Order) int { return strings.Compare(a.Spec.Key, b.Spec.Key) })
	for _, end := range ends {
		limit = min(limit, slices.Index(orders, end)+1)
	}
	return orders[:min(limit, len(orders))], len(ends) > 0 || len(orders) > limit
}

func (s *server) transaction(x *exchange) *client.Problem {
	var hash common.Hash
	if !parseFixed(hash[:], []byte(x.request.PathValue("hash"))) {
		return fieldProblem(client.CodeInvalidField, "hash", "must be 0x and 64 hex digits")
	}
	ctx, cancel := context.WithTimeout(x.request.Context(), storeTimeout)
	defer cancel()
	slot, err := s.FindTx(ctx, hash)
	if errors.Is(err, chain.ErrNotFound) {
		return problem(client.CodeNotFound, "no chain returned this transaction; nodes forget one that was replaced, so look its order up by key")
	} else if err != nil {
		return problem(client.CodeUnavailable, "%v, and may hold this transaction", err)
	}
	reply, refusal := s.slots(x, wire.Slots{From: slot, Limit: 1})
	if refusal != nil && refusal.Code != client.CodeNotFound {
		return refusal
	}
	if refusal != nil || len(reply.Orders) == 0 ||
		!slices.ContainsFunc(reply.Orders[0].Order().Attempts, func(a order.Attempt) bool { return a.Hash == hash }) {
		return problem(client.CodeNotFound, "the transaction is on chain %d, but it is not in the journal", slot.Lane.ChainID)
	}
	x.sendOrder(http.StatusOK, reply.Orders[0].Order())
	return nil
}
