package endpoint

import (
	"bytes"
	"slices"
	"time"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/contracts"
)

// gasProofLasts is how long an endpoint that has given a simulation enough gas is not tested again. That is a little less than
// the time between a lane's own tests. If its cap falls meanwhile, the guard only leaves members unreached, which counts against none.
const gasProofLasts = 55 * time.Second

// gasTest is whether an endpoint has given a simulation so much gas.
type gasTest struct {
	gas    uint64
	passed bool
	at     time.Time
}

// NoteGas takes the end of a test of the endpoint's cap on a simulation's gas.
func (e *Endpoint) NoteGas(gas uint64, given bool, now time.Time) { e.gas = gasTest{gas, given, now} }

// GivesGas reports whether the endpoint has lately given a simulation so much gas.
func (e *Endpoint) GivesGas(gas uint64, now time.Time) bool {
	return e.gas.passed && gas <= e.gas.gas && now.Sub(e.gas.at) < gasProofLasts
}

// DoubtGas has the endpoint's cap tested with the next carrier, since one has left members unreached.
func (e *Endpoint) DoubtGas() { e.gas.gas = 0 }

// lacksGas reports whether the last test has failed. A lane makes one each minute for as long as its chain has a guard.
func (l *lacks) lacksGas(now time.Time) bool {
	return !l.gas.passed && now.Sub(l.gas.at) < unsizedLasts
}

// lowCap returns the answer of an endpoint whose cap on gas is too low for a carrier, or nil.
func lowCap(votes []vote[*chain.Answer]) *chain.Answer {
	if i := slices.IndexFunc(votes, func(v vote[*chain.Answer]) bool { return v.value.Limit == chain.LowCap }); i >= 0 {
		return votes[i].value
	}
	return nil
}

// sameOutcomes compares two simulations of a carrier, as far as both reached. Honest nodes may differ in the gas that they
// give a call, and in what its members use. A run that warms calls contracts.LensAddress, which has code only where it shares a call.
func sameOutcomes(a, b []byte, warms bool) bool {
	if bytes.Equal(a, b) {
		return true
	}
	x, _ := contracts.ReportsOfCall(a) // What is malformed has no reports.
	y, _ := contracts.ReportsOfCall(b)
	reachedCall := func(r *contracts.Report) bool {
		return r.Outcome == contracts.Succeeded || r.Outcome == contracts.NoCode
	}
	for i := range min(len(x), len(y)) {
		switch {
		case warms && reachedCall(&x[i]) && reachedCall(&y[i]):
		case x[i].Outcome == contracts.NotReached || y[i].Outcome == contracts.NotReached:
			return true
		case x[i].Outcome != y[i].Outcome || x[i].Index != y[i].Index:
			return false
		}
	}
	return len(x) == len(y)
}
