package ethrpc

import (
	"encoding/json"
	"sync/atomic"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/order"
)

// Bug 510. A scripted block holds one gas.
func TestACarriersSurplusIsHalvedUntilTheEndpointAnswers(t *testing.T) {
	for name, c := range map[string]struct {
		takes, given uint64
		status       chain.Status
	}{
		"all of it": {8_000_000, 7_000_001, chain.Answered},
		"half":      {4_000_000, 3_000_001, chain.Answered},
		"none":      {1, 1, chain.Answered},
		"no call":   {0, 1, chain.Unknown},
	} {
		t.Run(name, func(t *testing.T) {
			var given atomic.Uint64
			client := startScripted(t, &script{reply: func(call scriptedCall) string {
				var message struct{ Gas hexutil.Uint64 }
				_ = json.Unmarshal(call.Params[0], &message) // Gas stays zero for any other call.
				if given.Store(uint64(message.Gas)); uint64(message.Gas) > c.takes {
					return `"error":{"code":-32000,"message":"not on this node"}`
				}
				return `"result":"0x01"`
			}})
			query := chain.Query{Kind: chain.Call, Carrier: true, From: testSigner, Call: order.Call{To: common.Address{0x9d}}, Gas: 7_000_001}
			if a := client.Read(t.Context(), genesis, []chain.Query{query})[0]; a.Status != c.status || given.Load() != c.given {
				t.Errorf("with %d gas it gets %+v", given.Load(), a)
			}
		})
	}
}
