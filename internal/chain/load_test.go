package chain_test

import (
	"reflect"
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

func TestALoadCountsEveryShardsGasAndOnlyOthersTips(t *testing.T) {
	own, second, third, stranger := common.Address{1}, common.Address{2}, common.Address{3}, common.Address{9}
	got := chain.LoadOf(chain.Head{BaseFee: 10, GasLimit: 1000, GasUsed: 700, Time: 5}, []chain.Payment{
		{From: stranger, Gas: 100}, // A rollup's own transactions pay nothing.
		{From: own, Gas: 100, Price: 99},
		{From: stranger, Gas: 100, Price: 13},
		{From: second, Gas: 100, Price: 99},
		{From: second, Gas: 100, Price: 50},
		{From: stranger, Gas: 100, Price: 17},
		{From: stranger, Gas: 100, Price: 13},
	}, map[common.Address]bool{own: true}, map[common.Address]int{second: 1, third: 2})
	want := &wire.Load{
		Time: 5, BaseFee: 10, GasLimit: 1000, GasUsed: 700, OurGas: 300, OtherShards: 1, ShardsTip: 40, ShardsTop: 89,
		Bids: []wire.Bid{{Tip: 7, Gas: 100}, {Tip: 3, Gas: 200}, {Gas: 100}},
	}
	if !reflect.DeepEqual(got, want) {
		t.Fatalf("%+v", got)
	}
}

func TestManyBidsAreMergedUnderTheirLowestTip(t *testing.T) {
	const count, gas = 1000, 21_000
	var payments []chain.Payment
	for tip := range uint64(count) {
		payments = append(payments, chain.Payment{Gas: gas, Price: tip})
	}
	bids, depth := chain.LoadOf(chain.Head{}, payments, nil, nil).Bids, uint64(0)
	for _, bid := range bids {
		if depth += bid.Gas; bid.Tip != count-depth/gas {
			t.Errorf("the tip at a depth of %d is %d", depth, bid.Tip)
		}
	}
	if len(bids) != 32 || depth != count*gas {
		t.Errorf("%d steps hold %d gas", len(bids), depth)
	}
}
