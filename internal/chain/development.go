package chain

// IsForDevelopment reports whether a chain is anvil or the simulator, whose presets let a key have thousands of unmined transactions.
func IsForDevelopment(chainID uint64) bool {
	return presets[chainID].MaxInFlightPerSigner >= anvil.MaxInFlightPerSigner
}
