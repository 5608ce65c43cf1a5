package wire

import "github.com/kestrel-perps/kestrel/internal/order"

//msgp:vartuple Lift SuspensionView

// Lift ends a suspension. It is answered with Overview, or with NotFound, or is Denied with the cause.
type Lift struct {
	Name string
	// SetIn is the suspension's, so that a copy which was delayed lifts no later one of that name.
	SetIn uint64
	// Cancel cancels the orders that would have gone. Otherwise they are released.
	Cancel bool
}

// SuspensionView is one suspension, in one shard.
type SuspensionView struct {
	Suspension *order.Suspension
	// Stopped counts the open orders that would have gone, Passed those of them whose checks have passed, and Failing the due orders
	// whose checks have only failed. Only the answer to Request.Stopped has them.
	Stopped, Passed, Failing int
	// Runs counts those of Stopped that no lift cancels, and Covered every unsigned order that it covers.
	Runs, Covered int
}

// ForSuspension means that a suspension covers the order.
const ForSuspension Obstacle = "suspension"

// Suspended means that a suspension is in force.
const Suspended WarningKind = "suspended"
