package test_test

import (
	"testing"

	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/core/vm/program"
	"github.com/ethereum/go-ethereum/rpc"

	"github.com/kestrel-perps/kestrel/client"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
)

func TestAVenueThatIgnoresASecondCallTradesEveryOrder(t *testing.T) {
	t.Parallel()
	for kind, start := range nodes {
		t.Run(kind, func(t *testing.T) {
			t.Parallel()
			tradeOnceATransaction(t, start(t))
		})
	}
}

func tradeOnceATransaction(t *testing.T, n *node) {
	// The venue logs the first call of a transaction, and does nothing in the others.
	const end = 12
	code := program.New().Push0().Op(vm.TLOAD).Push(end).Op(vm.JUMPI).Push(1).Push0().Op(vm.TSTORE).Push0().Push0().Op(vm.LOG0, vm.JUMPDEST)
	n.send(50, types.DynamicFeeTx{Data: program.New().ReturnViaCodeCopy(code.Bytes()).Bytes(), Gas: 500_000})
	n.mine()
	venue := must.Get(n.BlockReceipts(t.Context(), rpc.BlockNumberOrHashWithNumber(rpc.LatestBlockNumber)))[0].ContractAddress
	d := startGuarded(n, "--allow", venue.Hex())
	n.keepMining()
	orders := d.trades("trade", 10)
	for i := range orders {
		orders[i].To, orders[i].Preconditions = venue, nil
	}
	keys := d.submit(orders...)
	d.reach(client.Confirmed, keys...)
	for _, key := range keys {
		if o := must.Get(d.api.OrderWithLogs(d.ctx(), key)); len(o.Logs) != 1 {
			t.Errorf("%s is confirmed with %d logs, as member %d", key, len(o.Logs), o.Carrier.Place)
		}
	}
}
