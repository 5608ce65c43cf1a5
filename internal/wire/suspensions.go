package wire

import "github.com/kestrel-perps/kestrel/internal/order"

//msgp:vartuple Lift SuspensionView

// Lift ends a suspension. It is answered with Overview, or with NotFound, or is Denied with the cause.
type Lift struct {
	Name string
	// SetIn is the suspension's, so that a copy which was delayed lifts no later one of that name.
	SetIn uint64
	// Cancel cancels the orders that have been due. Otherwise they are released.
	Cancel bool
}

// SuspensionView is one suspension, in one shard.
type SuspensionView struct {
	Suspension *order.Suspension
	// Stopped and Failing together count the open orders that have been due. Failing have only failed their checks, and Passed are
	// those of Stopped that have passed one. Only the answer to Request.Stopped has them.
	Stopped, Passed, Failing int
	// Runs counts those that have been due and that no lift cancels, and Covered every unsigned order that it covers.
	Runs, Covered int
	// Dependents counts the other orders that would fail with those that a lift cancels.
	Dependents int
}

// ForSuspension means that a suspension covers the order.
const ForSuspension Obstacle = "suspension"

// Suspended means that a suspension is in force.
const Suspended WarningKind = "suspended"
