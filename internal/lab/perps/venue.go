package perps

import (
	_ "embed" // for the bytecode
	"math/big"
	"slices"
	"strings"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"
)

//go:generate node ../../contracts/compile.cjs Proxy.runtime=venue-proxy.hex Registry.runtime=venue-registry.hex Oracle.runtime=venue-oracle.hex Token.runtime=venue-token.hex Pool.runtime=venue-pool.hex Pools.runtime=pools.hex

var (
	//go:embed venue-proxy.hex
	proxyHex string
	//go:embed venue-registry.hex
	registryHex string
	//go:embed venue-oracle.hex
	oracleHex string
	//go:embed venue-token.hex
	tokenHex string
	//go:embed venue-pool.hex
	poolHex string
)

// VenueGas covers a trade on the venue, with the margin that its nested calls keep back.
const VenueGas = 345_000

var (
	// VenueAddress is where the venue of Venue.sol lives. It takes the calldata of Execute, IfHealthy, Price, Health and Trap.
	VenueAddress = common.HexToAddress("0x9a00")

	healthSelector    = selector("health(address,uint256)")
	ifHealthySelector = selector("executeIfHealthy(bytes32,address,uint256,int128,uint256,int256)")
	codeSlot          = common.HexToHash("0x360894a13ba1a3210667c828492db98dca3e2076cc3735a920a3ca505d382bbc")
	treasury          = common.HexToAddress("0x9aff")
	ray               = common.BigToHash(new(big.Int).Exp(big.NewInt(10), big.NewInt(27), nil))
)

// Health is the calldata that reads a position's health on the venue, signed: its market's price plus its trader's collateral.
func Health(trader common.Address, market uint64) []byte {
	return call(healthSelector, common.BytesToHash(trader[:]), unsigned(market))
}

// IfHealthy turns Execute's calldata into that of the same order on the venue, which reverts if the position's Health is under least.
func IfHealthy(execute []byte, least int64) []byte {
	bound := signed(least)
	return slices.Concat(ifHealthySelector, execute[selectorSize:], bound[:])
}

// Contract is an account at genesis.
type Contract struct {
	Code    []byte
	Storage map[common.Hash]common.Hash
}

// Venue returns the accounts of the venue and of the pools. They need the perps contract beside them.
func Venue() map[common.Address]Contract {
	accounts := map[common.Address]Contract{PoolsAddress: pools()}
	// behindProxy puts a part at an address, and its code at the next.
	behindProxy := func(at uint64, hex string) map[common.Hash]common.Hash {
		storage := map[common.Hash]common.Hash{codeSlot: unsigned(at + 1)}
		accounts[common.BigToAddress(new(big.Int).SetUint64(at))] = Contract{fromHex(proxyHex), storage}
		accounts[common.BigToAddress(new(big.Int).SetUint64(at+1))] = Contract{Code: fromHex(hex)}
		return storage
	}
	const poolAt, registryAt, firstPartAt = 0x9a00, 0x9a10, 0x9a20
	pool, registry := behindProxy(poolAt, poolHex), behindProxy(registryAt, registryHex)
	var tokens []map[common.Hash]common.Hash
	for part, hex := range []string{oracleHex, tokenHex, tokenHex, tokenHex} {
		at := firstPartAt + 2*uint64(part)
		registry[entry(unsigned(0), unsigned(uint64(part)))] = unsigned(at)
		if storage := behindProxy(at, hex); hex == tokenHex {
			tokens = append(tokens, storage)
		}
	}
	for reserve := range uint64(Markets + 1) {
		first := entry(unsigned(0), unsigned(reserve))
		startAtRay(pool, first, 3)
		balances := entry(unsigned(1), unsigned(reserve))
		for _, token := range tokens {
			token[first] = ray
			token[entry(balances, common.BytesToHash(VenueAddress[:]))], token[entry(balances, common.BytesToHash(treasury[:]))] = ray, ray
		}
	}
	return accounts
}

func startAtRay(storage map[common.Hash]common.Hash, first common.Hash, fields int64) {
	for field := range fields {
		storage[common.BigToHash(new(big.Int).Add(first.Big(), big.NewInt(field)))] = ray
	}
}

// entry is the slot of a key in a Solidity mapping.
func entry(mapping, key common.Hash) common.Hash { return crypto.Keccak256Hash(key[:], mapping[:]) }

func fromHex(hex string) []byte { return common.FromHex(strings.TrimSpace(hex)) }
