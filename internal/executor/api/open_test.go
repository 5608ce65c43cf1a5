package api

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"github.com/kestrel-perps/kestrel/client"
	"github.com/kestrel-perps/kestrel/internal/executor/tokens"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/knownbug"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

func TestOpenBug12ALateCancellationWithoutAPositionSparesLaterOrders(t *testing.T) {
	knownbug.Expect(t, 12)
	r := newRig(t, 1)
	b := newBook(r, []string{"a-old"})
	r.expect("POST /v1/orders/cancel", `{"prefix":"a-"}`, 200, "")
	b.add("a-new")
	if r.send(r.request("POST /v1/orders/cancel", `{"prefix":"a-"}`)); len(b.keys) == 0 {
		t.Error("the first try, arriving late, cancelled a later order")
	}
}

func TestOpenBug12ALateTryBeginsNoSecondRecovery(t *testing.T) {
	knownbug.Expect(t, 12)
	r := newRig(t, 1)
	var active atomic.Bool
	r.play(func(_ int, request *wire.Request) *wire.Reply {
		if step := request.Recover; step.Begin != nil || step.Resume {
			active.Store(!step.Resume)
		}
		return &wire.Reply{Recovery: &wire.Recovery{Active: active.Load(), Next: wire.StepNone}}
	})
	var last *client.Try
	must.Get(r.watchedClient(func(try *client.Try) { last = try }).BeginRecovery(t.Context()))
	must.Get(r.client().Resume(t.Context(), false))
	if r.send(r.request(last.Method+" "+last.Path, string(last.Body))); active.Load() {
		t.Error("a try that arrived after the resume began a recovery")
	}
}

func TestOpenBug16AnOrderOutsideAPrefixIsInNoSetWithThoseInIt(t *testing.T) {
	knownbug.Expect(t, 16)
	r := confinedRig(t, "{a}")
	outside := r.request("POST /v1/orders", orderJSON("risk{a}stop", `"oco":"exit"`))
	outside.Header.Set("Authorization", "Bearer "+r.secrets[tokens.Submit])
	if r.send(outside).status == http.StatusAccepted && r.send(r.request("POST /v1/orders", orderJSON("{a}1", `"oco":"exit"`))).status == http.StatusAccepted {
		t.Error("both are in one oco set, so the confined token's order can supersede the other")
	}
}

func TestOpenBug91ARestoreDuringAReplaysLastSubmissionGetsNoOldHistory(t *testing.T) {
	knownbug.Expect(t, 91)
	var reads, batches atomic.Int32
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		switch {
		case request.URL.Path != "/v1/orders/batch":
			shards := map[bool]string{true: fmt.Sprintf(`{"generation":%d}`, batches.Load()/2)}[reads.Add(1) == 1 || batches.Load() > 1]
			_, _ = fmt.Fprintf(w, `{"shards":[%s]}`, shards)
		case batches.Add(1) == 2: // The stores are lost, and are restored before the next try.
			w.WriteHeader(http.StatusBadGateway)
		default:
			_, _ = fmt.Fprint(w, `{"results":[{"key":"k","status":200,"order":{"key":"k"}}]}`)
		}
	}))
	defer server.Close()
	c := must.Get(client.New(client.Config{URLs: []string{server.URL}, HedgeAfter: patience}))
	if _, _ = c.Replay(t.Context(), client.History{Orders: []client.Request{{Key: "k"}}}); batches.Load() > 2 {
		t.Error("the retry vouched for an order of the old history in the new recovery")
	}
}

func TestOpenBug45CurlsCancellationOfAKeyWithALaterTagIsNoSuccess(t *testing.T) {
	knownbug.Expect(t, 45)
	r := newRig(t, 1)
	r.play(func(_ int, request *wire.Request) *wire.Reply {
		switch {
		case request.Cancel != nil:
			barred := &order.Order{Spec: order.Tombstone(request.Cancel[0]), State: order.Failed, Failure: &order.Failure{Reason: order.Cancelled}}
			return &wire.Reply{Results: []wire.Result{{Status: wire.NeverExecutes, Order: order.Redact(barred)}}}
		case request.Get.Key == "stop-{acct-17}":
			return &wire.Reply{Orders: []order.Redacted{order.Redact(openOrder(request.Get.Key))}}
		}
		return &wire.Reply{}
	})
	request := r.request("POST /v1/orders/stop-acct-17/cancel", "")
	if request.Header.Set("User-Agent", "curl/8.5.0"); r.send(request).status == http.StatusOK {
		t.Error("it got 200, and the order that was meant is still live")
	}
}
