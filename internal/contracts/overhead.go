package contracts

import "github.com/ethereum/go-ethereum/params"

// This file has what the guard adds to the cost of a member that rides alone. An order's max_fee must cover that.
// See journal/bug-231-two-tries-one-max-fee.md.

const (
	// loneGas is ample for the guard's work outside a member's record, with the opener and its bytes, and leastTicketGas is the price of a ticket in a new word.
	loneGas        = 12_000
	leastTicketGas = params.SstoreSetGas + params.ColdSloadCostEIP2929
	// LeastOverhead is no more than any member's Overhead.
	LeastOverhead = params.TxGas + loneGas + leastTicketGas
)

// Overhead returns the gas that a lone member's carrier can use beside its call, its calldata and its updates. reserve is the carrier's.
// The member's conditions are part of what it used in a simulation, and no record says how large a part. So they count as all of that,
// unless their allowances come to less.
func (m *Member) Overhead(reserve, used uint64, hasSet bool) uint64 {
	ticket := max((reserve-min(reserve, ReserveFor(0)))/2, leastTicketGas)
	gas := LeastOverhead - leastTicketGas + ticket
	if hasSet {
		gas += ticket
	}
	aroundCall := m.Call.Headroom() - m.Call.Gas
	for _, conditions := range [...][]Condition{m.Conditions, m.Postconditions} {
		for i := range conditions {
			aroundCall += conditions[i].Headroom()
		}
	}
	return gas + min(aroundCall, used)
}
