package api

import (
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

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
		return &wire.Reply{Recovery: view}
	})
	got := as[client.Recovery](t, r.expect("GET /v1/recovery", "", http.StatusOK, ""))
	if got.Next != client.StepAdopt || got.Held != 3 || len(got.Shards) != 1 || got.Shards[0].Shard != 1 {
		t.Errorf("got %+v", got)
	}
	if refusal := r.expect("POST /v1/recovery/resume", "{}", http.StatusConflict, client.CodeConflict).problem; !strings.Contains(refusal.Detail, "too early") {
		t.Errorf("got %+v", refusal)
	}
	r.expect("POST /v1/recovery/release", "{}", http.StatusBadRequest, client.CodeMissingField)
	r.expect("POST /v1/recovery/release", `{"prefix":""}`, http.StatusBadRequest, client.CodeInvalidField)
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
			if view.More = len(view.Suggestions) == list.Limit; view.More {
				break
			}
			view.Suggestions = append(view.Suggestions, wire.Suggestion{Slot: order.Slot{Lane: lane, Nonce: nonce}})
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
