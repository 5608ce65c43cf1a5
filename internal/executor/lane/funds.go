package lane

import (
	"math"

	"github.com/holiman/uint256"

	"github.com/kestrel-perps/kestrel/internal/order"
)

// cost is the balance that a node requires for a transaction, and so what its slot reserves.
func (l *Lane) cost(tx order.Tx) uint256.Int {
	cost := tx.MaxCost()
	besideGas := max(l.cfg.Profile.L1FeeReserve, l.view.Surcharge.Most(len(tx.Call.Data), tx.Fees.Limit()))
	if _, overflow := cost.AddOverflow(&cost, uint256.NewInt(besideGas)); overflow {
		cost.SetAllOne()
	}
	return cost
}

// spare returns the balance that neither a slot nor the lane's reserve for a no-op needs.
func (l *Lane) spare() uint256.Int {
	return less(less(l.state.Balance, l.reserved), *uint256.NewInt(l.view.Reserve()))
}

// bumpsPart is the part of the balance that new slots leave free. A pool wants a tenth more for each
// replacement, and refuses it if the sender's transactions would then cost more than its balance.
const bumpsPart = 5

// forBumps returns that part.
func (l *Lane) forBumps() (wei uint256.Int) {
	return *wei.Div(&l.state.Balance, uint256.NewInt(bumpsPart))
}

// share returns what each slot of a full window may offer for its gas.
func (l *Lane) share() uint64 {
	each := less(less(l.state.Balance, l.forBumps()), *uint256.NewInt(l.view.Reserve()))
	return l.forGas(*each.Div(&each, uint256.NewInt(uint64(l.window()))), order.Call{})
}

// forGas returns how much of a budget a new slot with this call may offer for its gas.
func (l *Lane) forGas(budget uint256.Int, call order.Call) uint64 {
	return saturated(new(less(budget, l.cost(order.Tx{Call: call}))))
}

// less returns a - b, or zero.
func less(a, b uint256.Int) (rest uint256.Int) {
	if a.Gt(&b) {
		rest.Sub(&a, &b)
	}
	return rest
}

func saturated(wei *uint256.Int) uint64 {
	if wei.IsUint64() {
		return wei.Uint64()
	}
	return math.MaxUint64
}
