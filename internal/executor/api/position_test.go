package api

import (
	"bytes"
	"errors"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/kestrel-perps/kestrel/client"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// add opens an order, and ends any that it is the successor of.
func (b *book) add(key string) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.ids[key] = order.ID(len(b.ids) + 1)
	b.keys = append(slices.DeleteFunc(b.keys, func(k string) bool { return k == order.FirstKey(key) }), key)
	slices.Sort(b.keys)
}

// watchedClient returns a client that shows each of its tries to see.
func (r *rig) watchedClient(see func(*client.Try)) *client.Client {
	c := must.Get(client.New(client.Config{URLs: []string{r.url}, Token: r.request("GET /", "").Header.Get("Authorization")[len("Bearer "):], HedgeAfter: patience, OnTry: see}))
	r.t.Cleanup(c.Close)
	return c
}

func TestALateTryOfACancellationByPrefixSparesLaterOrders(t *testing.T) {
	r := newRig(t, 2)
	b := newBook(r, []string{"a-old", "a-older", "b"})
	var mu sync.Mutex
	var tries []*client.Try
	c := r.watchedClient(func(try *client.Try) { mu.Lock(); tries = append(tries, try); mu.Unlock() })
	if got := must.Get(c.CancelPrefix(t.Context(), "a-")); got.Cancelled != 2 {
		t.Errorf("got %+v", got)
	}
	b.add("a-new")
	b.add("a-rearmed")
	b.add("a-rearmed/1")
	for _, try := range tries {
		r.send(r.request(try.Method+" "+try.Path, string(try.Body)))
	}
	r.expect("POST /v1/orders/cancel", `{"prefix":"a-"}`, 400, client.CodeMissingField)
	r.expect("POST /v1/orders/cancel", `{"prefix":"a-","position":""}`, 400, client.CodeInvalidField)
	if !slices.Equal(b.keys, []string{"a-new", "a-rearmed/1", "b"}) {
		t.Errorf("after each try had come again, the open orders were %q", b.keys)
	}
}

// positioned returns the body of a cancellation of prefix that is made now.
func (r *rig) positioned(prefix string) string {
	at := as[client.Position](r.t, r.expect("GET /v1/position?prefix="+prefix, "", 200, "")).Position
	return `{"prefix":"` + prefix + `","position":"` + at + `"}`
}

func TestAPositionReachesTheSuccessorsOfItsOrders(t *testing.T) {
	r := newRig(t, 1)
	b := newBook(r, []string{"a"})
	at := as[client.Position](t, r.expect("GET /v1/position?prefix=a", "", 200, "")).Position
	b.add("a/1")
	r.expect("POST /v1/orders/cancel", `{"prefix":"ab","position":"`+at+`"}`, 400, client.CodeInvalidField)
	if r.expect("POST /v1/orders/cancel", `{"prefix":"a","position":"`+at+`"}`, 200, ""); len(b.keys) != 0 {
		t.Errorf("%q are left", b.keys)
	}
}

func TestAShardThatIsDownKeepsNoOtherShardsOrdersLive(t *testing.T) {
	r := newRig(t, 2)
	b := newBook(r, numbered("a", 6))
	var back atomic.Bool
	r.play(func(shard int, request *wire.Request) *wire.Reply {
		if shard == 1 && !back.Load() {
			return &wire.Reply{Problem: wire.Busy}
		}
		return b.answer(shard, request)
	})
	r.expect("GET /v1/position?prefix=a", "", 503, client.CodeUnavailable)
	c := r.watchedClient(func(try *client.Try) {
		if try.Method == http.MethodPost && !back.Swap(true) && bytes.Contains(try.Reply, []byte(`"cancelled":0`)) {
			t.Error("the shard that was up kept its orders")
		}
	})
	if got := must.Get(c.CancelPrefix(t.Context(), "a")); got.Cancelled != 6 || len(b.keys) != 0 {
		t.Errorf("got %+v, leaving %q", got, b.keys)
	}
}

func TestACancellationByPrefixDuringARecoveryIsUnknown(t *testing.T) {
	for name, c := range map[string]struct{ atPosition, atSweep bool }{
		"throughout":    {true, true},
		"only at first": {true, false},
		"only later":    {false, true},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, 1)
			b := newBook(r, []string{"a"})
			r.play(func(shard int, request *wire.Request) *wire.Reply {
				reply := b.answer(shard, request)
				if list := request.List; list != nil && (list.Limit == 1 && c.atPosition || list.Limit > 1 && c.atSweep) {
					reply.Detail = wire.Incomplete
				}
				return reply
			})
			if got := as[client.OrderPage](t, r.expect("GET /v1/orders?limit=1", "", 200, "")); got.Recovering != c.atPosition {
				t.Errorf("got %+v", got)
			}
			_, err := r.client().CancelPrefix(t.Context(), "a")
			if p, _ := errors.AsType[*client.Problem](err); !errors.Is(err, client.ErrUnknown) || p.Code != client.CodeRecovering || len(b.keys) > 0 {
				t.Errorf("got %v, leaving %q", err, b.keys)
			}
		})
	}
}

func TestAPositionFromBeforeARestoreCancelsNothing(t *testing.T) {
	r := newRig(t, 1)
	b := newBook(r, []string{"a"})
	r.play(func(shard int, request *wire.Request) *wire.Reply {
		reply := b.answer(shard, request)
		if request.List != nil && request.List.Limit > 1 {
			reply.Generation = 7
		}
		return reply
	})
	if _, err := r.client().CancelPrefix(t.Context(), "a"); !errors.Is(err, client.ErrUnknown) || len(b.keys) != 1 {
		t.Errorf("got %v, leaving %q", err, b.keys)
	}
}
