package ethrpc

import (
	"bytes"
	"encoding/json"
	"fmt"
	"net/url"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/valyala/fastjson"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
)

// The node has trouble with estimates, and the call fails both in the relay and in the wrapper.
func TestAnInternalErrorForAnEstimateIsNoRevertIfThePlainCallPasses(t *testing.T) {
	c := startScripted(t, &script{reply: func(call scriptedCall) string {
		switch {
		case call.canary() != "":
			return call.canary()
		case call.Method == "eth_call" && len(call.Params) == 3:
			return fmt.Sprintf(`"result":"0x%064x%064x%064x"`, 0, 1_000_000, 900_000)
		case call.Method == "eth_call", call.Method == "eth_getCode":
			return `"result":"0x"`
		}
		return `"error":{"code":-32603,"message":"Internal error"}`
	}})
	if a := c.Confirm(t.Context(), genesis, []chain.Query{{Kind: chain.Estimate, From: testSigner}})[0]; a.Status != chain.Unknown {
		t.Errorf("%+v", a)
	}
}

func TestTroubleWithPlainCallsIsNoRevertThoughTheContractRefusesTheRelay(t *testing.T) {
	var troubled atomic.Bool
	n := startVeiled(t, &troubled)
	troubled.Store(true)
	estimate := simulation(noCode, 0, 0)
	estimate.Kind = chain.Estimate
	for _, q := range []chain.Query{estimate, simulation(noCode, 100_000, 0)} {
		if a := n.Confirm(t.Context(), n.head, []chain.Query{q})[0]; a.Status != chain.Unknown {
			t.Errorf("a sound query of kind %d gives %+v", q.Kind, a)
		}
	}
}

func TestTheWrapperPassesOnAContractsCallsToItself(t *testing.T) {
	onEveryClient(t, func(t *testing.T, n *witnessNode) {
		for contract, fails := range map[int]bool{reentrant: false, noCode: false, oracle: true} {
			var r request
			r.wrapped(new(simulation(contract, 0, 0)), assemble(witnesses[contract]), n.head)
			var params []any
			must.Do(t, json.Unmarshal(append(bytes.TrimPrefix(r.buf, []byte(`eth_call","params":`)), ']'), &params))
			var result hexutil.Bytes
			must.Do(t, n.direct.Client().Call(&result, "eth_call", params...))
			if len(result) != 3*common.HashLength || relayFailed(result) != fails {
				t.Errorf("witness %d gives %s", contract, result)
			}
		}
	})
}

func TestAnInternalErrorIsKnownWhateverTheURLHolds(t *testing.T) {
	redact := newRedactor(must.Get(url.Parse("http://127.0.0.1/internal/rpc")))
	if r := newRefusal(fastjson.MustParse(`{"code":-32603,"message":"Internal error"}`), redact); !strings.EqualFold(r.Error(), internalError) {
		t.Errorf("it reads %q", r.Error())
	}
}
