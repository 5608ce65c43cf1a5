// Package perps holds the toy futures contract that every simulated chain starts with, and encodes its calls and logs.
//
// The contract never deduplicates keys: each execution emits the key's hash, so that an audit can count effects.
package perps

import (
	"bytes"
	_ "embed" // for the bytecode
	"encoding/binary"
	"slices"
	"strings"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"
)

//go:generate node ../../contracts/compile.cjs Perps.runtime=perps.hex Perps.abi=perps.abi.json PullPerps.runtime=pull.hex

//go:embed perps.hex
var codeHex string

const (
	// Markets is how many markets have a price at genesis. They are numbered from 0.
	Markets = 256
	// OrderGas covers the dearest execute call, a trader's first, on every default chain.
	OrderGas = 80_000

	selectorSize  = 4
	wordSize      = 32
	heavyOverhead = 850
)

var (
	// Address is where the contract lives on every simulated chain.
	Address = common.HexToAddress("0x0000000000000000000000000000000000009000")
	// ExecutedTopic is the first topic of the Executed event.
	ExecutedTopic = crypto.Keccak256Hash([]byte("Executed(bytes32,address,uint256,int256,uint256,int256)"))

	priceSelector      = selector("price(uint256)")
	positionSelector   = selector("position(address,uint256)")
	fillsSelector      = selector("fills(address,uint256)")
	collateralSelector = selector("collateral(address)")
	setPriceSelector   = selector("setPrice(uint256,uint256)")
	setPricesSelector  = selector("setPrices(uint256,uint256[])")
	executeSelector    = selector("execute(bytes32,address,uint256,int128,uint256)")
	heavySelector      = selector("executeHeavy(bytes32,address,uint256,int128,uint256,uint256)")
	trapSelector       = selector("trap(bytes32,bool)")
)

// Code returns the contract's runtime bytecode.
func Code() []byte { return common.FromHex(strings.TrimSpace(codeHex)) }

// InitialPrice is a market's price at genesis.
func InitialPrice(market uint64) uint64 { return 2500 + 10*market }

// Storage returns the contract's storage at genesis.
func Storage() map[common.Hash]common.Hash {
	slots := make(map[common.Hash]common.Hash, Markets)
	for market := range uint64(Markets) {
		key, mappingSlot := unsigned(market), unsigned(0)
		slots[crypto.Keccak256Hash(key[:], mappingSlot[:])] = unsigned(InitialPrice(market))
	}
	return slots
}

// KeyHash is what an order's call and its event carry in place of the key.
func KeyHash(key string) common.Hash { return crypto.Keccak256Hash([]byte(key)) }

// Price is the calldata that reads a market's price, unsigned.
func Price(market uint64) []byte { return call(priceSelector, unsigned(market)) }

// Position is the calldata that reads a trader's size in a market, signed.
func Position(trader common.Address, market uint64) []byte {
	return call(positionSelector, common.BytesToHash(trader[:]), unsigned(market))
}

// Fills is the calldata that reads how many orders have changed a position.
func Fills(trader common.Address, market uint64) []byte {
	return call(fillsSelector, common.BytesToHash(trader[:]), unsigned(market))
}

// Collateral is the calldata that reads a trader's cash, signed.
func Collateral(trader common.Address) []byte {
	return call(collateralSelector, common.BytesToHash(trader[:]))
}

// SetPrice is the calldata that sets one price.
func SetPrice(market, price uint64) []byte {
	return call(setPriceSelector, unsigned(market), unsigned(price))
}

// SetPrices is the calldata that sets the prices of consecutive markets.
func SetPrices(firstMarket uint64, prices []uint64) []byte {
	words := []common.Hash{unsigned(firstMarket), unsigned(2 * wordSize), unsigned(uint64(len(prices)))}
	for _, price := range prices {
		words = append(words, unsigned(price))
	}
	return call(setPricesSelector, words...)
}

// Execute is the calldata of an order: a buy if sizeDelta is positive. A limitPrice of 0 takes any price.
// It reverts with "market has no price", "zero size" or "price beyond limit".
func Execute(keyHash common.Hash, trader common.Address, market uint64, sizeDelta int64, limitPrice uint64) []byte {
	return call(executeSelector, keyHash, common.BytesToHash(trader[:]), unsigned(market), signed(sizeDelta), unsigned(limitPrice))
}

// Heavy turns Execute's calldata into that of the same order, in a transaction that uses this much gas to within 100,
// or what Execute uses if that is more. Its gas limit must be 3% higher.
func Heavy(execute []byte, gas uint64) []byte {
	// The contract cannot meter the transaction's 21,000 and its calldata, nor its own first and last steps.
	unmetered := uint64(21_000 + heavyOverhead + 16*len(execute) - 12*bytes.Count(execute, []byte{0}))
	work := unsigned(gas - min(gas, unmetered))
	return slices.Concat(heavySelector, execute[selectorSize:], work[:])
}

// Trap is the calldata of an order that passes any simulation that names no fees, and then reverts on chain:
// with the reason "trapped", or by using all its gas.
func Trap(keyHash common.Hash, burnGas bool) []byte {
	var burn uint64
	if burnGas {
		burn = 1
	}
	return call(trapSelector, keyHash, unsigned(burn))
}

// KeyHashOf returns the key's hash from calldata that Execute, Heavy, IfHealthy or Trap made.
func KeyHashOf(data []byte) (common.Hash, bool) {
	isOrder := bytes.HasPrefix(data, executeSelector) || bytes.HasPrefix(data, heavySelector) || bytes.HasPrefix(data, trapSelector) ||
		bytes.HasPrefix(data, ifHealthySelector)
	if !isOrder || len(data) < selectorSize+wordSize {
		return common.Hash{}, false
	}
	return common.Hash(data[selectorSize:]), true
}

// Executed is the event of one effect. Its numbers are the low 64 bits of the contract's.
type Executed struct {
	KeyHash   common.Hash
	Trader    common.Address
	Market    uint64
	SizeDelta int64
	Price     uint64
	Position  int64 // after the order
}

// DecodeExecuted decodes a log, if it is the contract's Executed event.
func DecodeExecuted(address common.Address, topics []common.Hash, data []byte) (Executed, bool) {
	if address != Address || len(topics) != 3 || topics[0] != ExecutedTopic || len(data) != 4*wordSize {
		return Executed{}, false
	}
	word := func(i int) uint64 { return binary.BigEndian.Uint64(data[(i+1)*wordSize-8:]) }
	return Executed{
		KeyHash: topics[1], Trader: common.BytesToAddress(topics[2][:]),
		Market: word(0), SizeDelta: int64(word(1)), Price: word(2), Position: int64(word(3)),
	}, true
}

func selector(signature string) []byte { return crypto.Keccak256([]byte(signature))[:selectorSize] }

func call(selector []byte, words ...common.Hash) []byte {
	data := append(make([]byte, 0, len(selector)+wordSize*len(words)), selector...)
	for i := range words {
		data = append(data, words[i][:]...)
	}
	return data
}

func unsigned(n uint64) (word common.Hash) {
	binary.BigEndian.PutUint64(word[wordSize-8:], n)
	return word
}

func signed(n int64) (word common.Hash) {
	if n < 0 {
		word = common.MaxHash
	}
	binary.BigEndian.PutUint64(word[wordSize-8:], uint64(n))
	return word
}
