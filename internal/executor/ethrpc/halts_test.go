package ethrpc

import "testing"

// Bug 145: a short balance and a node's own fault ended an order for good.
func TestOnlyAHaltOfTheCallsOwnCodeIsARevertOnRethAndAnvil(t *testing.T) {
	const rejected = -32003
	for _, c := range []struct {
		code     int
		message  string
		reverted bool
	}{
		{rejected, "EVM error: OutOfFunds", false},
		{codeInternal, "EVM error OutOfFunds", false},
		{codeInternal, "EVM error: database error: failed to read a value from a database table", false},
		{rejected, "EVM error: InvalidFEOpcode", true},
		{codeInternal, "EVM error InvalidFEOpcode", true},
	} {
		if got := refusalOf(c.code, c.message, "").reverted(); got != c.reverted {
			t.Errorf("%d %q: reverted is %t", c.code, c.message, got)
		}
	}
}
