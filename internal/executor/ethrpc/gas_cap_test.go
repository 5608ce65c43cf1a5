package ethrpc

import (
	"testing"

	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/params"

	"github.com/kestrel-perps/kestrel/internal/executor/check"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
)

// Bug 269.
func TestACapOnGasIsShownOnlyWhereATransactionOverItIsRefused(t *testing.T) {
	onEveryClient(t, func(t *testing.T, n *witnessNode) {
		answers := n.Confirm(t.Context(), n.head, check.CapQueries(testSigner))
		capped, _ := check.HasCap(answers)
		tx := priced(uint64(len(witnesses)), witness(gasLeft), nil)
		tx.Gas = params.MaxTxGas + 1
		err := n.direct.Client().Call(nil, "eth_sendRawTransaction", hexutil.Bytes(signed(must.Get(n.direct.ChainID(t.Context())).Uint64(), tx)))
		if capped != (err != nil) {
			t.Errorf("a cap is shown: %v, and the send gives %v", capped, err)
		}
	})
}
