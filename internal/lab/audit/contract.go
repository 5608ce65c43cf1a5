package audit

import (
	"bytes"
	"math/big"
	"slices"
	"time"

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
	healthCall     = perps.Health(common.Address{}, 0)
	executeCall    = perps.Execute(common.Hash{}, common.Address{}, 0, 0, 0)
	heavyCall      = perps.Heavy(executeCall, 0)
	ifHealthyCall  = perps.IfHealthy(executeCall, 0)
)

// trades reports whether an order executes a trade. All calls that do begin with the same arguments.
func (s *spec) trades() bool {
	return s.To == perps.PullAddress && s.Append != feed{} && shapedLike(s.Data, executeCall) ||
		(s.To == perps.VenueAddress || s.To == perps.PoolsAddress) && shapedLike(s.Data, executeCall) ||
		s.To == perps.VenueAddress && shapedLike(s.Data, ifHealthyCall) ||
		s.To == perps.Address && (shapedLike(s.Data, executeCall) || shapedLike(s.Data, heavyCall))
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

// health is the venue's view of a position: its market's price plus its trader's collateral, in two's complement.
func (f *chainFacts) health(data []byte, at place) common.Hash {
	price, collateral := f.lookUp(at, priceMapping, argument(data, 1)), f.lookUp(at, collateralMapping, argument(data, 0))
	return common.BigToHash(new(big.Int).Add(price.Big(), collateral.Big())) // It drops the carry.
}

// valueOf returns the word that a condition reads at a block, and whether its call runs.
func (s *story) valueOf(c *condition, at place) (got common.Hash, runs truth) {
	runs = unknowable
	switch {
	case c.Word != 0:
	case c.To == perps.PullAddress && shapedLike(c.Data, priceCall):
		got, runs = s.pulledPrice(c.Append, argument(c.Data, 0), at)
	case c.To == perps.VenueAddress && shapedLike(c.Data, healthCall):
		got, runs = s.chain.health(c.Data, at), isTrue
	case c.To == perps.Address, c.To == perps.VenueAddress && shapedLike(c.Data, priceCall):
		if word, known := s.chain.view(c.Data, at); known {
			got, runs = word, isTrue
		}
	}
	return got, runs
}

// holds says whether every one of some of an order's conditions is true at a block.
func (s *story) holds(conditions []condition, at place) truth {
	all := isTrue
	for _, c := range conditions {
		got, runs := s.valueOf(&c, at)
		if runs == isTrue {
			runs = truthOf(satisfies(c.Op, compareWords(got, c.Value, c.Signed)))
		}
		all = min(all, runs)
	}
	return all
}

func (s *spec) fetches() bool {
	appends := func(c condition) bool { return c.Append != feed{} }
	return s.Append != feed{} || slices.ContainsFunc(slices.Concat(s.Trigger, s.Preconditions, s.Postconditions), appends)
}

// pulledPrice returns a market's price in a feed, and whether the pull-oracle contract takes it at a block.
// Of all that sources have served, only the bytes that were journaled with the order's call are known.
func (s *story) pulledPrice(from feed, market common.Hash, at place) (price common.Hash, taken truth) {
	if from != s.spec.Append || len(s.last.Appended) == 0 {
		return price, unknowable
	}
	update, signed := perps.DecodeUpdate(s.last.Appended)
	if !signed || market.Big().Uint64() != update.Market {
		return price, isFalse
	}
	// A block's timestamp is the second in which it was begun, and it is made a moment later.
	switch late := time.Unix(0, s.chain.blocks[at].made).Sub(time.Unix(int64(update.Time), 0)) - perps.MaxPriceAge; {
	case late >= 2*time.Second:
		return price, isFalse
	case late >= time.Second:
		return price, unknowable
	}
	return common.BigToHash(new(big.Int).SetUint64(update.Price)), isTrue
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
func (s *story) succeeds(at place) truth {
	q := s.spec
	if !q.trades() {
		return unknowable
	}
	var zero common.Hash
	mark, size, limit := s.chain.lookUp(at, priceMapping, argument(q.Data, 2)), argument(q.Data, 3), argument(q.Data, 4)
	if q.To == perps.PullAddress {
		var taken truth
		if mark, taken = s.pulledPrice(q.Append, argument(q.Data, 2), at); taken != isTrue {
			return taken
		}
	}
	if shapedLike(q.Data, ifHealthyCall) { // Its trader and market are one word further on than in the view's call.
		if health := s.chain.health(q.Data[common.HashLength:], at); compareWords(health, argument(q.Data, 5), true) < 0 {
			return isFalse
		}
	}
	side := compareWords(size, zero, true)
	withinLimit := limit == zero || compareWords(mark, limit, false) != side
	return truthOf(q.Value == zero && mark != zero && side != 0 && withinLimit)
}
