// Package stops holds a toy venue that keeps stop orders on chain, and its resolver. It encodes their calls and decodes their logs.
// Their source is in examples/resolvers.
package stops

import (
	"bytes"
	_ "embed" // for the bytecode
	"math/big"
	"strings"

	"github.com/ethereum/go-ethereum/accounts/abi"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"
)

//go:generate node ../../contracts/compile.cjs --in ../../../examples/resolvers StopVenue.runtime=../../internal/lab/stops/venue.hex StopVenue.abi=../../internal/lab/stops/venue.abi.json StopResolver.runtime=../../internal/lab/stops/resolver.hex IResolver.abi=../../internal/lab/stops/resolver.abi.json

var (
	//go:embed venue.hex
	venueHex string
	//go:embed resolver.hex
	resolverHex string
	//go:embed venue.abi.json
	venueJSON []byte
	//go:embed resolver.abi.json
	resolverJSON []byte
)

// So many markets, numbered from 0, have this price at genesis.
const (
	Markets    = 8
	FirstPrice = 2500
)

// Where Genesis puts the contracts.
var (
	Venue    = common.HexToAddress("0x0000000000000000000000000000000000009100")
	Resolver = common.HexToAddress("0x0000000000000000000000000000000000009101")
)

// The ABIs of StopVenue.sol, and of every resolver.
var (
	VenueABI    = parse(venueJSON)
	ResolverABI = parse(resolverJSON)
)

func parse(text []byte) abi.ABI {
	parsed, err := abi.JSON(bytes.NewReader(text))
	if err != nil {
		panic(err)
	}
	return parsed
}

// Genesis returns the two contracts' code and storage.
func Genesis() types.GenesisAlloc {
	prices := map[common.Hash]common.Hash{}
	for market := range uint64(Markets) {
		prices[crypto.Keccak256Hash(Word(market).Bytes(), Word(0).Bytes())] = Word(FirstPrice)
	}
	code := func(hex string) []byte { return common.FromHex(strings.TrimSpace(hex)) }
	return types.GenesisAlloc{
		Venue:    {Code: code(venueHex), Storage: prices, Balance: new(big.Int)},
		Resolver: {Code: code(resolverHex), Storage: map[common.Hash]common.Hash{{}: common.BytesToHash(Venue[:])}, Balance: new(big.Int)},
	}
}

// Word returns a number as it stands in calldata, a topic or a subject.
func Word(n uint64) common.Hash { return common.BigToHash(wide(n)) }

func wide(n uint64) *big.Int { return new(big.Int).SetUint64(n) }

func pack(method string, arguments ...any) []byte {
	data, err := VenueABI.Pack(method, arguments...)
	if err != nil {
		panic(err)
	}
	return data
}

// SetPrice is the calldata that sets a market's price.
func SetPrice(market uint32, price uint64) []byte {
	return pack("setPrice", wide(uint64(market)), wide(price))
}

// Price is the calldata that reads it.
func Price(market uint32) []byte { return pack("price", wide(uint64(market))) }

// Place is the calldata of a new stop, which sells if size is negative. A limit of 0 takes any price.
func Place(market uint32, size int64, trigger, limit uint64) []byte {
	return pack("place", market, size, wide(trigger), wide(limit))
}

// Update is the calldata that moves a stop's prices.
func Update(id, trigger, limit uint64) []byte {
	return pack("update", wide(id), wide(trigger), wide(limit))
}

// Cancel is the calldata that cancels a stop.
func Cancel(id uint64) []byte { return pack("cancel", wide(id)) }

// Execute is a keeper's calldata.
func Execute(id uint64) []byte { return pack("execute", wide(id)) }

// Topic returns the first topic of an event: Placed, Updated, Cancelled or Executed. The second is always the stop's ID.
func Topic(event string) common.Hash { return VenueABI.Events[event].ID }
