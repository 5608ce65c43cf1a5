package perps_test

import (
	"math"
	"math/big"
	"slices"
	"testing"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/params"
	"github.com/ethereum/go-ethereum/rpc"

	"github.com/kestrel-perps/kestrel/internal/contracts"
	"github.com/kestrel-perps/kestrel/internal/lab/perps"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/gethtest"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
)

// The figures are those of Aave's and Uniswap's published bytecode. See journal/guard-contract.md.
func TestTheVenuesCostWhatPublishedOnesDoAloneAndInBatches(t *testing.T) {
	key := must.Get(crypto.GenerateKey())
	keeper := crypto.PubkeyToAddress(key.PublicKey)
	accounts := types.GenesisAlloc{perps.Address: {Code: perps.Code(), Storage: perps.Storage()}, contracts.LensAddress: {Code: contracts.LensCode()}}
	for address, c := range perps.Venue() {
		accounts[address] = types.Account{Code: c.Code, Storage: c.Storage}
	}
	node := gethtest.Start(t, gethtest.Options{Funded: []common.Address{keeper}, Contracts: accounts})
	var nonce uint64
	send := func(to *common.Address, gas uint64, data []byte) *types.Receipt {
		tx := types.MustSignNewTx(key, types.LatestSignerForChainID(big.NewInt(gethtest.ChainID)), &types.DynamicFeeTx{
			Nonce: nonce, GasTipCap: big.NewInt(params.GWei), GasFeeCap: big.NewInt(10 * params.GWei), Gas: gas, To: to, Data: data,
		})
		nonce++
		must.Do(t, node.Client.SendTransaction(t.Context(), tx))
		receipt := must.Get(node.Client.BlockReceipts(t.Context(), rpc.BlockNumberOrHashWithHash(node.Mine(), true)))[0]
		if receipt.Status != types.ReceiptStatusSuccessful {
			t.Fatalf("transaction %d reverted", nonce)
		}
		return receipt
	}
	guard := send(nil, params.MaxTxGas, contracts.DeployGuard(common.Address{1}, []common.Address{keeper})).ContractAddress

	const market = 7
	var traders uint32
	next := func() (trade, health contracts.Call) {
		traders++
		trader := common.BytesToAddress(crypto.Keccak256(big.NewInt(int64(traders)).Bytes()))
		return contracts.Call{To: perps.VenueAddress, Gas: perps.VenueGas, Data: perps.Execute(crypto.Keccak256Hash(trader[:]), trader, market, -5, 0)},
			contracts.Call{To: perps.VenueAddress, Gas: perps.VenueGas, Data: perps.Health(trader, market)}
	}
	nextSwap := func() (trade, _ contracts.Call) {
		traders++
		trader := common.BytesToAddress(crypto.Keccak256(big.NewInt(int64(traders)).Bytes()))
		data := perps.Execute(crypto.Keccak256Hash(trader[:]), trader, uint64(traders%perps.Pools), 5, 0)
		return contracts.Call{To: perps.PoolsAddress, Gas: perps.PoolsGas, Data: data}, contracts.Call{}
	}
	batchOf := func(next func() (trade, health contracts.Call), size int, checked bool) uint64 {
		c := contracts.Carrier{Reserve: contracts.ReserveFor(22_100)}
		for range size {
			trade, health := next()
			m := contracts.Member{Mark: contracts.Mark(slices.Repeat(crypto.Keccak256(trade.Data), 2)), Ticket: contracts.Ticket{Series: 1, Number: traders}, Until: math.MaxUint32, Call: trade}
			if checked {
				m.Conditions = []contracts.Condition{{Call: health, Accepts: contracts.Equal}}
				m.Conditions[0].Bound.SetUint64(perps.InitialPrice(market))
			}
			c.Members = append(c.Members, m)
		}
		receipt := send(&guard, params.MaxTxGas, must.Get(c.Encode()))
		for _, report := range must.Get(c.MemberReports(must.Get(contracts.ReportsOfLogs(guard, keeper, receipt.Logs)))) {
			if report.Outcome != contracts.Succeeded {
				t.Fatalf("a member is reported as %+v", report)
			}
		}
		return receipt.GasUsed / uint64(size)
	}
	batch := func(size int, checked bool) uint64 { return batchOf(next, size, checked) }
	views := func(count int) uint64 {
		var reading contracts.Reading
		for range count {
			_, health := next()
			reading.Views = append(reading.Views, contracts.View{Call: health, Words: 1})
		}
		return send(&contracts.LensAddress, params.MaxTxGas, must.Get(reading.Encode())).GasUsed / uint64(count)
	}
	batch(1, false) // This fills the tickets' slot.
	trade, health := next()
	weighed := func(size int) uint64 {
		var calls [][]byte
		for range size {
			trade, _ := next()
			calls = append(calls, trade.Data)
		}
		return must.Get(perps.Weigh(perps.VenueAddress, calls, params.MaxTxGas, 0)) / uint64(size)
	}
	plain := send(&trade.To, trade.Gas, trade.Data).GasUsed
	if alone := must.Get(perps.Weigh(perps.VenueAddress, [][]byte{trade.Data}, 0, 0)); alone != plain {
		t.Errorf("an order weighs %d gas, and used %d on a node", alone, plain)
	}
	if bare, guarded := weighed(40), batch(40, false); bare > guarded || guarded-bare > 6000 {
		t.Errorf("an order weighs %d gas in a bare batch, and used %d in a carrier", bare, guarded)
	}
	swap, _ := nextSwap()
	for _, c := range []struct {
		what           string
		gas, published uint64
	}{
		{"a health view", must.Get(node.Client.EstimateGas(t.Context(), ethereum.CallMsg{To: &health.To, Data: health.Data})), 124_785},
		{"120 health views", views(120), 33_875},
		{"a plain order", plain, 305_432},
		{"2 in a carrier", batch(2, false), 228_028},
		{"10", batch(10, false), 141_121},
		{"40", batch(40, false), 124_827},
		{"10 with their health", batch(10, true), 162_842},
		{"40 with their health", batch(40, true), 146_031},
		{"a plain swap", send(&swap.To, swap.Gas, swap.Data).GasUsed, 100_276},
		{"10 swaps over the pools in turn", batchOf(nextSwap, 10, false), 85_500},
		{"40 swaps", batchOf(nextSwap, 40, false), 65_300},
	} {
		ratio := float64(c.gas) / float64(c.published)
		t.Logf("%s: %d gas each, %.2f of the published contract's", c.what, c.gas, ratio)
		if math.Abs(ratio-1) > 0.1 {
			t.Fail()
		}
	}
}

func TestTheVenueEnforcesABoundOnHealth(t *testing.T) {
	const market = 7
	trade, health := perps.Execute(common.Hash{1}, common.Address{1}, market, -5, 0), int64(perps.InitialPrice(market))
	for least, reverts := range map[int64]bool{health: false, health + 1: true} {
		if _, err := perps.Weigh(perps.VenueAddress, [][]byte{perps.IfHealthy(trade, least)}, 0, 0); (err != nil) != reverts {
			t.Errorf("at a health of %d, a bound of %d gives %v", health, least, err)
		}
	}
}
