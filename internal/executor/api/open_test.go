package api

import (
	"net/http"
	"testing"

	"github.com/kestrel-perps/kestrel/internal/executor/tokens"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/knownbug"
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

func TestOpenBug16AnOrderOutsideAPrefixIsInNoSetWithThoseInIt(t *testing.T) {
	knownbug.Expect(t, 16)
	r := confinedRig(t, "{a}")
	outside := r.request("POST /v1/orders", orderJSON("risk{a}stop", `"oco":"exit"`))
	outside.Header.Set("Authorization", "Bearer "+r.secrets[tokens.Submit])
	if r.send(outside).status == http.StatusAccepted && r.send(r.request("POST /v1/orders", orderJSON("{a}1", `"oco":"exit"`))).status == http.StatusAccepted {
		t.Error("both are in one oco set, so the confined token's order can supersede the other")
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
