package ethrpc

import (
	"math/big"
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
)

func TestACallSeesTheTimeThatItNames(t *testing.T) {
	onEveryClient(t, func(t *testing.T, n *witnessNode) {
		now := must.Get(n.direct.HeaderByHash(t.Context(), n.head.Hash)).Time
		for _, then := range []uint64{now - 60, now + 60} {
			plain := probeOf(punctual)
			plain.Call.Data = common.BigToHash(new(big.Int).SetUint64(then)).Bytes()
			right, wrong := plain, plain
			right.Time, wrong.Time = then, then+1
			got := n.Confirm(t.Context(), n.head, []chain.Query{plain, right, wrong})
			if got[0].Status != chain.Reverted || got[1].Status != chain.Answered || got[2].Status != chain.Unknown || got[2].Limit != chain.FailsThen {
				t.Errorf("for %d at %d: %+v", then, now, got)
			}
		}
	})
}
