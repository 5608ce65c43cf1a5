package api

import (
	"strings"
	"sync/atomic"
	"testing"

	"github.com/kestrel-perps/kestrel/client"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

func TestCancellingAKeyThatNamesNoOrderSaysSo(t *testing.T) {
	r := newRig(t, 2)
	live := []string{"{acct-17}stop", "stop-{acct-17}"}
	var version4 atomic.Bool
	var bars atomic.Int32
	r.play(func(shard int, request *wire.Request) *wire.Reply {
		switch {
		case request.Cancel != nil:
			bars.Add(1)
			barred := &order.Order{Spec: order.Tombstone(request.Cancel[0]), State: order.Failed, Failure: &order.Failure{Reason: order.Cancelled}}
			return &wire.Reply{Results: []wire.Result{{Status: wire.NeverExecutes, Order: order.Redact(barred)}}}
		case request.List != nil && request.List.Unbraced && (shard == 0 || !version4.Load()):
			return &wire.Reply{Cursor: 3, Orders: []order.Redacted{order.Redact(openOrder(live[0])), order.Redact(openOrder(live[1]))}}
		}
		return &wire.Reply{}
	})
	curl := func(key string) reply {
		request := r.request("POST /v1/orders/"+key+"/cancel", "")
		request.Header.Set("User-Agent", "curl/8.5.0")
		return r.send(request)
	}
	for i, typed := range []string{"acct-17stop", "stop-acct-17"} {
		if got := curl(typed); got.status != 404 || !strings.Contains(got.problem.Detail, live[i]) {
			t.Errorf("a key without its braces got %d %s", got.status, got.body)
		}
	}
	if got := curl("other"); got.status != 200 || !strings.Contains(string(got.body), `"unknown_key":true`) {
		t.Errorf("an unknown key got %d %s", got.status, got.body)
	}
	expectDoubt := func(why string) {
		before := bars.Load()
		if got := curl("other"); got.problem.Code != client.CodeOutcomeUnknown || bars.Load() == before {
			t.Errorf("beside a shard that is %s, it got %d %s", why, got.status, got.body)
		}
	}
	version4.Store(true)
	expectDoubt("of version 4")
	version4.Store(false)
	r.stopShard[1-order.ShardOf("other", 2)]()
	expectDoubt("down")
}

func TestARevertAlwaysHasADetail(t *testing.T) {
	r := newRig(t, 1)
	o := openOrder("k")
	o.State, o.Failure = order.Failed, (&order.Inclusion{}).Failure()
	r.always(wire.Reply{Orders: []order.Redacted{order.Redact(o)}})
	if got := as[client.Order](t, r.expect("GET /v1/orders/k", "", 200, "")); got.Failure.Detail == "" {
		t.Errorf("got %+v", got.Failure)
	}
}

func TestAnExecutorIsOfUseWhileItReachesAnyShard(t *testing.T) {
	r := newRig(t, 2)
	for shard, useful := range []bool{true, false} {
		r.stopShard[shard]()
		eventually(t, "the leader to be gone", func() bool { return !r.deps.Store.Shards[shard].HasLeader() })
		if err := r.deps.Store.Useful(); (err == nil) != useful {
			t.Errorf("without shard %d: %v", shard, err)
		}
	}
}
