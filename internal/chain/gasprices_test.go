package chain_test

import (
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core"
	"github.com/ethereum/go-ethereum/params"
	"github.com/holiman/uint256"

	"github.com/kestrel-perps/kestrel/internal/chain"
)

func TestTheFloorOfGasIsThatOfGoEthereum(t *testing.T) {
	data := append(make([]byte, 700), 1, 2, 3)
	for id, rules := range map[uint64]params.Rules{1: {}, 11155111: {IsAmsterdam: true}, 560048: {IsAmsterdam: true}} {
		profile, _, _ := chain.DefaultProfile(id)
		want, err := core.FloorDataGas(rules, common.Address{1}, &common.Address{2}, new(uint256.Int), data, nil)
		if got := profile.GasPrices().Floor(data); err != nil || got != want {
			t.Errorf("on chain %d it is %d, want %d (%v)", id, got, want, err)
		}
	}
}

func TestABlockOfBSCIsFullWithoutItsReservedShare(t *testing.T) {
	for id, full := range map[uint64]bool{1: false, 56: true} {
		profile, _, _ := chain.DefaultProfile(id)
		if spare := profile.Spare(52_200_000, 55_000_000); (spare == 0) != full {
			t.Errorf("on chain %d it has %d gas to spare", id, spare)
		}
	}
}
