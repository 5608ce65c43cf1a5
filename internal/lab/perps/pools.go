package perps

import (
	_ "embed" // for the bytecode

	"github.com/ethereum/go-ethereum/common"
)

//go:embed pools.hex
var poolsHex string

// Pools is how many markets Pools.sol has, and PoolsGas covers a trade there.
const (
	Pools    = 20
	PoolsGas = 120_000
)

// PoolsAddress is where the exchange of Pools.sol lives. It takes the calldata of Execute.
var PoolsAddress = common.HexToAddress("0x9a80")

func pools() Contract {
	const fields = 4
	storage := map[common.Hash]common.Hash{}
	for market := range uint64(Pools) {
		startAtRay(storage, entry(unsigned(0), unsigned(market)), fields)
	}
	return Contract{fromHex(poolsHex), storage}
}
