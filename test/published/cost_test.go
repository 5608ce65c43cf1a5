package published_test

import (
	"bytes"
	"math"
	"math/big"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/core/vm/program"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/params"

	"github.com/kestrel-perps/kestrel/client"
	"github.com/kestrel-perps/kestrel/internal/contracts"
	"github.com/kestrel-perps/kestrel/internal/lab/carried"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
)

// cost is what the chain shows of one cascade.
type cost struct {
	// Gas counts every transaction after the price move, also one that traded nothing.
	Gas          uint64 `json:"gas_per_order"`
	Transactions int    `json:"transactions"`
	// Blocks runs from the price move to the last trade, and Fill has the percentage of each one's gas that was used.
	Blocks uint64   `json:"blocks"`
	Fill   []uint64 `json:"fill"`
}

// tally reads the blocks after a price move. It also returns, for each trader, the transaction of each trade.
func (n *node) tally(v venue, crashedIn uint64, guarded bool) (paid cost, trades map[common.Address][]common.Hash) {
	trades, triggers := map[common.Address][]common.Hash{}, map[string]*client.Condition{}
	for _, o := range v.orders {
		triggers[string(o.Data)] = o.Trigger
	}
	for number, head := crashedIn+1, n.head(); number <= head; number++ {
		block := must.Get(n.BlockByNumber(n.b.Context(), new(big.Int).SetUint64(number)))
		paid.Gas += block.GasUsed()
		paid.Transactions += len(block.Transactions())
		paid.Fill = append(paid.Fill, 100*block.GasUsed()/block.GasLimit())
		for i, receipt := range n.receipts(number) {
			traders := v.traders(receipt)
			for _, trader := range traders {
				trades[trader], paid.Blocks = append(trades[trader], receipt.TxHash), number-crashedIn
			}
			if guarded && len(traders) > 0 {
				n.requireTriggers(block.Transactions()[i], triggers)
			}
		}
	}
	paid.Gas, paid.Fill = paid.Gas/uint64(len(v.orders)), paid.Fill[:paid.Blocks]
	return paid, trades
}

func (v venue) traders(receipt *types.Receipt) (traders []common.Address) {
	for _, log := range receipt.Logs {
		if len(log.Topics) > v.traderTopic && log.Topics[0] == v.event {
			traders = append(traders, common.BytesToAddress(log.Topics[v.traderTopic][:]))
		}
	}
	return traders
}

// requireTriggers wants each member of a carrier to check its order's trigger on chain, unless the venue enforces it. triggers has those by the order's calldata.
func (n *node) requireTriggers(carrier *types.Transaction, triggers map[string]*client.Condition) {
	for place, member := range must.Get(carried.Decode(carrier.Data())).Members {
		want := triggers[string(member.Call.Data)]
		isTrigger := func(c carried.Condition) bool {
			readsIt := c.To == want.To && bytes.Equal(c.Data, want.Data) && c.Word == uint64(want.Word)
			return readsIt && c.Op() == string(want.Op) && c.Bound == common.BigToHash(want.Value.Big())
		}
		if want == nil || slices.ContainsFunc(member.Conditions, isTrigger) == want.Enforced {
			n.b.Fatalf("member %d of %s does not carry what its order's trigger asks for", place, carrier.Hash())
		}
	}
}

// guardCost is the gas that the guard adds to each call of a batch, with the calldata that it needs.
type guardCost struct {
	Member uint64 `json:"gas_per_member"`
	// Condition is what a condition adds to that, beyond the gas that its view uses.
	Condition uint64 `json:"gas_per_condition"`
}

// weighGuard carries 40 calls to a contract that has no storage, and so uses the same gas in a batch as alone.
func weighGuard(n *node) guardCost {
	const size, memory = 40, 1 << 16 // Touching that memory lifts a transaction above the least that its calldata costs.
	code := program.New().Push(memory).Op(vm.MLOAD).Return(0, common.HashLength).Bytes()
	keeper := newAccount()
	n.fund(units(10, 18), keeper.address)
	n.send(n.admin, types.DynamicFeeTx{Data: program.New().ReturnViaCodeCopy(code).Bytes(), Gas: smallGas})
	target := n.settle().ContractAddress
	guard := n.deployGuard(keeper.address)
	weigh := func(to common.Address, data []byte) uint64 {
		n.send(keeper, types.DynamicFeeTx{To: &to, Data: data, Gas: setupGas})
		receipt := n.settle()
		for _, log := range receipt.Logs {
			if outcome := must.Get(carried.DecodeRecord(log.Data)).Outcome; outcome != carried.Succeeded {
				n.b.Fatal("a member is reported as", outcome)
			}
		}
		return receipt.GasUsed - params.TxGas
	}

	pool := contract{abi: n.artifact(aavePackage, "Pool").ABI}
	call := contracts.Call{To: target, Gas: smallGas, Data: pool.data("liquidationCall", target, guard, keeper.address, plenty, false)}
	view := contracts.Call{To: target, Gas: smallGas, Data: pool.data("getUserAccountData", keeper.address)}
	ticket := contracts.Ticket{Series: math.MaxUint64}
	carry := func(conditions ...contracts.Condition) uint64 {
		carrier := contracts.Carrier{Reserve: contracts.ReserveFor(params.SstoreSetGas + params.ColdSloadCostEIP2929)}
		for range size {
			ticket.Number++
			mark := contracts.Mark(slices.Repeat(crypto.Keccak256(call.Data), 2))
			carrier.Members = append(carrier.Members, contracts.Member{Mark: mark, Ticket: ticket, Until: math.MaxUint32, Call: call, Conditions: conditions})
		}
		return weigh(guard, must.Get(carrier.Encode())) / size
	}
	// Six carriers share a slot of tickets, and the first pays for it.
	const carriers = 256 / size
	var bare, all uint64
	for range carriers {
		bare = carry()
		all += bare
	}
	carry() // It begins the next slot.
	checked := carry(contracts.Condition{Call: view, Accepts: contracts.Equal})
	return guardCost{Member: all/carriers - weigh(target, call.Data), Condition: checked - bare - weigh(target, nil)}
}
