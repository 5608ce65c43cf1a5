package order

import (
	"math/big"
	"strings"

	"github.com/ethereum/go-ethereum/params"
)

// Gwei writes a price for people, as in "12.5 gwei".
func Gwei(wei uint64) string {
	return strings.TrimSuffix(strings.TrimRight(inUnits(new(big.Int).SetUint64(wei), params.GWei, 3), "0"), ".") + " gwei"
}

// Coins writes an amount of wei in coins, with no unit.
func Coins(wei *big.Int) string { return inUnits(wei, params.Ether, 4) }

// inUnits gives at least so many decimals, and more if a small amount needs them for two digits.
func inUnits(wei *big.Int, unit int64, decimals int) string {
	divisor := big.NewInt(unit)
	if wei.Sign() > 0 {
		decimals = max(decimals, len(divisor.String())-len(wei.String())+1)
	}
	return new(big.Rat).SetFrac(wei, divisor).FloatString(decimals)
}
