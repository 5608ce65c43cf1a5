package treasury

import (
	"math/big"

	"github.com/holiman/uint256"
)

// less returns a - b, or zero.
func less(a, b uint256.Int) (rest uint256.Int) {
	if a.Gt(&b) {
		rest.Sub(&a, &b)
	}
	return rest
}

// plus saturates.
func plus(a, b uint256.Int) (sum uint256.Int) {
	if _, overflow := sum.AddOverflow(&a, &b); overflow {
		sum.SetAllOne()
	}
	return sum
}

func smaller(a, b uint256.Int) uint256.Int {
	if a.Lt(&b) {
		return a
	}
	return b
}

func divided(a uint256.Int, parts int) (part uint256.Int) {
	return *part.Div(&a, uint256.NewInt(uint64(parts)))
}

// wei rounds an estimate down.
func wei(estimate float64) uint256.Int {
	whole, _ := big.NewFloat(min(estimate, 0x1p255)).Int(nil)
	return *uint256.MustFromBig(whole)
}
