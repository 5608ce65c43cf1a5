package ethrpc

import (
	"bytes"
	"testing"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/knownbug"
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

// Hardhat 3.1 words every revert so, and Besu an estimate that meets an invalid opcode. A node in trouble uses the same words.
func TestOpenBug40ARevertThatIsCalledAnInternalErrorIsConfirmed(t *testing.T) {
	knownbug.Expect(t, 40)
	c := startScripted(t, &script{reply: func(scriptedCall) string { return `"error":{"code":-32603,"message":"Internal error"}` }})
	if a := c.Confirm(t.Context(), genesis, []chain.Query{{Kind: chain.Estimate, From: testSigner}})[0]; a.Status != chain.Reverted {
		t.Errorf("%+v", a)
	}
}
