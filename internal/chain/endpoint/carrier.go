package endpoint

import (
	"bytes"

	"github.com/kestrel-perps/kestrel/internal/contracts"
)

// sameOutcomes compares two simulations of a carrier, as far as both reached. Honest nodes may differ in the gas that they
// give a call, and in what its members use.
func sameOutcomes(a, b []byte) bool {
	if bytes.Equal(a, b) {
		return true
	}
	x, _ := contracts.ReportsOfCall(a) // What is malformed has no reports.
	y, _ := contracts.ReportsOfCall(b)
	for i := range min(len(x), len(y)) {
		switch {
		case x[i].Outcome == contracts.NotReached || y[i].Outcome == contracts.NotReached:
			return true
		case x[i].Outcome != y[i].Outcome || x[i].Index != y[i].Index:
			return false
		}
	}
	return len(x) == len(y)
}
