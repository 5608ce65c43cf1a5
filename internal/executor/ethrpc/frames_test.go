package ethrpc

import (
	"bytes"
	"math"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/core/vm/program"
	"github.com/ethereum/go-ethereum/params"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/contracts"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/gethtest"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
	"github.com/kestrel-perps/kestrel/internal/order"
)

// nosyVenue counts its calls in storage and in transient storage. With data it reverts with all that it can see, so that its record has that.
func nosyVenue() []byte {
	p := program.New()
	p.Push(0).Op(vm.SLOAD).Push(1).Op(vm.ADD).Push(0).Op(vm.SSTORE)
	p.Push(0).Op(vm.TLOAD).Push(1).Op(vm.ADD).Push(0).Op(vm.TSTORE)
	p.Op(vm.CALLDATASIZE).Push(p.Size()+4).Op(vm.JUMPI, vm.STOP, vm.JUMPDEST)
	sights := [][]vm.OpCode{{vm.CALLER}, {vm.ORIGIN}, {vm.ORIGIN, vm.EXTCODESIZE}, {vm.GASPRICE}, {vm.BASEFEE}, {vm.GAS}, {vm.PUSH0, vm.SLOAD}, {vm.PUSH0, vm.TLOAD}}
	for i, sight := range sights {
		p.Op(sight...).Push(i * common.HashLength).Op(vm.MSTORE)
	}
	return p.Push(len(sights) * common.HashLength).Push(0).Op(vm.REVERT).Bytes()
}

func TestRunsThatShareACallGiveTheRecordsThatEachDoesApart(t *testing.T) {
	guard, keeper, venue := common.Address{0x9d}, common.Address{0xee}, common.Address{0x7e}
	run := func(limit, gas uint64, from common.Address) chain.Query {
		c := contracts.Carrier{Layout: contracts.Second}
		for i, data := range [][]byte{nil, nil, {1}} {
			call := contracts.Call{To: venue, Gas: limit, Data: data}
			c.Members = append(c.Members, contracts.Member{Mark: contracts.Mark{1}, Ticket: contracts.Ticket{Number: uint32(i + 1)}, Until: math.MaxUint32, Call: call})
		}
		return chain.Query{Kind: chain.Call, Carrier: true, From: from, Call: order.Call{To: guard, Data: must.Get(c.Encode())}, Gas: gas, Price: 10 * params.GWei}
	}
	for name, c := range map[string]struct {
		options gethtest.Options
		from    common.Address
		shares  bool
	}{
		"the usual cap":            {gethtest.Options{}, keeper, true},
		"a cap of a whole carrier": {gethtest.Options{GasCap: params.MaxTxGas}, keeper, false},
		"no keeper":                {gethtest.Options{}, venue, false},
	} {
		t.Run(name, func(t *testing.T) {
			c.options.Funded = []common.Address{keeper}
			c.options.Contracts = types.GenesisAlloc{
				guard: {Code: contracts.Second.GuardCode(), Storage: map[common.Hash]common.Hash{contracts.KeeperSlot(keeper): {31: 1}}}, venue: {Code: nosyVenue()},
			}
			client := start(t, profileOf(gethtest.ChainID), gethtest.Start(t, c.options).URL)
			at := client.headAt(t, 0).BlockRef
			queries := []chain.Query{run(1_000_000, params.MaxTxGas, c.from), run(16_300_000, 2*params.MaxTxGas, c.from), run(500_000, params.MaxTxGas, c.from)}
			apart := client.Read(t.Context(), at, queries)
			queries[1].Joins, queries[2].Joins = true, true
			for i, got := range client.Read(t.Context(), at, queries) {
				if want := apart[i]; got.Status != want.Status || !bytes.Equal(got.Data, want.Data) || (len(got.Data) > contracts.MaxCopy) != (c.from == keeper) {
					t.Errorf("run %d gives %+v, and apart %+v", i, got, want)
				}
			}
			if shared := client.remotes[0].apartUntil.Load() == nil; shared != c.shares || len(sharing([]*chain.Query{&queries[0], &queries[1], &queries[2]})) != 1 {
				t.Errorf("they have shared a call: %v", shared)
			}
		})
	}
}
