package ethrpc

import (
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
	"github.com/kestrel-perps/kestrel/internal/order"
)

func TestABlockNamesItsAncestorWithoutTheHistoryContract(t *testing.T) {
	onEveryClient(t, func(t *testing.T, n *witnessNode) {
		number := n.head.Number - 1
		var want struct{ Hash string }
		must.Do(t, n.direct.Client().Call(&want, "eth_getBlockByNumber", hexutil.Uint64(number), false))
		probe := chain.AncestorProbes(number)[1]
		got := n.Read(t.Context(), n.head, []chain.Query{{Kind: chain.Call, Call: order.Call{To: probe.To, Data: probe.Data}}})[0]
		if word, _ := probe.Read(got.Data); got.Status != chain.Answered || word.Bytes32() != common.HexToHash(want.Hash) {
			t.Errorf("it answers %+v for %s", got, want.Hash)
		}
	})
}
