package api

import (
	"bufio"
	"bytes"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/kestrel-perps/kestrel/client"
	"github.com/kestrel-perps/kestrel/internal/executor/tokens"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// confinedRig makes its requests with a submit token that has a prefix.
func confinedRig(t *testing.T, prefix string) *rig {
	return newRig(t, 1, func(r *rig) {
		r.secrets[tokens.Admin] = must.Get(tokens.Add(r.deps.Node.TokensFile, tokens.Token{Name: "team", Scope: tokens.Submit, Prefix: prefix}))
	})
}

// heedRefusals is a store that has only the key "…saved".
func heedRefusals(shard int, request *wire.Request) *wire.Reply {
	reply := acceptAll(shard, request)
	for i, submission := range request.Submit {
		if strings.HasSuffix(submission.Spec.Key, "saved") {
			reply.Results[i].Status = wire.AlreadySaved
		} else if submission.Refused {
			reply.Results[i] = wire.Result{Status: wire.Forbidden}
		}
	}
	return reply
}

func TestAConfinedTokenStaysOutOfOthersTags(t *testing.T) {
	const oco, exclusive = `"oco":"bracket"`, `"exclusive":true`
	for _, c := range []struct {
		prefix, order string
		want          int
	}{
		{"{a}bot-", orderJSON("{a}bot-1"), 202},
		{"{a}bot-", orderJSON("{a}bot-1", oco), 403},
		{"{a}bot-", orderJSON("{a}bot-1", exclusive), 403},
		{"{a}bot-", orderJSON("{a}bot-saved", exclusive), 200},
		{"{a}", orderJSON("{a}1", oco, exclusive), 202},
		{"{a:", orderJSON("{a:1}1", oco, exclusive), 202},
		{"b-", orderJSON("b-1"), 202},
		{"b-", orderJSON("b-{a:1}1"), 403},
		{"b-", orderJSON("b-{a:1}saved"), 200},
		{"b-{", orderJSON("b-{a:1}1"), 403},
		{"b-{b:", orderJSON("b-{b:1}1"), 202},
		{"b-{b:", orderJSON("b-{b:1}1", oco), 403},
	} {
		r := confinedRig(t, c.prefix)
		r.play(heedRefusals)
		alone := r.send(r.request("POST /v1/orders", c.order)).status
		batch := as[client.BatchReply](t, r.expect("POST /v1/orders/batch", `{"orders":[`+c.order+`]}`, 200, ""))
		if alone != c.want || batch.Results[0].Status != c.want {
			t.Errorf("with the prefix %s, %s got %d, and %d in a batch; want %d", c.prefix, c.order, alone, batch.Results[0].Status, c.want)
		}
	}
}

func TestTheStoreIsToldOfASetThatATokenMayNotUse(t *testing.T) {
	for prefix, confined := range map[string]bool{"{a}bot-": true, "{a}": false} {
		r := confinedRig(t, prefix)
		r.play(func(shard int, request *wire.Request) *wire.Reply {
			for _, submission := range request.Submit {
				if submission.Confined != confined || !submission.ByTeam {
					t.Errorf("with the prefix %s, the store got %+v", prefix, submission)
				}
			}
			return acceptAll(shard, request)
		})
		r.expect("POST /v1/orders", orderJSON("{a}bot-1", `"oco":"bracket"`), 202, "")
	}
}

func TestAConfinedTokenIsNotToldWhoseOrderItWaitsFor(t *testing.T) {
	for _, c := range []struct {
		prefix, other string
		shown         bool
	}{{"{a}bot-", "{a}risk-at-2450", false}, {"{a}", "risk{a}at-2450", false}, {"{a}bot-", "{a}bot-at-2450", true}} {
		r := confinedRig(t, c.prefix)
		o := openOrder("{a}bot-1")
		o.LastCheck = &order.LastCheck{At: 1, Failure: order.Failure{Detail: "it waits for " + c.other + ", of its oco set, to end"}}
		r.always(wire.Reply{Orders: []order.Redacted{order.Redact(o)}})
		if got := r.expect("GET /v1/orders/{a}bot-1", "", 200, ""); bytes.Contains(got.body, []byte("2450")) != c.shown || !bytes.Contains(got.body, []byte("waits")) {
			t.Errorf("with the prefix %s: %s", c.prefix, got.body)
		}
	}
}

// revoke removes the rig's token, and returns once new requests are refused. Any goroutine may call it.
func (r *rig) revoke() {
	must.Get(0, tokens.Remove(r.deps.Node.TokensFile, "admin-token"))
	for r.send(r.request("GET /v1/lanes/none/none", "")).status != http.StatusUnauthorized {
		sleep(r.t.Context(), retryPause)
	}
}

func TestABodyThatArrivesAfterItsTokenIsRemovedSavesNothing(t *testing.T) {
	r := newRig(t, 1)
	body := orderJSON("k")
	conn := r.stall("/v1/orders", len(body), 0)
	r.revoke()
	must.Get(io.WriteString(conn, body))
	response, err := http.ReadResponse(bufio.NewReader(conn), nil)
	must.Do(t, err)
	if _ = response.Body.Close(); response.StatusCode != http.StatusUnauthorized {
		t.Errorf("got %d", response.StatusCode)
	}
}

func TestAWaitEndsWithItsToken(t *testing.T) {
	for _, state := range []order.State{order.Queued, order.Confirmed} {
		r := newRig(t, 1)
		revoke := sync.OnceFunc(r.revoke)
		r.play(func(int, *wire.Request) *wire.Reply {
			revoke()
			o := openOrder("k")
			o.State = state
			return &wire.Reply{Orders: []order.Redacted{order.Redact(o)}}
		})
		r.expect("GET /v1/orders/k?wait=confirmed&timeout=5m", "", 401, client.CodeUnauthorized)
	}
}

func TestACancellationByPrefixEndsWithItsToken(t *testing.T) {
	r := newRig(t, 1)
	b := newBook(r, numbered("a", 6))
	revoke := sync.OnceFunc(r.revoke)
	var writes atomic.Int32
	r.play(func(shard int, request *wire.Request) *wire.Reply {
		if request.Cancel != nil {
			writes.Add(1)
			revoke()
		}
		return b.answer(shard, request)
	})
	if r.expect("POST /v1/orders/cancel", r.positioned("a"), 504, client.CodeOutcomeUnknown); writes.Load() != 1 {
		t.Errorf("it wrote %d times", writes.Load())
	}
}

func TestAGasLimitUnderTheCalldataFloorIsRefused(t *testing.T) {
	r := newRig(t, 1)
	r.play(heedRefusals)
	const floor = 21_000 + 10*4*10 + 2*10
	with := func(key string, limit int) string {
		return orderJSON(key, `"simulate":false,"data":"0x0000`+strings.Repeat("ff", 10)+`"`, fmt.Sprintf(`"gas_limit":%d`, limit))
	}
	if got := r.expect("POST /v1/orders", with("k", floor-1), 400, client.CodeInvalidField); got.problem.Field != "gas_limit" || !strings.Contains(got.problem.Detail, fmt.Sprint(floor)) {
		t.Errorf("got %s", got.body)
	}
	r.expect("POST /v1/orders", with("k", floor), 202, "")
	r.expect("POST /v1/orders", with("saved", floor-1), 200, "")
}

func TestASetThatIsAnothersIsForbidden(t *testing.T) {
	r := confinedRig(t, "{a}")
	r.always(wire.Reply{Results: []wire.Result{{Status: wire.SetTaken}}})
	r.expect("POST /v1/orders", orderJSON("{a}1", `"oco":"exit"`), 403, "forbidden")
}

func TestAMaxFeeMustCoverTheGasThatTheAllowEntryGives(t *testing.T) {
	r := newRig(t, 1, func(r *rig) {
		chain := &r.deps.Node.Cluster.Chains[0]
		chain.MinTip, chain.Policy.Allow[0].GasLimit = 10, 300_000
	})
	r.play(heedRefusals)
	least := 300_000 * r.deps.Node.Cluster.Chains[0].LeastPrice()
	r.expect("POST /v1/orders", orderJSON("k", fmt.Sprintf(`"max_fee":"%d"`, least-1)), 400, client.CodeInvalidField)
	r.expect("POST /v1/orders", orderJSON("k", fmt.Sprintf(`"max_fee":"%d"`, least)), 202, "")
}

// Bug 249.
func TestNoOrderTakesTurnsWithATeamThatDoesNotCoverIt(t *testing.T) {
	const exclusive = `"exclusive":true`
	for body, want := range map[string]int{
		orderJSON("risk{a:1}sell", exclusive): 403, orderJSON("risk{a:1}saved", exclusive): 200, orderJSON("risk{a:1}sell"): 202,
		orderJSON("{a:1}sell", exclusive): 202, orderJSON("risk{b:1}sell", exclusive): 202, orderJSON("risk{c:1}sell", exclusive): 202,
	} {
		r := newRig(t, 1, func(r *rig) {
			must.Get(tokens.Add(r.deps.Node.TokensFile, tokens.Token{Name: "team", Scope: tokens.Submit, Prefix: "{a:"}))
			must.Get(tokens.Add(r.deps.Node.TokensFile, tokens.Token{Name: "reader", Scope: tokens.Read, Prefix: "{b:"}))
		})
		r.play(heedRefusals)
		if got := r.send(r.request("POST /v1/orders", body)).status; got != want {
			t.Errorf("%s got %d, want %d", body, got, want)
		}
	}
}

// Bug 276.
func TestAKeyThatOnlyLooksLikeASuccessorsCancelsNothing(t *testing.T) {
	r, successor := newRig(t, 1), openOrder("old")
	successor.Spec.Key += "/1"
	r.play(func(_ int, request *wire.Request) *wire.Reply {
		switch {
		case request.Cancel != nil && request.Cancel[0] == "live":
			t.Error("another order is cancelled")
		case request.Get != nil && request.Get.Key == "old/1":
			return &wire.Reply{Orders: []order.Redacted{order.Redact(successor)}}
		case request.Get != nil:
			return &wire.Reply{}
		}
		return &wire.Reply{Results: []wire.Result{{Status: wire.MayExecute, Order: order.Redact(successor)}}}
	})
	r.expect("POST /v1/orders/live%2F2/cancel", "", 400, client.CodeInvalidField)
	r.expect("POST /v1/orders/old%2F1/cancel", "", 202, "")
}
