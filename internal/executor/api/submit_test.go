package api

import (
	"bytes"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/kestrel-perps/kestrel/client"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

func verdict(status wire.Status, saved *order.Order) wire.Reply {
	return wire.Reply{Results: []wire.Result{{Status: status, Order: order.Redact(saved)}}}
}

func TestEachVerdictHasItsStatus(t *testing.T) {
	saved := openOrder("k")
	barred := &order.Order{Spec: &order.Spec{Key: "k"}, State: order.Failed, Failure: &order.Failure{Reason: order.Cancelled}}
	const submit, cancel = "POST /v1/orders", "POST /v1/orders/k/cancel"
	for _, c := range []struct {
		line   string
		reply  wire.Reply
		status int
		code   string
	}{
		{submit, verdict(wire.Saved, saved), 202, ""},
		{submit, verdict(wire.AlreadySaved, saved), 200, ""},
		{submit, verdict(wire.Conflict, saved), 409, client.CodeConflict},
		{submit, verdict(wire.Conflict, barred), 409, client.CodeCancelled},
		{submit, verdict(wire.StaleRevision, saved), 409, client.CodeStaleRevision},
		{submit, verdict(wire.TooLate, saved), 409, client.CodeTooLate},
		{submit, verdict(wire.AlreadyExpired, nil), 422, client.CodeExpired},
		{submit, verdict(wire.Overloaded, nil), 429, client.CodeOverloaded},
		{submit, verdict(wire.Firing, nil), 429, client.CodeOverloaded},
		{submit, verdict(wire.DiskFull, nil), 503, client.CodeDiskFull},
		{submit, verdict(wire.WrongShard, nil), 503, client.CodeUnavailable},
		{submit, verdict(200, nil), 504, client.CodeOutcomeUnknown},
		{submit, wire.Reply{Problem: wire.Busy}, 503, client.CodeUnavailable},
		{submit, wire.Reply{Problem: wire.NotLeader}, 503, client.CodeUnavailable},
		{submit, wire.Reply{Problem: wire.Indeterminate}, 504, client.CodeOutcomeUnknown},
		{cancel, verdict(wire.NeverExecutes, barred), 200, ""},
		{cancel, verdict(wire.MayExecute, saved), 202, ""},
		{cancel, verdict(wire.Executed, saved), 409, client.CodeAlreadyConfirmed},
	} {
		r := newRig(t, 1) // An executor repeats a busy leader's refusal, so no two cases share one.
		r.always(c.reply)
		if got := r.expect(c.line, orderJSON("k"), c.status, c.code); (got.problem.Order != nil) != (c.status == http.StatusConflict) {
			t.Errorf("only a 409 carries the saved order: %s", got.body)
		}
	}
}

func TestDenialAfterALostTryIsUnknown(t *testing.T) {
	for _, second := range []wire.Reply{
		verdict(wire.Overloaded, nil), verdict(wire.AlreadyExpired, nil), {Problem: wire.Busy},
		verdict(wire.AlreadySaved, openOrder("k")), verdict(wire.StaleRevision, openOrder("k")),
	} {
		r := newRig(t, 1)
		var tries atomic.Int32
		r.play(func(int, *wire.Request) *wire.Reply {
			if tries.Add(1) == 1 {
				return nil
			}
			return &second
		})
		r.expect("POST /v1/orders", orderJSON("k"), 504, client.CodeOutcomeUnknown)
		eventually(t, "the leader", func() bool { return r.deps.Ready() == nil })
	}
}

func TestSilentLeaderIsUnknownAndAbsentLeaderIsNot(t *testing.T) {
	r := newRig(t, 1)
	r.play(func(int, *wire.Request) *wire.Reply { <-t.Context().Done(); return nil })
	r.expect("POST /v1/orders", orderJSON("k"), 504, client.CodeOutcomeUnknown)
	r.stopShard[0]()
	eventually(t, "the leader to go", func() bool { return r.deps.Ready() != nil })
	r.expect("POST /v1/orders", orderJSON("k"), 503, client.CodeUnavailable)
	r.expect("GET /v1/orders/k", "", 503, client.CodeUnavailable)
}

func TestKeyIsLookedUpBeforePolicy(t *testing.T) {
	r := newRig(t, 1)
	for _, c := range []struct{ body, code, field string }{
		{strings.Replace(orderJSON("k"), "9001", "1", 1), client.CodeUnknownChain, "chain_id"},
		{strings.Replace(orderJSON("k"), contract, signerAddress.Hex(), 1), client.CodePolicy, "to"},
		{orderJSON("k", `"value":1`), client.CodePolicy, "value"},
		{orderJSON("k", `"gas_limit":10000001`), client.CodePolicy, "gas_limit"},
	} {
		r.play(func(shard int, request *wire.Request) *wire.Reply {
			if request.Submit[0].Refused {
				return new(verdict(wire.Forbidden, nil))
			}
			return acceptAll(shard, request)
		})
		if got := r.expect("POST /v1/orders", c.body, 422, c.code); got.problem.Field != c.field {
			t.Errorf("want the field %s in %s", c.field, got.body)
		}
		r.always(verdict(wire.AlreadySaved, openOrder("k")))
		r.expect("POST /v1/orders", c.body, 200, "")
	}
}

func TestBatchAnswersEachOrderInPlace(t *testing.T) {
	r := newRig(t, 3)
	r.play(func(shard int, request *wire.Request) *wire.Reply {
		for _, submission := range request.Submit {
			if order.ShardOf(submission.Spec.Key, 3) != shard {
				t.Errorf("%s went to shard %d", submission.Spec.Key, shard)
			}
		}
		if shard == 2 {
			return &wire.Reply{Problem: wire.Busy}
		}
		return acceptAll(shard, request)
	})
	var orders []string
	var want []int
	for i := range 60 {
		key := fmt.Sprint("k", i)
		switch {
		case i%5 == 0: // The key comes after the fault, and must still be reported.
			orders, want = append(orders, `{"oops":{"a":[1]},`+orderJSON(key)[1:]), append(want, 400)
		case order.ShardOf(key, 3) == 2:
			orders, want = append(orders, orderJSON(key)), append(want, 503)
		default:
			orders, want = append(orders, orderJSON(key)), append(want, 202)
		}
	}
	got := r.expect("POST /v1/orders/batch", `{"orders":[`+strings.Join(orders, ",")+`]}`, 200, "")
	results := as[client.BatchReply](t, got).Results
	if len(results) != len(want) || got.header.Get("Retry-After") == "" {
		t.Fatalf("%v %s", got.header, got.body)
	}
	for i, result := range results {
		if result.Key != fmt.Sprint("k", i) || result.Status != want[i] || (result.Order != nil) != (want[i] == 202) || (result.Problem == nil) != (want[i] == 202) {
			t.Errorf("result %d: want %d, got %+v", i, want[i], result)
		}
	}
}

func TestMalformedBatchSavesNothing(t *testing.T) {
	r := newRig(t, 1)
	r.play(func(int, *wire.Request) *wire.Reply { t.Error("the store was asked"); return nil })
	one := orderJSON("k")
	r.expect("POST /v1/orders/batch", `{"orders":[`+strings.Repeat(one+",", maxBatch)+one+`]}`, 413, client.CodeTooLarge)
	r.expect("POST /v1/orders/batch", `{"orders":[`+one+`,{]}`, 400, client.CodeInvalidJSON)
	r.expect("POST /v1/orders/batch", `{"orders":[`+one+`],"atomic":true}`, 400, client.CodeUnknownField)
	r.expect("POST /v1/orders/batch", `{"orders":[]}`, 200, "")
}

func TestLargestOrdersReachTheStoreInParts(t *testing.T) {
	r := newRig(t, 1)
	r.play(func(shard int, request *wire.Request) *wire.Reply {
		if request.Msgsize() > maxStoreRequest+freeBody {
			t.Errorf("a store request has %d bytes", request.Msgsize())
		}
		return acceptAll(shard, request)
	})
	data := bytes.Repeat([]byte{0xab}, maxCalldata)
	orders := make([]string, 20)
	for i := range orders {
		orders[i] = orderJSON(fmt.Sprint("k", i), fmt.Sprintf(`"data":"%#x"`, data))
	}
	r.expect("POST /v1/orders", orders[0], 202, "")
	results := as[client.BatchReply](t, r.expect("POST /v1/orders/batch", `{"orders":[`+strings.Join(orders, ",")+`]}`, 200, "")).Results
	for i := range orders {
		if saved := results[i].Order; saved.Key != fmt.Sprint("k", i) || !bytes.Equal(saved.Data, data) {
			t.Errorf("order %d came back changed", i)
		}
	}
}

// book is a script that lists and cancels keys, a few at a time.
type book struct {
	shards int
	mu     sync.Mutex
	keys   []string
	asked  map[int]bool
	ids    map[string]order.ID
}

func newBook(r *rig, keys []string) *book {
	b := &book{shards: len(r.stopShard), keys: slices.Sorted(slices.Values(keys)), asked: map[int]bool{}, ids: map[string]order.ID{}}
	for i, key := range keys {
		b.ids[key] = order.ID(i + 1)
	}
	r.play(b.answer)
	return b
}

func (b *book) order(key string) order.Redacted {
	o := openOrder(order.FirstKey(key))
	o.ID, o.Spec.Key = b.ids[key], key
	return order.Redact(o)
}

func (b *book) answer(shard int, request *wire.Request) *wire.Reply {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.asked[shard] = true
	reply := &wire.Reply{}
	switch {
	case request.Recover != nil:
		reply.Recovery = &wire.Recovery{Next: wire.StepNone}
	case request.Get != nil:
		reply.Orders = append(reply.Orders, b.order(request.Get.Key))
	case request.List != nil:
		reply.Cursor = uint64(len(b.ids) + 1)
	}
	for _, key := range request.Cancel {
		status := wire.NeverExecutes
		if strings.HasSuffix(key, "7") {
			status = wire.MayExecute
		} else {
			b.keys = slices.DeleteFunc(b.keys, func(k string) bool { return order.FirstKey(k) == order.FirstKey(key) })
		}
		reply.Results = append(reply.Results, wire.Result{Status: status, Order: b.order(key)})
	}
	for _, key := range b.keys {
		if list := request.List; list != nil && order.ShardOf(key, b.shards) == shard && strings.HasPrefix(key, list.Prefix) && key > list.After {
			// Shards cut their pages at different lengths, as they do when orders are large.
			if reply.More = len(reply.Orders) == min(list.Limit, 2+5*shard); reply.More {
				break
			}
			reply.Orders = append(reply.Orders, b.order(key))
		}
	}
	return reply
}

func numbered(prefix string, n int) (keys []string) {
	for i := range n {
		keys = append(keys, fmt.Sprintf("%s%03d", prefix, i))
	}
	return keys
}

func TestListingMergesShardsWithoutGaps(t *testing.T) {
	r := newRig(t, 3)
	want := numbered("twap +&", 150)
	newBook(r, append(numbered("other", 20), want...))
	var got []string
	for o, err := range r.client().Orders(t.Context(), "twap +&") {
		got = append(got, must.Get(o, err).Key)
	}
	if !slices.Equal(got, want) {
		t.Errorf("got %q", got)
	}
	if page := as[client.OrderPage](t, r.expect("GET /v1/orders?limit=1", "", 200, "")); len(page.Orders) != 1 || *page.Next != "other000" {
		t.Errorf("got %+v", page)
	}
	if page := as[client.OrderPage](t, r.expect("GET /v1/orders?prefix=none", "", 200, "")); len(page.Orders) != 0 || page.Next != nil {
		t.Errorf("got %+v", page)
	}
}

func TestCancelByPrefix(t *testing.T) {
	r := newRig(t, 3)
	b := newBook(r, slices.Concat(numbered("twap", 100), numbered("{a}", 5), []string{"other"}))
	r.expect("POST /v1/orders/cancel", `{"prefix":""}`, 400, client.CodeInvalidField)
	r.expect("POST /v1/orders/cancel", `{}`, 400, client.CodeMissingField)
	r.expect("POST /v1/orders/cancel", ``, 400, client.CodeInvalidJSON)
	if got := must.Get(r.client().CancelPrefix(t.Context(), "{a}")); got.Cancelled != 5 || len(b.asked) != 1 {
		t.Errorf("got %+v from the shards %v", got, b.asked)
	}
	got := as[client.CancelSummary](t, r.expect("POST /v1/orders/cancel", r.positioned("twap"), 200, ""))
	if got != (client.CancelSummary{Cancelled: 90, MayExecute: 10}) || len(b.keys) != 11 {
		t.Errorf("got %+v, leaving %q", got, b.keys)
	}

	other := r.positioned("other")
	r.play(func(shard int, request *wire.Request) *wire.Reply {
		if shard == order.ShardOf("other", 3) {
			return b.answer(shard, request)
		}
		return &wire.Reply{Problem: wire.Busy}
	})
	r.expect("POST /v1/orders/cancel", other, 504, client.CodeOutcomeUnknown)
	r.expect("POST /v1/orders/cancel", other, 503, client.CodeUnavailable)
}
