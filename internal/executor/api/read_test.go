package api

import (
	"bytes"
	"context"
	"fmt"
	"net/url"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/holiman/uint256"

	"github.com/kestrel-perps/kestrel/client"
	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

func signedOrder(nonce order.Nonce) *order.Order {
	o := &order.Order{Spec: parsed(parseOrder([]byte(fullOrder))), State: order.Sent, Signer: signerAddress, Nonce: nonce, AcceptedAt: 1, Deadline: 2}
	for _, kind := range []order.Kind{order.Original, order.Noop} {
		o.Attempts = append(o.Attempts, order.Attempt{
			Kind: kind, Hash: common.Hash{byte(kind)}, Fees: order.Fees{Gas: 50_000, Tip: 2, Cap: 30}, Epoch: 4, At: 5,
			Checked: order.BlockRef{Number: 6}, Signature: [65]byte(bytes.Repeat([]byte{0xee}, 65)),
		})
	}
	return o
}

func TestOrderShowsOnlyWhatIsTrue(t *testing.T) {
	r := newRig(t, 1)
	o := signedOrder(0)
	show := func() client.Order {
		var leaked order.Redacted // Only a store's bytes could put a signature there.
		must.Get(leaked.UnmarshalMsg(must.Get(o.MarshalMsg(nil))))
		r.always(wire.Reply{Orders: []order.Redacted{leaked}})
		got := r.expect("GET /v1/orders/k", "", 200, "")
		if bytes.Contains(got.body, []byte("eeee")) {
			t.Errorf("a signature shows in %s", got.body)
		}
		return as[client.Order](t, got)
	}
	original, noop := o.Attempts[0].Hash, o.Attempts[1].Hash

	o.Failure = &order.Failure{Reason: order.Cancelled}
	o.LastCheck = &order.LastCheck{Block: 3, At: 1, Failure: order.Failure{Reason: order.PreconditionFailed}}
	o.Inclusion = &order.Inclusion{Outcome: order.TakenByOutsideTx, Hash: common.Hash{9}, Block: order.BlockRef{Number: 8}}
	got := show()
	if got.Failure != nil || got.Stopping.Reason != "cancelled" || got.Outcome != "" || got.BlockNumber != 0 || got.TxHash != noop ||
		*got.Nonce != 0 || got.LastCheck.BlockNumber != 3 || got.Trigger.Value != "-5" {
		t.Errorf("sent: %+v", got)
	}
	want := client.Attempt{Kind: "original", TxHash: original, Epoch: 4, GasLimit: 50_000, MaxFeePerGas: "30", MaxPriorityFeePerGas: "2", CheckedBlock: 6, At: order.Time(5).Std()}
	if got.Attempts[0] != want {
		t.Errorf("attempt: %+v", got.Attempts[0])
	}

	o.State, o.EndedAt, o.Failure = order.Failed, 9, &order.Failure{Reason: order.Reverted}
	o.Inclusion = &order.Inclusion{Outcome: order.CallReverted, Hash: original, Block: order.BlockRef{Number: 8}, GasUsed: 7, Fee: uint256.Int{0, 1}, Revert: "\"\n\xff"}
	if got := show(); got.Stopping != nil || got.Failure.Reason != "reverted" || got.Outcome != "reverted" || got.TxHash != original ||
		got.BlockNumber != 8 || got.GasUsed != 7 || got.FeePaid != "18446744073709551616" || got.RevertReason != "\"\n\ufffd" {
		t.Errorf("failed: %+v", got)
	}
}

func TestAnyKeyTravelsInAPath(t *testing.T) {
	r := newRig(t, 2)
	r.play(func(_ int, request *wire.Request) *wire.Reply {
		if request.Get != nil {
			return &wire.Reply{Orders: []order.Redacted{order.Redact(openOrder(request.Get.Key))}}
		}
		return new(verdict(wire.NeverExecutes, openOrder(request.Cancel[0])))
	})
	c := r.client()
	for _, key := range []string{"batch", "cancel", "{acct-17:ETH}stop-42", `a b+c%2F?#&;"\`, "...", " ", strings.Repeat("%", maxKey)} {
		if got := must.Get(c.Order(t.Context(), key)); got.Key != key {
			t.Errorf("read %q for %q", got.Key, key)
		}
		must.Get(c.Cancel(t.Context(), key))
	}
	raw := r.request("GET /v1/orders/x", "")
	raw.URL = &url.URL{Scheme: "http", Host: raw.Host, Path: "/v1/orders/x", Opaque: "/v1/orders/{a:b}c"}
	if got := as[client.Order](t, r.send(raw)); got.Key != "{a:b}c" {
		t.Errorf("read %q for raw braces", got.Key)
	}
	r.expect("POST /v1/orders/a%2Fb/cancel", "", 400, client.CodeInvalidField)
	r.always(wire.Reply{})
	r.expect("GET /v1/orders/k?wait=sent", "", 404, client.CodeNotFound)

	barred := verdict(wire.NeverExecutes, &order.Order{Spec: &order.Spec{Key: "a:bc"}, State: order.Failed, Failure: &order.Failure{Reason: order.Cancelled}})
	barred.Cursor = 1 // It answers the search too.
	r.always(barred)
	globbed := r.request("POST /v1/orders/a:bc/cancel", "")
	globbed.Header.Set("User-Agent", "curl/8.5.0")
	if got := as[client.Order](t, r.send(globbed)); !strings.Contains(got.Failure.Detail, "curl -g") {
		t.Errorf("curl is not warned: %+v", got.Failure)
	}
}

func TestLongWaitIsHeldInParts(t *testing.T) {
	r := newRig(t, 1)
	var asked atomic.Int32
	r.play(func(_ int, request *wire.Request) *wire.Reply {
		if *request.Get != (wire.Get{Key: "k", Wait: order.Sent, Timeout: maxHold}) {
			t.Errorf("asked %+v", request.Get)
		}
		o := openOrder("k")
		if asked.Add(1) == 3 {
			o.State = order.Included
		}
		return &wire.Reply{Orders: []order.Redacted{order.Redact(o)}}
	})
	if got := as[client.Order](t, r.expect("GET /v1/orders/k?wait=sent&timeout=1h", "", 200, "")); got.State != client.Included {
		t.Errorf("the wait ended at %s", got.State)
	}
	if got := as[client.Order](t, r.expect("GET /v1/orders/k?wait=sent&timeout=5", "", 200, "")); got.State != client.Queued {
		t.Errorf("a timeout gave %s", got.State)
	}
	r.expect("GET /v1/orders/k?wait=done", "", 400, client.CodeInvalidField)
	r.expect("GET /v1/orders/k?wait=sent&timeout=-1s", "", 400, client.CodeInvalidField)
	r.expect("GET /v1/orders/k?wiat=sent", "", 400, client.CodeUnknownField)
	r.expect("GET /v1/orders/k?wait=sent&wait=failed", "", 400, client.CodeRepeatedField)
}

func TestAWaitOutlastsAHoldThatFails(t *testing.T) {
	r := newRig(t, 1)
	var holds atomic.Int32
	r.play(func(_ int, request *wire.Request) *wire.Reply {
		o := openOrder("k")
		if request.Get.Wait != 0 {
			if holds.Add(1) == 1 {
				return &wire.Reply{Problem: wire.Busy}
			}
			o.State = order.Included
		}
		return &wire.Reply{Orders: []order.Redacted{order.Redact(o)}}
	})
	if got := as[client.Order](t, r.expect("GET /v1/orders/k?wait=sent&timeout=1h", "", 200, "")); got.State != client.Included {
		t.Errorf("the wait ended at %s", got.State)
	}
	r.always(wire.Reply{Problem: wire.Busy})
	r.expect("GET /v1/orders/k?wait=sent&timeout=1h", "", 503, client.CodeUnavailable)
}

func TestLogsAreShownOnlyIfTheChainGivesThem(t *testing.T) {
	r := newRig(t, 1, func(r *rig) {
		r.deps.Logs = func(_ context.Context, _ uint64, mined *order.Inclusion) ([]chain.Log, error) {
			if mined.Block.Number == 2 {
				return nil, context.DeadlineExceeded
			}
			return []chain.Log{{Topics: []common.Hash{{1}}, Data: []byte{2}, Index: 3}, {}}, nil
		}
	})
	mined := func(block uint64, outcome order.Outcome) {
		o := signedOrder(1)
		o.Inclusion = &order.Inclusion{Block: order.BlockRef{Number: block}, Outcome: outcome, Hash: o.Newest().Hash}
		r.always(wire.Reply{Orders: []order.Redacted{order.Redact(o)}})
	}
	mined(1, order.CallSucceeded)
	if logs := as[client.Order](t, r.expect("GET /v1/orders/k?include=logs", "", 200, "")).Logs; len(logs) != 2 || logs[0].LogIndex != 3 {
		t.Errorf("got %+v", logs)
	}
	r.expect("GET /v1/orders/k?include=log", "", 400, client.CodeInvalidField)
	mined(2, order.CallSucceeded)
	r.expect("GET /v1/orders/k?include=logs", "", 503, client.CodeUnavailable)
	r.expect("GET /v1/orders/k", "", 200, "")
	mined(2, order.CallReverted)
	if got := r.expect("GET /v1/orders/k?include=logs", "", 200, ""); !bytes.Contains(got.body, []byte(`"logs":[]`)) {
		t.Errorf("got %s", got.body)
	}
}

func TestJournalAndTransactions(t *testing.T) {
	lane, retired := order.LaneID{ChainID: 9001, Signer: signerAddress}, order.LaneID{ChainID: 9001, Signer: common.Address{0xde}}
	r := newRig(t, 2, func(r *rig) {
		r.deps.FindTx = func(_ context.Context, hash common.Hash) (order.Slot, error) {
			return order.Slot{Lane: lane, Nonce: 6}, map[common.Hash]error{{}: chain.ErrNotFound, {8}: context.DeadlineExceeded}[hash]
		}
	})
	r.play(func(shard int, request *wire.Request) *wire.Reply {
		if request.Overview {
			return &wire.Reply{Overview: &wire.Overview{Lanes: []wire.LaneView{{Lane: order.Lane{ID: retired}}}[:shard]}}
		}
		if request.Find != nil {
			return &wire.Reply{}
		}
		if shard != 1 || request.Slots.From.Lane != lane && request.Slots.From.Lane != retired {
			t.Errorf("asked shard %d for %+v", shard, request.Slots)
		}
		nonce := max(request.Slots.From.Nonce, 5)
		return &wire.Reply{Orders: []order.Redacted{order.Redact(signedOrder(nonce))}, More: nonce < 7}
	})
	var nonces []uint64
	for slot, err := range r.client().Journal(t.Context(), 9001, signerAddress, 0) {
		nonces = append(nonces, *must.Get(slot, err).Nonce)
	}
	if !slices.Equal(nonces, []uint64{5, 6, 7}) {
		t.Errorf("got %v", nonces)
	}
	if got := r.expect("GET /v1/lanes/9001/"+signerAddress.Hex()+"/journal?from=7", "", 200, ""); !bytes.Contains(got.body, []byte(`"next":null`)) {
		t.Errorf("got %s", got.body)
	}
	r.expect("GET /v1/lanes/9001/"+retired.Signer.Hex()+"/journal", "", 200, "")
	r.expect("GET /v1/lanes/9001/"+contract+"/journal", "", 404, client.CodeNotFound)
	r.expect("GET /v1/lanes/1/"+signerAddress.Hex()+"/journal", "", 404, client.CodeNotFound)

	if got := must.Get(r.client().Transaction(t.Context(), common.Hash{byte(order.Noop)})); *got.Nonce != 6 {
		t.Errorf("got %+v", got)
	}
	r.expect("GET /v1/transactions/"+common.Hash{9}.Hex(), "", 404, client.CodeNotFound)
	r.expect("GET /v1/transactions/"+common.Hash{}.Hex(), "", 404, client.CodeNotFound)
	r.expect("GET /v1/transactions/"+common.Hash{8}.Hex(), "", 503, client.CodeUnavailable)
	r.expect("GET /v1/transactions/0x12", "", 400, client.CodeInvalidField)
}

func overviewOf(shard int) *wire.Overview {
	name := fmt.Sprint("store-", shard+1)
	chain := order.Chain{ID: 9001, Mode: order.Active, Follower: "executor-1", Cursor: order.BlockRef{Number: uint64(20 - shard)}}
	lane := order.Lane{ID: order.LaneID{ChainID: 9001}, Mode: order.Active, Holder: "executor-1", Mined: 3, Next: 5, Balance: *uint256.NewInt(7)}
	o := &wire.Overview{
		Shard: shard, Leader: name, Term: 1, Stores: []wire.StoreView{{Member: wire.Member{Name: name}, Healthy: true}},
		Executors: []string{"executor-1"}, Signers: []string{"signer-1"}, Counts: []uint64{0, 1, 2, 3, 4, 5, 6},
		Chains:  []wire.ChainView{{Chain: chain, Health: wire.Healthy, Queued: 2}},
		Lanes:   []wire.LaneView{{Lane: lane, Health: wire.Healthy}},
		History: []wire.Second{{At: order.Time(5e6 + shard), Accepted: 10, WaitP99: time.Duration(shard+1) * time.Millisecond}},
	}
	o.Chains[0].Chain.Spent.SetUint64(100)
	o.Chains[0].Queue = wire.QueueView{PricedOut: 1, Drain: time.Duration(shard+1) * time.Second, BaseFee: uint64(8 + shard), OwnFee: 6, Tip: 1}
	o.Chains[0].Queue.Orders[order.Urgent], o.Chains[0].Queue.Orders[order.Low] = 1, 1
	if shard == 1 {
		lane.ID.Signer = signerAddress
		o.Chains[0].Health = wire.ChainUnreachable
		o.Lanes[0] = wire.LaneView{Lane: lane, Health: wire.Stuck, Blocking: "k", BlockedFor: 1500 * time.Millisecond}
	}
	return o
}

func TestStatusAndLanesMergeShards(t *testing.T) {
	r := newRig(t, 2)
	r.play(func(shard int, _ *wire.Request) *wire.Reply { return &wire.Reply{Overview: overviewOf(shard)} })
	lanes := as[client.LaneList](t, r.expect("GET /v1/lanes", "", 200, "")).Lanes
	if len(lanes) != 2 || lanes[0].Why != "" || lanes[1].Health != "stuck" || lanes[1].Advice == "" || lanes[1].Balance != "7" ||
		*lanes[1].Blocking != (client.Blocking{Nonce: 3, Key: "k", ForMS: 1500}) {
		t.Errorf("got %+v", lanes)
	}
	status := as[client.Status](t, r.expect("GET /v1/status", "", 200, ""))
	chain := status.Chains[0]
	if status.Shards[1].Leader != "store-2" || status.Counts != (client.Counts{Waiting: 2, Queued: 4, Sent: 6, Included: 8, Confirmed: 10, Failed: 12}) ||
		!slices.Equal(status.Executors, []client.Node{{Name: "executor-1", Healthy: true}, {Name: "executor-2"}}) ||
		chain.Health != "chain_unreachable" || chain.HeadBlock != 19 || chain.Queued != 4 ||
		!slices.Equal(status.History, []client.Second{{At: time.Unix(5, 0).UTC(), Accepted: 20, WaitP99MS: 2}}) {
		t.Errorf("got %+v", status)
	}
	if fees := chain.Fees; chain.Queue != (client.Queue{Urgent: 2, Low: 2, PricedOut: 2, DrainMS: 2000}) ||
		fees.BaseFee != "8" || fees.OwnFee != "6" || fees.Tip != "1" || fees.Spent != "200" || fees.Ceiling == "0" || status.Health != client.Degraded {
		t.Errorf("got %+v", chain)
	}

	r.stopShard[1]()
	if lanes := as[client.LaneList](t, r.expect("GET /v1/lanes?partial=true", "", 200, "")).Lanes; len(lanes) != 1 {
		t.Errorf("got %+v", lanes)
	}
	status = as[client.Status](t, r.expect("GET /v1/status", "", 200, ""))
	if silent := status.Shards[1]; status.Shards[0].Leader != "store-1" || silent.Leader != "" || silent.Problem == "" || len(silent.Stores) != 1 {
		t.Errorf("got %+v", status.Shards)
	}
	r.expect("GET /v1/lanes", "", 503, client.CodeUnavailable)
}
