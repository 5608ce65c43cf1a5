package ethrpc

import (
	"strings"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/params"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/contracts"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/gethtest"
	"github.com/kestrel-perps/kestrel/internal/order"
)

// Bug 222.
func TestANodeWhoseCapIsUnderAWholeCarriersGasAnswersForNone(t *testing.T) {
	guard, keeper := common.Address{0x9d}, common.Address{0xee}
	listed := contracts.KeeperSlot(keeper)
	for name, c := range map[string]struct {
		options gethtest.Options
		answers bool
	}{
		"just under":      {gethtest.Options{GasCap: 16_700_000}, false},
		"just enough":     {gethtest.Options{GasCap: params.MaxTxGas}, true},
		"under Amsterdam": {gethtest.Options{Amsterdam: true}, true},
	} {
		t.Run(name, func(t *testing.T) {
			c.options.Contracts = types.GenesisAlloc{guard: {Code: contracts.GuardCode(), Storage: map[common.Hash]common.Hash{listed: {31: 1}}}}
			client := start(t, profileOf(gethtest.ChainID), gethtest.Start(t, c.options).URL)
			small := order.Call{To: guard, Data: contracts.Probe(contracts.LeastProbeGas)}
			for range 2 {
				answers := client.Read(t.Context(), client.headAt(t, 0).BlockRef, []chain.Query{
					{Kind: chain.Call, Carrier: true, From: keeper, Call: small, Gas: params.MaxTxGas, NeedsCap: params.MaxTxGas},
					{Kind: chain.Call, Call: order.Call{To: guard, Data: contracts.IsKeeper(keeper)}},
				})
				named := answers[0].Limit == chain.LowCap && strings.Contains(answers[0].Detail, "endpoint 0 gives a simulation less than the 16777216 gas")
				if answered := answers[0].Status == chain.Answered; answered != c.answers || named == c.answers || answers[1].Status != chain.Answered {
					t.Errorf("the answers are %+v", answers)
				}
			}
		})
	}
}

func TestACapThatFallsIsFoundByTheCarrierAfterOneThatItHasCutShort(t *testing.T) {
	guard, keeper := common.Address{0x9d}, common.Address{0xee}
	node := gethtest.Start(t, gethtest.Options{GasCap: 10_000_000, Contracts: types.GenesisAlloc{
		guard: {Code: contracts.GuardCode(), Storage: map[common.Hash]common.Hash{contracts.KeeperSlot(keeper): {31: 1}}},
	}})
	client := start(t, profileOf(gethtest.ChainID), node.URL)
	at := client.headAt(t, 0).BlockRef
	client.locked(func(now time.Time) { client.remotes[0].NoteGas(params.MaxTxGas, true, now) })
	hungry := probeFor(&chain.Query{From: keeper, Call: order.Call{To: guard, Data: contracts.Probe(contracts.LeastProbeGas)}}, params.MaxTxGas)
	hungry.NeedsCap = params.MaxTxGas
	for _, want := range []chain.Limit{0, chain.LowCap} {
		if got := client.Read(t.Context(), at, []chain.Query{*hungry})[0]; got.Limit != want {
			t.Errorf("the answer is %+v, want the limit %d", got, want)
		}
	}
}
