package published_test

import (
	"context"
	"math"
	"math/big"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"

	"github.com/kestrel-perps/kestrel/client"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
)

//go:generate node ../../internal/contracts/compile.cjs --in ../../examples/resolvers AaveV3Resolver.creation=../../test/published/testdata/aave-resolver.hex MorphoBlueResolver.creation=../../test/published/testdata/morpho-resolver.hex

// At fallenPrice, a loan of shallowDebt is sound after one repayment of mostRepaid, and one of deepDebt after three.
const mostRepaid, shallowDebt, deepDebt = 1000, 14_750, 15_000

// BenchmarkW2 is R7 on Aave through a watch, with examples/resolvers/AaveV3Resolver.sol. Half the loans need three liquidations.
func BenchmarkW2(b *testing.B) {
	onEachNode(b, func(b *testing.B, kind string, start func(*testing.B) *node) {
		b.Run("guarded", func(b *testing.B) { result[kind+"_w2"] = watchedCascade(start(b), true) })
		b.Run("plain", func(b *testing.B) { result[kind+"_w2_plain"] = watchedCascade(start(b), false) })
	})
}

type watchedStanding struct {
	// Armed is how long the watch took to find and arm every loan, which were all in old logs.
	Armed float64 `json:"armed_ms"`
	// First is that of each loan's first liquidation. Its calls are for each liquidation, of any turn.
	First standing `json:"first"`
	// NextBlocks counts the later liquidations by how many blocks each came after the one before.
	NextBlocks map[uint64]int `json:"next_blocks"`
	// Firsts counts the first liquidations in each block after the move, and Calls the providers' calls by method.
	Firsts []int          `json:"firsts"`
	Calls  map[string]int `json:"calls"`
}

// deployResolver takes its constructor's arguments as words.
func (n *node) deployResolver(name string, arguments ...common.Hash) common.Address {
	data := common.FromHex(strings.TrimSpace(string(must.Get(os.ReadFile("testdata/" + name + "-resolver.hex")))))
	for _, argument := range arguments {
		data = append(data, argument[:]...)
	}
	n.send(n.admin, types.DynamicFeeTx{Data: data, Gas: setupGas})
	return n.settle().ContractAddress
}

// watchUntilArmed adds a watch, and returns once so many subjects are armed.
func (n *node) watchUntilArmed(ctx context.Context, api *client.Client, definition client.WatchDefinition, subjects int) time.Duration {
	definition.ChainID = n.chainID()
	must.Get(api.AddWatch(ctx, definition))
	added := time.Now()
	n.mineUntil("every loan is armed", func() bool { return must.Get(api.Watch(ctx, definition.Name)).Subjects.Armed == subjects })
	return time.Since(added)
}

var aaveEvents = []string{
	"Borrow(address indexed reserve, address user, address indexed borrower, uint256 amount, uint8 mode, uint256 rate, uint16 indexed referral)",
	"Repay(address indexed reserve, address indexed borrower, address indexed repayer, uint256 amount, bool useATokens)",
	"LiquidationCall(address indexed collateral, address indexed debt, address indexed borrower, uint256 repaid, uint256 seized, address liquidator, bool receiveAToken)",
}

func watchedCascade(n *node, guarded bool) (s watchedStanding) {
	ctx, cancel := context.WithTimeout(n.b.Context(), 3*patience)
	defer cancel()
	debts := make([]int64, *orders)
	for i := range debts {
		debts[i] = [...]int64{shallowDebt, deepDebt}[i%2]
	}
	l, p := lend(n, debts), n.startProviders()
	definition := client.WatchDefinition{Name: "aave", Contract: l.spender, Events: aaveEvents, Subject: []string{"borrower"}}
	definition.Resolver = n.deployResolver("aave", common.BytesToHash(l.spender[:]), common.BigToHash(units(mostRepaid, 8)))
	fall, api := l.prepareFall(0, fallenPrice), startCluster(ctx, n, l.venue, route{rpc: p.urls, guarded: guarded})
	s.Armed = float64(n.watchUntilArmed(ctx, api, definition, len(debts)).Milliseconds())
	n.rest(ctx, api, venue{})

	fall.send()
	movedIn, madeAt, trades, made, gas := n.head()+1, map[uint64]time.Time{}, map[common.Address][]uint64{}, 0, uint64(0)
	const quietBlocks = 4 // A liquidation too many would come in these.
	lastIn := movedIn
	n.mineUntil("the liquidations have ended", func() bool {
		head := n.head()
		if madeAt[head] = time.Now(); head == movedIn {
			p.take()
		}
		firsts, filled := len(trades), uint64(0)
		for _, receipt := range n.receipts(head) {
			traders := l.traders(receipt)
			if receipt.Status != types.ReceiptStatusSuccessful {
				n.b.Errorf("the transaction %s has reverted", receipt.TxHash)
			}
			for _, trader := range traders {
				trades[trader], made, lastIn = append(trades[trader], head), made+1, head
			}
			gas, filled = gas+receipt.GasUsed*uint64(min(len(traders), 1)), filled+receipt.GasUsed
		}
		if head > movedIn {
			s.Firsts, s.First.Fill = append(s.Firsts, len(trades)-firsts), append(s.First.Fill, 100*filled / *blockGas)
		}
		return made >= 2*len(debts) && head >= lastIn+quietBlocks || head > movedIn && time.Since(madeAt[movedIn]) > landingLimit
	})
	used := p.take()
	s.First.CallsPerOrder, s.First.Refused = math.Round(100*float64(used.calls-used.refused)/float64(made))/100, used.refused

	var waits []time.Duration
	s.NextBlocks, s.Calls = map[uint64]int{}, used.methods
	for trader, o := range l.orders {
		blocks := trades[trader]
		data := must.Get(n.CallContract(ctx, ethereum.CallMsg{To: &o.Trigger.To, Data: o.Trigger.Data}, nil))
		if health := new(big.Int).SetBytes(data[32*o.Trigger.Word:]); health.Cmp(o.Trigger.Value.Big()) < 0 || len(blocks) != 1 && len(blocks) != 3 {
			n.b.Fatalf("%s was liquidated in the blocks %v, and has the health %s", trader, blocks, health)
		}
		waits = append(waits, madeAt[blocks[0]].Sub(madeAt[movedIn]))
		for i := 1; i < len(blocks); i++ {
			s.NextBlocks[blocks[i]-blocks[i-1]]++
		}
	}
	s.First.judge(len(debts), waits, gas*uint64(len(debts))/uint64(made))
	return s
}
