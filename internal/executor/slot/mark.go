package slot

import "github.com/ethereum/go-ethereum/params"

// markGas returns what a transaction's limit has for its mark, on top of the gas for its call. No node takes more than a
// block holds, or than the chain's cap, so a call that asks for all of either pays for its mark out of that.
// A chain's cap is EIP-7825's, unless max_gas is higher.
func (v *View) markGas(gas uint64) uint64 {
	most := min(v.Head.GasLimit, max(v.MaxGas, params.MaxTxGas), add(v.MaxGas, v.Profile.GasPrices().Mark()))
	return min(v.MarkGas, above(most, gas))
}

// withMark returns the limit of a transaction whose call has so much gas. It is never zero.
func (v *View) withMark(gas uint64) uint64 { return max(add(gas, v.markGas(gas)), 1) }
