package ethrpc

import (
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/holiman/uint256"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/contracts"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/gethtest"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
	"github.com/kestrel-perps/kestrel/internal/order"
)

// Bug 226.
func TestAKeeperThatRefusesItsRefundHidesNoMembersRecord(t *testing.T) {
	const keepersSlot = 2
	guard, keeper, delegate := common.Address{0x9d}, common.Address{0xee}, common.Address{0xde}
	listed := crypto.Keccak256Hash(common.LeftPadBytes(keeper[:], common.HashLength), common.LeftPadBytes([]byte{keepersSlot}, common.HashLength))
	node := gethtest.Start(t, gethtest.Options{Contracts: types.GenesisAlloc{
		guard:    {Code: contracts.GuardCode(), Storage: map[common.Hash]common.Hash{listed: {31: 1}}},
		keeper:   {Code: types.AddressToDelegation(delegate), Balance: common.Big256},
		delegate: {Code: revertingCode},
	}})
	c := start(t, profileOf(gethtest.ChainID), node.URL)
	carrier := contracts.Carrier{Members: []contracts.Member{
		{Ticket: contracts.Ticket{Series: 1}, Until: 1 << 39, Call: contracts.Call{To: delegate, Gas: 50_000}, Value: uint256.Int{5}},
	}}
	call := order.Call{To: guard, Value: carrier.Value(), Data: must.Get(carrier.Encode())}
	answer := c.Read(t.Context(), c.headAt(t, 0).BlockRef, []chain.Query{{Kind: chain.Call, Carrier: true, From: keeper, Call: call, Gas: 1_000_000}})[0]
	if reports, _ := contracts.ReportsOfCall(answer.Data); len(reports) != 1 || reports[0].Outcome != contracts.Reverted {
		t.Errorf("the answer is %+v", answer)
	}
}
