package chain

import (
	"math"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/holiman/uint256"

	"github.com/kestrel-perps/kestrel/internal/order"
)

// The OP Stack's fee oracle, and its functions that price a transaction by its size and by its gas.
var (
	feeOracle       = common.HexToAddress("0x420000000000000000000000000000000000000F")
	l1FeeUpperBound = crypto.Keccak256([]byte("getL1FeeUpperBound(uint256)"))[:4]
	operatorFee     = crypto.Keccak256([]byte("getOperatorFee(uint256)"))[:4]
)

const (
	// The oracle is asked about so many bytes and so much gas. Both fees rise no faster beyond those.
	sampleBytes, sampleGas = 1000, 1_000_000
	// EnvelopeBytes is more than a transaction adds to its data, with its mark.
	EnvelopeBytes = 200
	// l1FeeRise is how many times the L1 fee may rise while a call waits. Ethereum's base fee takes over a minute to double.
	l1FeeRise = 2
)

// Surcharge is the wei that a rollup charges beside gas. No transaction can cap it.
type Surcharge struct{ PerByte, PerGas, Flat uint64 }

// SurchargeQueries returns the reads for SurchargeOf.
func SurchargeQueries() []Query {
	ask := func(function []byte, argument uint64) Query {
		return Query{Kind: Call, Call: order.Call{To: feeOracle, Data: slices.Concat(function, uint256.NewInt(argument).PaddedBytes(common.HashLength))}}
	}
	return []Query{ask(l1FeeUpperBound, sampleBytes), ask(operatorFee, 0), ask(operatorFee, sampleGas)}
}

// ReadsSurcharge reports whether a query is one of those.
func (q *Query) ReadsSurcharge() bool {
	return q.Call.To == feeOracle && q.Words == 0 && !q.Simulates()
}

// SurchargeOf reads the oracle's answers. A chain without the oracle, or without one of its functions, is taken not to charge that fee.
func SurchargeOf(answers []Answer) (_ Surcharge, known bool) {
	var fees [3]uint64
	for i := range fees {
		switch a := &answers[i]; {
		case a.Status == Unknown || a.Short:
			return Surcharge{}, false
		case a.Status == Answered && len(a.Data) == common.HashLength:
			fees[i] = saturated(new(uint256.Int).SetBytes(a.Data))
		}
	}
	each := func(fee, units uint64) uint64 { return fee/units + min(fee%units, 1) }
	return Surcharge{PerByte: each(fees[0], sampleBytes), Flat: fees[1], PerGas: each(fees[2]-min(fees[1], fees[2]), sampleGas)}, true
}

// Most returns what to set aside for a call with so many bytes of data and this gas limit.
func (s Surcharge) Most(size int, gas uint64) uint64 {
	fee := new(uint256.Int).Mul(uint256.NewInt(s.PerByte), uint256.NewInt(l1FeeRise*uint64(size+EnvelopeBytes)))
	fee.Add(fee, new(uint256.Int).Mul(uint256.NewInt(s.PerGas), uint256.NewInt(gas)))
	return saturated(fee.AddUint64(fee, s.Flat))
}

func saturated(n *uint256.Int) uint64 {
	if n.IsUint64() {
		return n.Uint64()
	}
	return math.MaxUint64
}
