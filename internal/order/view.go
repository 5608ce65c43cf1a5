package order

// The bounds of a view's allowance. Nodes give one eth_call several times the most.
const (
	MinViewGas = 10_000
	MaxViewGas = 10_000_000
)
