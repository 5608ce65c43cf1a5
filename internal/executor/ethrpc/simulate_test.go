package ethrpc

import (
	"bytes"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/core/vm/program"
)

func TestTheSlotPricerMatchesItsSource(t *testing.T) {
	want := program.New().Push(0).Op(vm.SLOAD, vm.POP).
		Push(8).Op(vm.GAS).Sstore(0, 1).Op(vm.GAS, vm.SWAP1, vm.SUB, vm.SUB). // 8 is the cost of the measuring.
		Push(0).Op(vm.MSTORE).Return(0, common.HashLength).Bytes()
	if !bytes.Equal(slotPricer, want) {
		t.Errorf("slotPricer should be %x", want)
	}
}
