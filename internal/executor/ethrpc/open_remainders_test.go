package ethrpc

import (
	"encoding/base32"
	"strings"
	"testing"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/knownbug"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
)

// The node is sound, as its canaries show. It calls this revert an internal error, and takes no state override.
func TestOpenBug40ARevertThatIsCalledAnInternalErrorIsConfirmedWithoutStateOverrides(t *testing.T) {
	knownbug.Expect(t, 40)
	c := startScripted(t, &script{answersCanaries: true, reply: func(call scriptedCall) string {
		switch canary := call.canary(); {
		case canary != "":
			return canary
		case len(call.Params) > 2:
			return `"error":{"code":-32602,"message":"too many arguments, want at most 2"}`
		}
		return `"error":{"code":-32603,"message":"Internal error"}`
	}})
	if a := c.Confirm(t.Context(), genesis, []chain.Query{{Kind: chain.Estimate, From: testSigner}})[0]; a.Status != chain.Reverted {
		t.Errorf("it gives %+v", a)
	}
}

func TestOpenBug18ACredentialIsNotRepeatedInARareEncoding(t *testing.T) {
	knownbug.Expect(t, 18)
	const key = "K9a8b7c6d5e4f3a2b1c0"
	transport, encoded := must.Get(newTransport("https://rpc.example/v2/"+key)), base32.StdEncoding.EncodeToString([]byte(key))
	if shown := transport.redact.Replace("unknown key " + encoded); strings.Contains(shown, encoded) {
		t.Errorf("it shows %q", shown)
	}
}
