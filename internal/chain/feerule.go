package chain

// FeeRule is how a chain's base fee follows the gas that its blocks use.
type FeeRule struct {
	// Elasticity is a block's gas limit over its target, and Denominator the same as in EIP-1559.
	Elasticity, Denominator uint64
	// Backlog, if set, stands in for both. The base fee then follows backlogs of gas, which no header shows.
	Backlog *Capacity
	// Reserved is the part of a block that contract calls cannot have, even while it goes unused.
	Reserved float64
	// LeastBaseFee, in wei, is the lowest that the chain has ever allowed.
	LeastBaseFee uint64
}

// Capacity is a block's room, in gas.
type Capacity struct {
	// Limit is the most that a block holds, and Target the use at which the base fee stays level.
	Limit, Target float64
	// Fold is the use above the target that multiplies the base fee by e.
	Fold float64
}

var (
	ethereumFees = FeeRule{Elasticity: 2, Denominator: 8}
	baseFees     = FeeRule{Elasticity: 6, Denominator: 1250}
	arbitrumFees = FeeRule{Backlog: &Capacity{Limit: 32e6, Target: 15e6, Fold: 408e6}, LeastBaseFee: 10_000_000}
	// BSC keeps a twentieth of each block for payments (BEP-703).
	bscFees = FeeRule{Elasticity: 2, Denominator: 8, Reserved: 0.05}

	feeRules = map[uint64]FeeRule{56: bscFees, 97: bscFees, 8453: baseFees, 84532: baseFees, 42161: arbitrumFees, 421614: arbitrumFees}
)

// FeeRule returns the chain's rule, or Ethereum's if it is not known. A wrong rule changes how fast
// Kestrel nears max_fee_lift, but not where it stops, since the lift is read from the real base fee.
func (p *Profile) FeeRule() FeeRule {
	if rule, known := feeRules[p.ID]; known {
		return rule
	}
	return ethereumFees
}

// LeastPrice returns the wei that Kestrel pays for a gas in the cheapest market there can be.
func (p *Profile) LeastPrice() uint64 { return p.FeeRule().LeastBaseFee + p.MinTip }

// Capacity returns the room of a block whose header has this gas limit.
func (r FeeRule) Capacity(gasLimit uint64) Capacity {
	if r.Backlog != nil {
		return *r.Backlog
	}
	target := float64(gasLimit) / float64(r.Elasticity)
	return Capacity{Limit: float64(gasLimit) * (1 - r.Reserved), Target: target, Fold: target * float64(r.Denominator)}
}
