package wire

import (
	"github.com/holiman/uint256"

	"github.com/kestrel-perps/kestrel/internal/order"
)

//msgp:vartuple Payments Payment TreasuryView

// The warnings about balances.
const (
	// FundsLow means that a balance will soon run out at its present pace.
	FundsLow WarningKind = "funds_low"
	// TopUpsStopped means that a key is due a top-up, and the treasury cannot pay it.
	TopUpsStopped WarningKind = "top_ups_stopped"
)

// PartTreasury is a chain's treasury keys and its amounts for top-ups.
const PartTreasury = "treasury"

// Payments are those of the last day that the sender knows of.
type Payments struct {
	List []Payment
	// Counted has a slot for each treasury's lane of which List lacks no earlier payment. Only a leader that Counts gives any, and
	// a build of version 6 does not.
	Counted []order.Slot
	Counts  bool
}

// Payment is the most that any transaction signed for one nonce of a treasury moves.
type Payment struct {
	Slot  order.Slot
	Value uint256.Int
	At    order.Time
}

// TreasuryView is what a treasury has paid in the last day, and what it may.
type TreasuryView struct {
	Paid, DailyCap uint256.Int
}
