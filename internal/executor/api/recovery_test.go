package api

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/client"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

func TestARecoveryStandsWhereItsSlowestShardDoes(t *testing.T) {
	r := newRig(t, 2)
	r.play(func(shard int, request *wire.Request) *wire.Reply {
		view := &wire.Recovery{Next: wire.StepRelease, Held: 2}
		if shard == 1 {
			view = &wire.Recovery{Active: true, Next: wire.StepAdopt, Held: 1, Outside: 3, KnownUntil: 1, Lanes: []wire.LaneRecovery{{Unwatched: "why"}}}
			if request.Recover.Resume {
				view.Refused = "too early"
			}
		}
		view.At = new(wire.RecoveryPosition)
		return &wire.Reply{Recovery: view}
	})
	got := as[client.Recovery](t, r.expect("GET /v1/recovery", "", http.StatusOK, ""))
	if got.Next != client.StepAdopt || got.Held != 3 || len(got.Shards) != 1 || got.Shards[0].Shard != 1 {
		t.Errorf("got %+v", got)
	}
	if refusal := r.expect("POST /v1/recovery/resume?position="+got.Position, "{}", http.StatusConflict, client.CodeConflict).problem; !strings.Contains(refusal.Detail, "too early") {
		t.Errorf("got %+v", refusal)
	}
	r.expect("POST /v1/recovery/release?position="+got.Position, "{}", http.StatusBadRequest, client.CodeMissingField)
	r.expect("POST /v1/recovery/release?position="+got.Position, `{"prefix":""}`, http.StatusBadRequest, client.CodeInvalidField)
	r.expect("POST /v1/recovery/fence", `{"window":1000000}`, http.StatusBadRequest, client.CodeInvalidField)
	r.expect("POST /v1/recovery/adopt", `{"adoptions":[{"key":"k","tx_hash":"0x12"}]}`, http.StatusBadRequest, client.CodeInvalidField)
	r.expect("GET /v1/recovery/transactions?from=x", "", http.StatusBadRequest, client.CodeInvalidField)
}

func TestPagesOfOutsideTransactionsMissNoneOfAnyShard(t *testing.T) {
	const each = outsidePage + 7
	r := newRig(t, 2)
	r.play(func(shard int, request *wire.Request) *wire.Reply {
		list, view := request.Recover.List, new(wire.Recovery)
		lane := order.LaneID{ChainID: 9001, Signer: common.Address{0, byte(2 - shard)}}
		for nonce := range order.Nonce(each) {
			if past := lane.Compare(list.From.Lane); past < 0 || past == 0 && nonce < list.From.Nonce {
				continue
			}
			if view.More = len(view.Listed) == list.Limit; view.More {
				break
			}
			view.Listed = append(view.Listed, wire.Listed{Slot: order.Slot{Lane: lane, Nonce: nonce}})
		}
		return &wire.Reply{Recovery: view}
	})
	var all []client.Outside
	for from := new(""); from != nil; {
		page := as[client.OutsidePage](t, r.expect("GET /v1/recovery/transactions?from="+*from, "", http.StatusOK, ""))
		all, from = append(all, page.Transactions...), page.Next
	}
	for i, tx := range all {
		if len(all) != 2*each || tx.Nonce != uint64(i%each) || tx.Signer[1] != byte(1+i/each) {
			t.Fatalf("number %d of %d is %+v", i, len(all), tx)
		}
	}
}

func TestAReplayOfManyBatchesIsHeardWhole(t *testing.T) {
	r := newRig(t, 1)
	var heard atomic.Int64
	r.play(func(_ int, request *wire.Request) *wire.Reply {
		heard.Add(int64(len(request.Submit)))
		return &wire.Reply{Results: slices.Repeat([]wire.Result{{Status: wire.Recovering}}, len(request.Submit))}
	})
	orders := make([]client.Encoded, client.MaxBatch+1)
	for i := range orders {
		key := fmt.Sprint("k", i)
		orders[i] = client.Encoded{Key: key, JSON: []byte(orderJSON(key))}
	}
	api := r.client()
	results, _ := api.SubmitEncodedBatch(t.Context(), orders)
	single, _ := api.SubmitEncoded(t.Context(), orders[0])
	for _, result := range append(results, single) {
		if !errors.Is(result.Err, client.ErrUnknown) || result.Problem.Code != client.CodeRecovering {
			t.Fatalf("got %+v", result)
		}
	}
	if heard.Load() <= int64(len(orders)) {
		t.Errorf("the store heard %d submissions", heard.Load())
	}
}

func TestARiskyStepMustNameHowManyItConcerns(t *testing.T) {
	r := newRig(t, 2)
	var taken atomic.Int64
	allowed := common.HexToAddress(contract)
	slot := order.Slot{Lane: order.LaneID{ChainID: 9001}}
	trade, reverted, foreign, matched := common.Hash{1}, common.Hash{2}, common.Hash{3}, common.Hash{4}
	r.play(func(shard int, request *wire.Request) *wire.Reply {
		step := request.Recover
		view := &wire.Recovery{Next: wire.StepRelease, Held: 2 - len(step.HeldPrefix), Resolutions: make([]wire.Resolution, len(step.Dismiss)), At: new(wire.RecoveryPosition)}
		if step.Release != nil || step.Dismiss != nil {
			taken.Add(1)
		}
		if step.List != nil && shard == 1 {
			view.Listed = []wire.Listed{
				{Slot: slot, Hash: trade, To: allowed}, {Slot: slot, Hash: reverted, To: allowed, Reverted: true},
				{Slot: slot, Hash: foreign}, {Slot: slot, Hash: matched, Keys: []string{"k"}},
			}
		}
		return &wire.Reply{Recovery: view}
	})
	dismiss := func(a, b common.Hash, risk int) string {
		return fmt.Sprintf(`{"tx_hashes":["%s","%s"],"accept_risk":%d}`, a, b, risk)
	}
	release := "release?position=" + as[client.Recovery](t, r.expect("GET /v1/recovery", "", http.StatusOK, "")).Position
	for _, c := range []struct{ step, body, refusal string }{
		{release, `{"all":true}`, "--accept-risk 4"},
		{release, `{"all":true,"accept_risk":5}`, "would run"},
		{release, `{"all":true,"accept_risk":4}`, ""},
		{release, `{"prefix":"a","accept_risk":2}`, ""},
		{release, `{"prefix":"ab"}`, ""},
		{"dismiss", dismiss(trade, matched, 0), "accept_risk = 2"},
		{"dismiss", dismiss(trade, foreign, 2), "trade twice"},
		{"dismiss", dismiss(trade, foreign, 1), ""},
		{"dismiss", dismiss(reverted, foreign, 0), ""},
	} {
		if taken.Store(0); c.refusal == "" {
			r.expect("POST /v1/recovery/"+c.step, c.body, http.StatusOK, "")
		} else if got := r.expect("POST /v1/recovery/"+c.step, c.body, http.StatusConflict, client.CodeConflict).problem; !strings.Contains(got.Detail, c.refusal) {
			t.Errorf("%s: got %+v", c.body, got)
		}
		if (taken.Load() > 0) != (c.refusal == "") {
			t.Errorf("%s was taken on %d shards", c.body, taken.Load())
		}
	}
}

func TestARefusedOrderHoldsUpNoLaterPartOfItsBatch(t *testing.T) {
	r := newRig(t, 1)
	var lastHeard atomic.Bool
	orders := make([]client.Encoded, client.MaxBatch+1)
	for i := range orders {
		key := fmt.Sprint("k", i)
		orders[i] = client.Encoded{Key: key, JSON: []byte(orderJSON(key))}
	}
	r.play(func(_ int, request *wire.Request) *wire.Reply {
		results := slices.Repeat([]wire.Result{{Status: wire.Recovering}}, len(request.Submit))
		for i, s := range request.Submit {
			if s.Spec.Key == orders[client.MaxBatch].Key {
				lastHeard.Store(true)
			} else if s.Spec.Key == "k0" && !lastHeard.Load() {
				results[i].Status = wire.Overloaded
			}
		}
		return &wire.Reply{Results: results}
	})
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	if results, _ := r.client().SubmitEncodedBatch(ctx, orders); results[0].Problem.Code != client.CodeRecovering {
		t.Errorf("got %+v", results[0])
	}
}

func TestAPlainResumeIsNotAdvisedBesideAnUnwatchedLane(t *testing.T) {
	for _, why := range []string{"", "its key is not in the configuration"} {
		r := newRig(t, 2)
		r.play(func(shard int, _ *wire.Request) *wire.Reply {
			view := &wire.Recovery{Active: true, Next: wire.StepResume, Lanes: make([]wire.LaneRecovery, 2)}
			if shard == 1 {
				view.Lanes[1].Unwatched = why
			}
			return &wire.Reply{Recovery: view}
		})
		got := as[client.Recovery](t, r.expect("GET /v1/recovery", "", http.StatusOK, ""))
		safe, warned := strings.Contains(got.Advice, "No lost signature can be mined"), strings.Contains(got.Advice, "--accept-unwatched")
		if got.Next != client.StepResume || safe != (why == "") || warned == safe {
			t.Errorf("unwatched %q: the next step is %s: %s", why, got.Next, got.Advice)
		}
	}
}

// Bug 445.
func TestAShardThatMayHaveLostDataIsNotSaidToHaveNothingToRecover(t *testing.T) {
	r := newRig(t, 2)
	r.play(func(shard int, _ *wire.Request) *wire.Reply {
		return &wire.Reply{Recovery: &wire.Recovery{Next: wire.StepNone, Doubt: []string{"", "a nonce is unexplained"}[shard], At: new(wire.RecoveryPosition)}}
	})
	got := as[client.Recovery](t, r.expect("GET /v1/recovery", "", http.StatusOK, ""))
	if got.Next != client.StepSettle || len(got.Shards) > 0 || !strings.Contains(got.Advice, "Shard 1 is halted: a nonce is unexplained") {
		t.Errorf("got %+v", got)
	}
}

func TestAChainThatIsNotComparedIsNotSaidToHaveNothingToRecover(t *testing.T) {
	for _, next := range []wire.RecoveryStep{wire.StepNone, wire.StepRelease} {
		r := newRig(t, 2)
		r.play(func(shard int, _ *wire.Request) *wire.Reply {
			return &wire.Reply{Recovery: &wire.Recovery{Next: next, Uncompared: uint64(shard) * 9001, At: new(wire.RecoveryPosition)}}
		})
		got := as[client.Recovery](t, r.expect("GET /v1/recovery", "", http.StatusOK, ""))
		if got.Next != client.StepSettle || !strings.Contains(got.Advice, "shard 1 has restarted, and chain 9001") {
			t.Errorf("got %+v", got)
		}
	}
}

// Bug 472.
func TestAResumeCallsOnlyPausedChainsPaused(t *testing.T) {
	for want, paused := range map[string][][]uint64{"There is nothing": {nil, nil}, "Chain 1 is paused. Chain 9001 is paused. Set": {{9001}, {1, 9001}}} {
		r := newRig(t, 2)
		r.play(func(shard int, _ *wire.Request) *wire.Reply {
			return &wire.Reply{Recovery: &wire.Recovery{Next: wire.StepNone, Paused: paused[shard], At: new(wire.RecoveryPosition)}}
		})
		position := as[client.Recovery](t, r.expect("GET /v1/recovery", "", http.StatusOK, "")).Position
		if got := as[client.Recovery](t, r.expect("POST /v1/recovery/resume?position="+position, "{}", http.StatusOK, "")); !strings.HasPrefix(got.Advice, want) {
			t.Errorf("with %v paused, the advice is: %s", paused, got.Advice)
		}
	}
}
