package stops

import (
	"cmp"
	"math/big"

	"github.com/ethereum/go-ethereum/common"
)

// Feed is as in Watch.sol.
type Feed struct {
	Source string
	ID     string `abi:"id"`
}

// Condition is as in Watch.sol.
type Condition struct {
	To       common.Address
	Data     []byte
	Word     uint16
	Op       uint8
	Signed   bool
	Value    *big.Int
	ViewGas  uint32
	Enforced bool
	Append   Feed
}

// Order is as in Watch.sol. A nil number is zero.
type Order struct {
	To                   common.Address
	Data                 []byte
	Value                *big.Int
	GasLimit             uint64
	MaxFee               *big.Int
	Priority             uint8
	Trigger              Condition
	Preconditions        []Condition
	NotBefore, ExpiresAt uint64
	Append               Feed
	Intent               common.Hash
}

// Answer returns what a resolver would, as go-ethereum encodes it.
func Answer(owed bool, version uint64, o Order) []byte {
	for _, number := range []**big.Int{&o.Value, &o.MaxFee, &o.Trigger.Value} {
		*number = cmp.Or(*number, new(big.Int))
	}
	data, err := ResolverABI.Methods["resolve"].Outputs.Pack(owed, wide(version), o)
	if err != nil {
		panic(err)
	}
	return data
}
