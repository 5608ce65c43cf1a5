package published_test

import (
	"context"
	"flag"
	"math"
	"math/big"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"

	"github.com/kestrel-perps/kestrel/client"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
)

//go:generate node ../../internal/contracts/compile.cjs --in ../../examples/resolvers AaveV3Resolver.creation=../../test/published/testdata/aave-resolver.hex MorphoBlueResolver.creation=../../test/published/testdata/morpho-resolver.hex

var loans = flag.Int("loans", 40_000, "the loans that W1's watch finds. Its crash crosses -orders of them.")

// At fallenPrice, a loan of shallowDebt is sound after one repayment of mostRepaid, and one of deepDebt after three.
const mostRepaid, soundDebt, shallowDebt, deepDebt = 1000, 10_000, 14_750, 15_000

var turnsOf = map[int64]int{soundDebt: 0, shallowDebt: 1, deepDebt: 3}

// BenchmarkW1 has a watch find Aave's loans in old logs, while new ones are opened. The price then crashes, and the follower is killed at the peak.
func BenchmarkW1(b *testing.B) {
	onEachNode(b, func(b *testing.B, kind string, start func(*testing.B) *node) {
		w := watchAave(start(b), watchedDebts(*loans, *orders), true)
		found := w.find(true)
		result[kind+"_w1"] = map[string]any{"found": found, "at_rest": w.rest(), "crash": w.crash(true)}
	})
}

// BenchmarkW2 is R7 on Aave through a watch, with examples/resolvers/AaveV3Resolver.sol. Half the loans need three liquidations.
func BenchmarkW2(b *testing.B) {
	onEachNode(b, func(b *testing.B, kind string, start func(*testing.B) *node) {
		run := func(b *testing.B, guarded bool) watchedStanding {
			w := watchAave(start(b), watchedDebts(*orders, *orders), guarded)
			w.find(false)
			return w.crash(false)
		}
		b.Run("guarded", func(b *testing.B) { result[kind+"_w2"] = run(b, true) })
		b.Run("plain", func(b *testing.B) { result[kind+"_w2_plain"] = run(b, false) })
	})
}

// watchedDebts spreads the risky ones evenly among the sound.
func watchedDebts(all, risky int) []int64 {
	debts := slices.Repeat([]int64{soundDebt}, all)
	for i := range risky {
		debts[i*all/risky] = [...]int64{shallowDebt, deepDebt}[i%2]
	}
	return debts
}

// watchedAave is a cluster behind providers, beside loans that it has yet to be told of.
type watchedAave struct {
	*node
	lender
	ctx        context.Context
	debts      []int64
	fall       fall
	providers  *providers
	api        *client.Client
	definition client.WatchDefinition
}

func watchAave(n *node, debts []int64, guarded bool) *watchedAave {
	w := &watchedAave{node: n, lender: lend(n, debts), ctx: n.b.Context(), debts: debts, providers: n.startProviders()}
	n.b.Logf("%d loans lie in %d blocks, after %s", len(debts), n.head(), n.b.Elapsed())
	w.providers.resolver = n.deployOwn("aave-resolver", common.BytesToHash(w.spender[:]), common.BigToHash(units(mostRepaid, 8)))
	w.definition = client.WatchDefinition{Name: "aave", Contract: w.spender, Resolver: w.providers.resolver, Subject: []string{"borrower"}, Events: []string{
		"Borrow(address indexed reserve, address user, address indexed borrower, uint256 amount, uint8 mode, uint256 rate, uint16 indexed referral)",
		"Repay(address indexed reserve, address indexed borrower, address indexed repayer, uint256 amount, bool useATokens)",
		"LiquidationCall(address indexed collateral, address indexed debt, address indexed borrower, uint256 repaid, uint256 seized, address liquidator, bool receiveAToken)",
	}}
	w.fall = w.prepareFall(0, fallenPrice)
	w.api = startCluster(w.ctx, n, w.venue, route{rpc: w.providers.urls, guarded: guarded})
	return w
}

// asked is what the providers were asked in some time.
type asked struct {
	Seconds float64        `json:"seconds"`
	Calls   map[string]int `json:"calls"`
	// Resolves are the resolver's part of the eth_calls, and Subjects is how many they asked about, on all endpoints together.
	Resolves   int     `json:"resolves"`
	Subjects   int     `json:"subjects"`
	QuotaShare float64 `json:"quota_share"`
}

func (p *providers) account(used usage) asked {
	seconds := time.Since(used.since).Seconds()
	return asked{math.Round(10*seconds) / 10, used.methods, used.resolves, used.subjects, math.Round(1000*float64(used.units)/seconds/p.quota) / 1000}
}

// arming has, for each loan that was opened meanwhile, the time from its block until it was armed.
type arming struct {
	asked
	NewLoans []int64 `json:"new_loan_ms,omitempty"`
}

// mineLoans makes blocks until a condition holds. If it opens loans, that is one in every other block.
func (w *watchedAave) mineLoans(what string, opens bool, done func() bool) (a arming) {
	var timers sync.WaitGroup
	var mu sync.Mutex
	var opened []common.Address
	w.mineUntil(what, func() bool {
		if len(opened) == 0 {
			ended := done()
			if opens && !ended {
				opened, w.unmined = w.borrowers.open([]int64{soundDebt}), nil
				w.loans, w.debts = append(w.loans, opened...), append(w.debts, soundDebt)
			}
			return ended
		}
		borrower, minedAt := opened[0], time.Now()
		opened = nil
		timers.Go(func() {
			for ; w.ctx.Err() == nil && time.Since(minedAt) < patience; time.Sleep(10 * time.Millisecond) {
				if s, err := w.api.Subject(w.ctx, w.definition.Name, borrower.Hex()); err == nil && s.Subject.State == "armed" {
					break
				}
			}
			mu.Lock()
			defer mu.Unlock()
			a.NewLoans = append(a.NewLoans, time.Since(minedAt).Milliseconds())
		})
		return false
	})
	a.asked = w.providers.account(w.providers.take())
	timers.Wait()
	return a
}

// find adds the watch, and returns once every loan is armed. Its time is to within two blocks.
func (w *watchedAave) find(opens bool) arming {
	w.definition.ChainID = w.chainID()
	w.providers.take()
	must.Get(w.api.AddWatch(w.ctx, w.definition))
	found := w.mineLoans("every loan is armed", opens, func() bool { return must.Get(w.api.Watch(w.ctx, w.definition.Name)).Subjects.Armed == len(w.loans) })
	w.node.rest(w.ctx, w.api, venue{})
	return found
}

func (w *watchedAave) rest() arming {
	const blocks = 16
	w.providers.take()
	last := w.head() + blocks
	return w.mineLoans("the book has rested", true, func() bool { return w.head() >= last })
}

type watchedStanding struct {
	// First is that of each loan's first liquidation. Its calls are for each liquidation, of any turn.
	First standing `json:"first"`
	// All is the time until the last liquidation, beside its floor.
	All      float64 `json:"all_ms"`
	AllFloor float64 `json:"all_floor_ms"`
	// NextBlocks counts the later liquidations by how many blocks each came after the one before.
	NextBlocks map[uint64]int `json:"next_blocks"`
	// Firsts counts the first liquidations in each block after the move.
	Firsts []int `json:"firsts"`
	Asked  asked `json:"asked"`
}

// crash lets the price fall, and requires that each loan has exactly the liquidations that it needs. The follower may be killed once a tenth have had one.
func (w *watchedAave) crash(kills bool) (s watchedStanding) {
	wanted := 0
	for _, debt := range w.debts {
		wanted += turnsOf[debt]
	}
	w.fall.send()
	movedIn, madeAt, trades, made, gas := w.head()+1, map[uint64]time.Time{}, map[common.Address][]uint64{}, 0, uint64(0)
	const quietBlocks = 4 // A liquidation too many would come in these.
	lastIn := movedIn
	w.mineUntil("the liquidations have ended", func() bool {
		head := w.head()
		if madeAt[head] = time.Now(); head == movedIn {
			w.providers.take()
		}
		firsts, filled := len(trades), uint64(0)
		for _, receipt := range w.receipts(head) {
			traders := w.traders(receipt)
			if receipt.Status != types.ReceiptStatusSuccessful {
				w.b.Errorf("the transaction %s has reverted", receipt.TxHash)
			}
			for _, trader := range traders {
				trades[trader], made, lastIn = append(trades[trader], head), made+1, head
			}
			gas, filled = gas+receipt.GasUsed*uint64(min(len(traders), 1)), filled+receipt.GasUsed
		}
		if head > movedIn {
			s.Firsts, s.First.Fill = append(s.Firsts, len(trades)-firsts), append(s.First.Fill, 100*filled / *blockGas)
		}
		if kills && 10*len(trades) >= len(w.fall.crosses) {
			kills = false
			must.Do(w.b, w.cluster.Kill(must.Get(w.api.Chain(w.ctx, w.definition.ChainID)).Followers[0]))
		}
		return made >= wanted && head >= lastIn+quietBlocks
	})
	used := w.providers.take()
	s.First.CallsPerOrder, s.First.Refused = math.Round(100*float64(used.calls-used.refused)/float64(made))/100, used.refused
	s.All, s.AllFloor = float64(madeAt[lastIn].Sub(madeAt[movedIn]).Milliseconds()), float64(floorOf(gas).Milliseconds())

	var waits []time.Duration
	s.NextBlocks, s.Asked = map[uint64]int{}, w.providers.account(used)
	for i, trader := range w.loans {
		blocks := trades[trader]
		if len(blocks) != turnsOf[w.debts[i]] || len(blocks) > 0 && !w.isSound(trader) {
			w.b.Fatalf("%s, who owed %d, was liquidated in the blocks %v", trader, w.debts[i], blocks)
		}
		for turn, block := range blocks {
			if turn == 0 {
				waits = append(waits, madeAt[block].Sub(madeAt[movedIn]))
			} else {
				s.NextBlocks[block-blocks[turn-1]]++
			}
		}
	}
	s.First.judge(len(waits), waits, gas*uint64(len(waits))/uint64(made))
	return s
}

func (w *watchedAave) isSound(trader common.Address) bool {
	trigger := w.orders[trader].Trigger
	data := must.Get(w.CallContract(w.ctx, ethereum.CallMsg{To: &trigger.To, Data: trigger.Data}, nil))
	return new(big.Int).SetBytes(data[32*trigger.Word:]).Cmp(trigger.Value.Big()) >= 0
}
