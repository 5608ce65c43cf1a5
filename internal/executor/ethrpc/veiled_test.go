package ethrpc

import (
	"fmt"
	"net/url"
	"strings"
	"testing"

	"github.com/valyala/fastjson"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/knownbug"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
)

// estimateBesideTrouble asks a node that is in trouble about a sound call. The contract refuses a sender that has code, so the relayed call fails.
func estimateBesideTrouble(t *testing.T, plainCallsWork bool) chain.Answer {
	c := startScripted(t, &script{reply: func(call scriptedCall) string {
		switch {
		case call.canary() != "":
			return call.canary()
		case call.Method == "eth_call" && len(call.Params) == 3:
			return fmt.Sprintf(`"result":"0x%064x%064x%064x"`, 0, 1_000_000, 900_000)
		case call.Method == "eth_call" && plainCallsWork:
			return `"result":"0x"`
		}
		return `"error":{"code":-32603,"message":"Internal error"}`
	}})
	return c.Confirm(t.Context(), genesis, []chain.Query{{Kind: chain.Estimate, From: testSigner}})[0]
}

func TestAnInternalErrorForAnEstimateIsNoRevertIfThePlainCallPasses(t *testing.T) {
	if a := estimateBesideTrouble(t, true); a.Status != chain.Unknown {
		t.Errorf("%+v", a)
	}
}

func TestOpenBug40TroubleWithAllButRelayedCallsIsNoRevert(t *testing.T) {
	knownbug.Expect(t, 40)
	if a := estimateBesideTrouble(t, false); a.Status != chain.Unknown {
		t.Errorf("%+v", a)
	}
}

func TestAnInternalErrorIsKnownWhateverTheURLHolds(t *testing.T) {
	redact := newRedactor(must.Get(url.Parse("http://127.0.0.1/internal/rpc")))
	if r := newRefusal(fastjson.MustParse(`{"code":-32603,"message":"Internal error"}`), redact); !strings.EqualFold(r.Error(), internalError) {
		t.Errorf("it reads %q", r.Error())
	}
}
