package simchain

import (
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/core/vm/program"
	"github.com/ethereum/go-ethereum/crypto"
)

var feeOracle = common.HexToAddress("0x420000000000000000000000000000000000000F")

// feeOracleCode prices an unsigned transaction's size as the OP Stack's getL1FeeUpperBound does, and gives zero for any other function.
func feeOracleCode(perByte uint64) []byte {
	const signatureBytes, selectorShift = 68, 224
	return program.New().
		Push(0).Op(vm.CALLDATALOAD).Push(selectorShift).Op(vm.SHR).Push(crypto.Keccak256([]byte("getL1FeeUpperBound(uint256)"))[:4]).Op(vm.EQ).
		Push(4).Op(vm.CALLDATALOAD).Push(signatureBytes).Op(vm.ADD, vm.MUL).Push(perByte).Op(vm.MUL).
		Push(0).Op(vm.MSTORE).Return(0, common.HashLength).Bytes()
}
