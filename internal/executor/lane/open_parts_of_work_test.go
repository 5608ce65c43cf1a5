package lane

import (
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/vm/runtime"
	"github.com/ethereum/go-ethereum/params"

	"github.com/kestrel-perps/kestrel/internal/chain"
	guards "github.com/kestrel-perps/kestrel/internal/contracts"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/knownbug"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
	"github.com/kestrel-perps/kestrel/internal/order"
)

// Four members each accrue a market, and the last needs all four. On chain the venue hides a revert of each of the four.
func TestOpenBug594AMemberTradesBehindSeveralWhoseRevertsAreHidden(t *testing.T) {
	knownbug.Expect(t, 594, "succeeds without its trade")
	const markets, roundsDue, traded, unset = 4, 400_000 / 55, 100, 99
	v := quietVenue{guardRig: newGuardRig(t)}
	var specs []*order.Spec
	for market := range int64(markets) {
		v.setCell(v.evm, market, roundsDue)
		specs = append(specs, v.spec(0, "tradeQuietly", traded+market, market, int64(unset), int64(unset)))
	}
	v.checkUntilSigned(append(specs, v.spec(0, "tradeAcross", int64(traded+markets), int64(markets))))
	tx := v.signed[0]

	for market := range int64(markets) {
		v.setCell(v.evm, traded+market, 1)
	}
	v.evm.Finalise(params.Rules{IsEIP158: true})
	data := tx.Call.Data
	returned, _, err := runtime.Call(v.guard, data, &runtime.Config{State: v.evm, Origin: v.keeper, Time: v.head.Time, GasLimit: tx.Fees.Gas - chain.IntrinsicGas(data)})
	must.Do(t, err)
	last := must.Get(must.Get(guards.DecodeCarrier(data)).MemberReports(must.Get(guards.ReportsOfCall(returned))))[markets]
	if last.Outcome == guards.Succeeded && v.evm.GetState(v.puppet, cellOfPuppet(traded+markets)) == (common.Hash{}) {
		t.Error("the last member succeeds without its trade")
	}
}
