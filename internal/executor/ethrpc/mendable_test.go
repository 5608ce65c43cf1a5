package ethrpc

import (
	"slices"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/core/vm/program"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/ethclient"
	"github.com/holiman/uint256"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
	"github.com/kestrel-perps/kestrel/internal/order"
)

func TestAFailureIsMendableUnlessTheEarlierCallsRunAndLeaveItUntouched(t *testing.T) {
	for name, startNode := range map[string]func(testing.TB) realNode{"geth": startGeth, "anvil": startAnvil} {
		t.Run(name, func(t *testing.T) { testMendable(t, startNode(t)) })
	}
}

func testMendable(t *testing.T, node realNode) {
	const gas = 1_000_000
	watched, other, direct := common.Address{0xaa}, common.Address{0xbb}, must.Get(ethclient.Dial(node.url))
	// One contract returns the watched balance, and one reverts with it.
	for nonce, end := range []vm.OpCode{vm.RETURN, vm.REVERT} {
		code := program.New().Push(watched).Op(vm.BALANCE).Push(0).Op(vm.MSTORE).Push(common.HashLength).Push(0).Op(end).Bytes()
		tx := priced(uint64(nonce), common.Address{}, program.New().ReturnViaCodeCopy(code).Bytes())
		tx.To, tx.Gas = nil, gas
		must.Do(t, direct.Client().Call(nil, "eth_sendRawTransaction", hexutil.Bytes(signed(node.chainID, tx))))
	}
	returns, reverts := crypto.CreateAddress(testSigner, 0), crypto.CreateAddress(testSigner, 1)
	eventually(t, "they are mined", func() bool {
		node.mine()
		return len(must.Get(direct.CodeAt(t.Context(), reverts, nil))) > 0
	})
	c := start(t, profileOf(node.chainID), node.url)
	head := c.headAt(t, must.Get(direct.BlockNumber(t.Context())))
	pay := func(to common.Address) chain.Query {
		return chain.Query{From: testSigner, Call: order.Call{To: to, Value: uint256.Int{1}}, Gas: gas}
	}
	atLeast := func(value uint64) *order.Condition { return &order.Condition{Op: order.Gte, Value: uint256.Int{value}} }
	for name, test := range map[string]struct {
		to        common.Address
		condition *order.Condition
		earlier   []chain.Query
		mendable  bool
	}{
		"a false condition that they do not touch": {returns, atLeast(5), slices.Repeat([]chain.Query{pay(other)}, 256), false},
		"one whose value one of them changes":      {returns, atLeast(5), []chain.Query{pay(other), pay(watched)}, true},
		"one behind a call that does not run":      {returns, atLeast(5), []chain.Query{pay(reverts)}, true},
		"a condition that holds":                   {returns, atLeast(0), []chain.Query{pay(other)}, true},
		"a revert that they do not touch":          {reverts, nil, []chain.Query{pay(other)}, false},
		"one whose data one of them changes":       {reverts, nil, []chain.Query{pay(watched)}, true},
		"a call that runs":                         {returns, nil, []chain.Query{pay(other)}, true},
	} {
		q := chain.Query{Kind: chain.Mendable, Call: order.Call{To: test.to}, Gas: gas, Prelude: &chain.Prelude{Calls: test.earlier, Condition: test.condition, Start: head.Time + 1}}
		if a := c.Confirm(t.Context(), head.BlockRef, []chain.Query{q})[0]; a.Status != chain.Answered || a.Number.IsZero() == test.mendable {
			t.Errorf("%s: %+v", name, a)
		}
	}
}
