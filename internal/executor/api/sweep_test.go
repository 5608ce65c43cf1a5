package api

import (
	"errors"
	"net/http"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/client"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

func pageByPage(r *rig) { r.limits.sweepStep = 0 }

// signed returns keys that a book keeps open when they are cancelled.
func signed(n int) []string {
	return convertEach(numbered("a", n), func(key *string) string { return *key + "7" })
}

func TestEachStepOfACancellationByPrefixGoesOnFromTheLast(t *testing.T) {
	r := newRig(t, 2, pageByPage)
	b := newBook(r, append(signed(30), "az"))
	steps := 0
	c := r.watchedClient(func(try *client.Try) {
		if try.Method == http.MethodPost {
			steps++
			b.add("ay/1")
			b.add("ay/2")
			b.add("ay")
		}
	})
	got := must.Get(c.CancelPrefix(t.Context(), "a"))
	if *got != (client.CancelSummary{Cancelled: 1, MayExecute: 30}) || steps < 4 || slices.Contains(b.keys, "az") || !slices.Contains(b.keys, "ay") {
		t.Errorf("got %+v in %d steps, leaving %q", got, steps, b.keys)
	}
	r.expect("POST /v1/orders/cancel", `{"prefix":"a","stepwise":true}`, 400, client.CodeMissingField)
	r.expect("POST /v1/orders/cancel", `{"prefix":"a","position":"now"}`, 400, client.CodeInvalidField)
}

func TestAShardThatFailsBetweenStepsKeepsNoOtherShardsOrdersLive(t *testing.T) {
	r := newRig(t, 2, pageByPage)
	keys := append(signed(30), numbered("az", 6)...)
	b := newBook(r, keys)
	var back atomic.Bool
	r.play(func(shard int, request *wire.Request) *wire.Reply {
		if shard == 1 && !back.Load() && (request.List == nil || request.List.Limit > 1) {
			return &wire.Reply{Problem: wire.Busy}
		}
		return b.answer(shard, request)
	})
	c := r.watchedClient(func(try *client.Try) {
		if try.Status >= http.StatusInternalServerError && !back.Swap(true) &&
			slices.ContainsFunc(b.keys, func(key string) bool { return key > "az" && order.ShardOf(key, 2) == 0 }) {
			t.Errorf("at the first refusal, %q were left", b.keys)
		}
	})
	if got := must.Get(c.CancelPrefix(t.Context(), "a")); *got != (client.CancelSummary{Cancelled: 6, MayExecute: 30}) {
		t.Errorf("got %+v", got)
	}
}

func TestARecoveryDuringOneStepLeavesTheWholeCancellationUnknown(t *testing.T) {
	r := newRig(t, 1, pageByPage)
	b := newBook(r, numbered("a", 6))
	r.play(func(shard int, request *wire.Request) *wire.Reply {
		reply := b.answer(shard, request)
		if request.List != nil && request.List.After == "" {
			reply.Detail = wire.Incomplete
		}
		return reply
	})
	if _, err := r.client().CancelPrefix(t.Context(), "a"); !errors.Is(err, client.ErrUnknown) || len(b.keys) > 0 {
		t.Errorf("got %v, leaving %q", err, b.keys)
	}
}

func TestAPositionDoesNotWaitForASilentShardOnceAnotherHasAnswered(t *testing.T) {
	r := newRig(t, 2)
	b := newBook(r, nil)
	r.play(func(shard int, request *wire.Request) *wire.Reply {
		if shard == 1 {
			time.Sleep(storeTimeout * 3 / 4)
		}
		return b.answer(shard, request)
	})
	eventually(t, "the slow shard to be left out", func() bool {
		return as[client.Position](t, r.expect("GET /v1/position?prefix=a&partial=true&within=1ms", "", 200, "")).Partial
	})
	r.expect("GET /v1/position?prefix=a&within=soon", "", 400, client.CodeInvalidField)
}

func TestAShardInRecoveryLeavesNoSlowShardsOrdersLive(t *testing.T) {
	r := newRig(t, 2)
	b := newBook(r, numbered("a", 6))
	var back atomic.Bool
	r.play(func(shard int, request *wire.Request) *wire.Reply {
		if shard == 1 && !back.Load() {
			return &wire.Reply{Problem: wire.Busy}
		}
		reply := b.answer(shard, request)
		if shard == 0 && request.List != nil {
			reply.Detail = wire.Incomplete
		}
		return reply
	})
	c := r.watchedClient(func(try *client.Try) {
		if try.Method == http.MethodPost {
			back.Store(true)
		}
	})
	_, err := c.CancelPrefix(t.Context(), "a")
	if p, _ := errors.AsType[*client.Problem](err); p == nil || p.Code != client.CodeRecovering || len(b.keys) > 0 {
		t.Errorf("got %v, leaving %q", err, b.keys)
	}
}
