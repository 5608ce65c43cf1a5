package contracts

import "math"

const (
	// LeastProbeGas is ample for a probe's own work, and for a refund.
	LeastProbeGas = 500_000
	// probeOverhead is a little more than the guard has used, and keeps back, when it comes to a probe's call.
	probeOverhead = 80_000
)

// Probe returns the data of a carrier that tests a node or a keeper, and is only simulated. Its member asks for all that is left of
// a transaction's gas, and calls an address without code. So the guard reaches it only on a node that gives a simulation that much,
// and returns any value that came with it to the keeper. gas is at least LeastProbeGas.
func Probe(gas uint64) []byte {
	spare := gas - probeOverhead
	member := Member{Ticket: Ticket{Series: math.MaxUint64}, Until: 1<<40 - 1, Call: Call{To: LensAddress, Gas: spare - spare/64}}
	data, _ := (&Carrier{Members: []Member{member}}).Encode() // Only a limit of over 32 bits is refused, and the guard then reverts.
	return data
}

// ProbeOutcome returns NotReached if a probe has had too little gas, NoCode if it has had enough, and otherwise zero.
func ProbeOutcome(returned []byte) Outcome {
	reports, _ := ReportsOfCall(returned) // What is malformed has none.
	if len(reports) != 1 {
		return 0
	}
	return reports[0].Outcome
}
