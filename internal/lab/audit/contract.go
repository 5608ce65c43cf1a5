package audit

import (
	"bytes"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"

	"github.com/kestrel-perps/kestrel/internal/lab/perps"
	"github.com/kestrel-perps/kestrel/internal/lab/simchain/history"
)

// truth is what the chain's history says of a claim. The audit knows only the perps contract's
// storage layout, so a claim about another contract is unknowable, and is counted as such.
// The values are ordered so that min is "and".
type truth uint8

const (
	isFalse truth = iota
	unknowable
	isTrue
)

func truthOf(b bool) truth {
	if b {
		return isTrue
	}
	return isFalse
}

const (
	selectorSize = 4
	// The contract's mappings, in the order declared.
	priceMapping      = 0
	collateralMapping = 1
	positionMapping   = 2
	// A position's fills take the first bytes of its word, and its size the rest.
	fillsBytes = 8
)

// The calls that the audit can work out, each with zero arguments.
var (
	priceCall      = perps.Price(0)
	collateralCall = perps.Collateral(common.Address{})
	positionCall   = perps.Position(common.Address{}, 0)
	fillsCall      = perps.Fills(common.Address{}, 0)
	executeCall    = perps.Execute(common.Hash{}, common.Address{}, 0, 0, 0)
	heavyCall      = perps.Heavy(executeCall, 0)
)

// trades reports whether an order executes a trade. Both calls that do begin with the same arguments.
func (s *spec) trades() bool {
	return s.To == perps.Address && (shapedLike(s.Data, executeCall) || shapedLike(s.Data, heavyCall))
}

func shapedLike(data, call []byte) bool {
	return len(data) == len(call) && bytes.HasPrefix(data, call[:selectorSize])
}

func argument(data []byte, i int) common.Hash {
	return common.Hash(data[selectorSize+i*common.HashLength:])
}

// lookUp reads a Solidity mapping of the contract at a block.
func (f *chainFacts) lookUp(at place, mapping byte, keys ...common.Hash) common.Hash {
	slot := common.Hash{common.HashLength - 1: mapping}
	for _, key := range keys {
		slot = crypto.Keccak256Hash(key[:], slot[:])
	}
	return f.read(word{perps.Address, history.Storage, slot}, at)
}

// view returns what one of the contract's getters returns at a block.
func (f *chainFacts) view(data []byte, at place) (result common.Hash, known bool) {
	switch {
	case shapedLike(data, priceCall):
		return f.lookUp(at, priceMapping, argument(data, 0)), true
	case shapedLike(data, collateralCall):
		return f.lookUp(at, collateralMapping, argument(data, 0)), true
	case shapedLike(data, fillsCall):
		position := f.lookUp(at, positionMapping, argument(data, 0), argument(data, 1))
		return common.BytesToHash(position[:fillsBytes]), true
	case shapedLike(data, positionCall):
		position := f.lookUp(at, positionMapping, argument(data, 0), argument(data, 1))
		if int8(position[fillsBytes]) < 0 {
			result = common.MaxHash
		}
		copy(result[fillsBytes:], position[fillsBytes:])
		return result, true
	}
	return result, false
}

// holds says whether every condition is true at a block.
func (f *chainFacts) holds(conditions []condition, at place) truth {
	all := isTrue
	for _, c := range conditions {
		got, known := f.view(c.Data, at)
		if !known || c.To != perps.Address || c.Word != 0 {
			all = unknowable
		} else if !satisfies(c.Op, compareWords(got, c.Value, c.Signed)) {
			return isFalse
		}
	}
	return all
}

func satisfies(op string, order int) bool {
	switch {
	case order < 0:
		return op == "lt" || op == "lte" || op == "ne"
	case order > 0:
		return op == "gt" || op == "gte" || op == "ne"
	}
	return op == "eq" || op == "lte" || op == "gte"
}

// succeeds says whether an order's call would run to its end at a block, given enough gas.
func (f *chainFacts) succeeds(s *spec, at place) truth {
	if !s.trades() {
		return unknowable
	}
	var zero common.Hash
	mark, size, limit := f.lookUp(at, priceMapping, argument(s.Data, 2)), argument(s.Data, 3), argument(s.Data, 4)
	side := compareWords(size, zero, true)
	withinLimit := limit == zero || compareWords(mark, limit, false) != side
	return truthOf(s.Value == zero && mark != zero && side != 0 && withinLimit)
}
