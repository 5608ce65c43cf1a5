package ethrpc

import (
	"bytes"
	"math/big"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/core/vm/program"
	"github.com/ethereum/go-ethereum/ethclient"
	"github.com/holiman/uint256"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
	"github.com/kestrel-perps/kestrel/internal/order"
)

func TestTheSlotPricerMatchesItsSource(t *testing.T) {
	want := program.New().Push(0).Op(vm.SLOAD, vm.POP).
		Push(8).Op(vm.GAS).Sstore(0, 1).Op(vm.GAS, vm.SWAP1, vm.SUB, vm.SUB). // 8 is the cost of the measuring.
		Push(0).Op(vm.MSTORE).Return(0, common.HashLength).Bytes()
	if !bytes.Equal(slotPricer, want) {
		t.Errorf("slotPricer should be %x", want)
	}
}

// Asked for the newest block while it adds the next, anvil answers from the state of the next. A node
// whose contract already holds the next block's number is in that state for good.
func TestASimulationShowsWorkThatIsDoneOnceABlock(t *testing.T) {
	node, upkeep := startAnvil(t), common.Address{0xcc}
	control := must.Get(ethclient.Dial(node.url)).Client()
	must.Do(t, control.Call(nil, "anvil_setCode", upkeep, hexutil.Bytes(program.New().Op(vm.NUMBER).Push(0).Op(vm.SSTORE).Bytes())))
	node.mine()
	must.Do(t, control.Call(nil, "anvil_setStorageAt", upkeep, common.Hash{}, common.Hash{31: 2}))
	c := start(t, profileOf(node.chainID), node.url)
	head := c.headAt(t, 1)
	series := &chain.Series{Start: head.Time + 1, Calls: []chain.Query{{From: testSigner, Gas: 100_000}}}
	series.Calls[0].Call.To = upkeep
	const withAWrite = 26_000
	if got := c.Read(t.Context(), head.BlockRef, []chain.Query{{Kind: chain.Simulate, Series: series}})[0]; len(got.Runs) != 1 || got.Runs[0].GasUsed < withAWrite {
		t.Fatalf("%+v", got)
	}
}

func TestTheFingerprintMatchesItsSource(t *testing.T) {
	each, last := assemble("DUP1 BALANCE SWAP1 EXTCODEHASH 32 SHR ADD 0 MLOAD ADD 0 MSTORE"), assemble("32 0 RETURN")
	if !bytes.Equal(addAccount, each) || !bytes.Equal(returnSum, last) {
		t.Errorf("they should be %x and %x", each, last)
	}
}

func TestAFingerprintFallsByTheFeesAndChangesWithCode(t *testing.T) {
	onEveryClient(t, func(t *testing.T, n *countingNode) {
		of := func(block uint64, accounts ...common.Address) uint256.Int {
			at := order.BlockRef{Number: block}
			must.Do(t, n.direct.Client().Call(&struct{ Hash *common.Hash }{&at.Hash}, "eth_getBlockByNumber", hexutil.Uint64(block), false))
			return n.Read(t.Context(), at, []chain.Query{{Kind: chain.Fingerprint, Accounts: accounts}})[0].Number
		}
		balance := func(block uint64) *uint256.Int {
			return uint256.MustFromBig(must.Get(n.direct.BalanceAt(t.Context(), testSigner, new(big.Int).SetUint64(block))))
		}
		before, after := of(0, testSigner, common.Address{0xaa}), of(n.head.Number, testSigner, common.Address{0xaa})
		if fees := new(uint256.Int).Sub(balance(0), balance(n.head.Number)); fees.IsZero() || !fees.Eq(new(uint256.Int).Sub(&before, &after)) {
			t.Errorf("after fees of %s, it has gone from %s to %s", fees, &before, &after)
		}
		if of(0, witness(0)) == of(n.head.Number, witness(0)) {
			t.Error("new code does not show")
		}
	})
}
