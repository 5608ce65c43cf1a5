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
	"github.com/kestrel-perps/kestrel/internal/wire"
)

func TestTheSlotPricerMatchesItsSource(t *testing.T) {
	want := program.New().Push(0).Op(vm.SLOAD, vm.POP).
		Push(8).Op(vm.GAS).Sstore(0, 1).Op(vm.GAS, vm.SWAP1, vm.SUB, vm.SUB). // 8 is the cost of the measuring.
		Push(0).Op(vm.MSTORE).Return(0, common.HashLength).Bytes()
	if !bytes.Equal(slotPricer, want) {
		t.Errorf("slotPricer should be %x", want)
	}
}

func TestTheEchoMatchesItsSource(t *testing.T) {
	if want := program.New().Op(vm.GAS).Push(common.HashLength).Op(vm.MSTORE, vm.BASEFEE).Push(0).Op(vm.MSTORE).Return(0, 2*common.HashLength).Bytes(); !bytes.Equal(termsEcho, want) {
		t.Errorf("termsEcho should be %x", want)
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
	for source, code := range map[string][]byte{
		"0 0 0 CREATE 0 MSTORE 32 0 RETURN": createOne,
		"DUP1 BALANCE 0 MLOAD ADD 0 MSTORE 32 64 0 0 0 DUP6 GAS CALL POP POP 64 MLOAD 32 MLOAD ADD 32 MSTORE": addAccount,
		"64 0 RETURN": returnSums,
	} {
		if want := assemble(source); !bytes.Equal(code, want) {
			t.Errorf("%s should be %x", source, want)
		}
	}
}

func TestAFingerprintSumsUpTheBalancesAndNoncesOfItsBlock(t *testing.T) {
	onEveryClient(t, func(t *testing.T, n *witnessNode) {
		accounts := []common.Address{testSigner}
		for i := range byte(15) {
			accounts = append(accounts, common.Address{0xaa, i})
		}
		for _, block := range []uint64{0, n.head.Number} {
			at, number, want := order.BlockRef{Number: block}, new(big.Int).SetUint64(block), wire.Fingerprint{}
			must.Do(t, n.direct.Client().Call(&struct{ Hash *common.Hash }{&at.Hash}, "eth_getBlockByNumber", hexutil.Uint64(block), false))
			for _, account := range accounts {
				balance := uint256.MustFromBig(must.Get(n.direct.BalanceAt(t.Context(), account, number)))
				chain.AddAccount(&want, account, order.Nonce(must.Get(n.direct.NonceAt(t.Context(), account, number))), balance)
			}
			if got := n.Read(t.Context(), at, []chain.Query{{Kind: chain.Fingerprint, Accounts: accounts}})[0]; got.Fingerprint() != want {
				t.Errorf("at block %d it is %+v, want %v", block, got, want)
			}
		}
	})
}
