package ethrpc

import (
	"testing"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/knownbug"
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
