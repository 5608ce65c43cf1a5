package ethrpc

import (
	"bytes"
	"encoding/json"
	"io"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
)

func TestNethermindsAndHardhatsRevertsAreRecognised(t *testing.T) {
	for _, c := range []struct {
		code          int
		message, data string
		reverted      bool
	}{
		{-32015, "VM execution error.", "revert", true},
		{-32015, "VM execution error.", "err: closed (supplied gas 400000)", true},
		{-32015, "err: insufficient balance (supplied gas 36000000)", "", true},
		{-32015, "VM execution error.", "err: OutOfGas (supplied gas 400000)", false},
		{-32015, "err: insufficient sender balance (supplied gas 36000000)", "", false},
		{-32015, "VM execution error.", "", false},
		{-32000, "err: max fee per gas less than block base fee (supplied gas 400000)", "", false},
		{-32603, "Error: VM Exception while processing transaction: reverted with reason string 'closed'", "", true},
		{-32603, "Error: Transaction reverted without a reason string", "", true},
	} {
		if got := refusalOf(c.code, c.message, c.data).reverted(); got != c.reverted {
			t.Errorf("%+v: %v", c, got)
		}
	}
}

func TestARevertIsConfirmedWhereEstimatesNeedASender(t *testing.T) {
	c := startScripted(t, &script{answersCanaries: true, reply: func(call scriptedCall) string {
		switch {
		case call.Method == "eth_estimateGas" && !bytes.Contains(call.Params[0], []byte(`"from"`)):
			return `"error":{"code":-32000,"message":"from is required"}`
		case call.canary() != "":
			return call.canary()
		}
		return `"error":{"code":3,"message":"execution reverted"}`
	}})
	if a := c.Confirm(t.Context(), genesis, []chain.Query{{Kind: chain.Estimate, From: testSigner}})[0]; a.Status != chain.Reverted || !a.Agreed {
		t.Errorf("%+v", a)
	}
}

// startVeiled is go-ethereum behind a gateway that gives every error of a call as "Internal error", as Hardhat 3.1 does.
// While troubled, it also gives that for sound calls, unless they are relayed.
func startVeiled(t *testing.T, troubled *atomic.Bool) *witnessNode {
	node := startGeth(t)
	upstream := node.url
	gateway := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body) // A broken request is passed on.
		response, err := http.Post(upstream, "application/json", bytes.NewReader(body))
		if err != nil {
			panic(http.ErrAbortHandler)
		}
		defer func() { _ = response.Body.Close() }()
		reply, _ := io.ReadAll(response.Body) // What is cut short is passed on so.
		var calls []scriptedCall
		var replies []map[string]any
		if json.Unmarshal(body, &calls) == nil && json.Unmarshal(reply, &replies) == nil {
			for i, call := range calls {
				runs := call.Method == "eth_call" || call.Method == "eth_estimateGas"
				if runs && (replies[i]["error"] != nil || troubled.Load() && call.canary() == "" && len(call.Params) == 2) {
					replies[i] = map[string]any{"id": call.ID, "error": map[string]any{"code": codeInternal, "message": "Internal error"}}
				}
			}
			reply = must.Get(json.Marshal(replies))
		}
		_, _ = w.Write(reply) // The caller may have gone.
	}))
	t.Cleanup(gateway.Close)
	node.url = gateway.URL
	return newWitnessNode(t, node)
}

// Bug 40: nothing tells such a revert from a node's own trouble.
func TestANodeThatCallsARevertAnInternalErrorFailsNoOrderAndIsNamed(t *testing.T) {
	n := startVeiled(t, new(atomic.Bool))
	if a := n.Confirm(t.Context(), n.head, []chain.Query{simulation(oracle, 100_000, 0)})[0]; a.Status != chain.Unknown {
		t.Errorf("a revert gives %+v", a)
	}
	if n.tryRevert(t.Context(), n.remotes[0], n.head) == nil {
		t.Error("the survey passes it")
	}
	onEveryClient(t, func(t *testing.T, n *witnessNode) { must.Do(t, n.tryRevert(t.Context(), n.remotes[0], n.head)) })
}

func TestAnInternalErrorForEveryCallIsNoRevert(t *testing.T) {
	c := startScripted(t, &script{reply: func(scriptedCall) string { return `"error":{"code":-32603,"message":"Internal error"}` }})
	if a := c.Confirm(t.Context(), genesis, []chain.Query{{Kind: chain.Estimate, From: testSigner}})[0]; a.Status != chain.Unknown {
		t.Errorf("%+v", a)
	}
}
