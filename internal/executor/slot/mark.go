package slot

// markGas returns what a transaction's limit has for its mark, on top of the gas for its call. No node takes more than a
// block holds, or than the chain's cap, so a call that fits only without its mark pays for that out of its own gas.
func (v *View) markGas(gas uint64) uint64 {
	extra := v.MarkGas
	for _, most := range [...]uint64{v.Head.GasLimit, v.TxGasCap} {
		if gas <= most { // Otherwise it waits for that to rise, and then needs all its gas.
			extra = min(extra, most-gas)
		}
	}
	// A rollup's charge for bytes stays within max_gas, or signers would refuse it.
	return min(extra, add(above(v.MaxGas, gas), v.Profile.GasPrices().Mark()))
}

// withMark returns the limit of a transaction whose call has so much gas. It is never zero.
func (v *View) withMark(gas uint64) uint64 { return max(add(gas, v.markGas(gas)), 1) }
