package ethrpc

import (
	"context"
	"encoding/json"
	"slices"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/chain/halving"
	"github.com/kestrel-perps/kestrel/internal/order"
)

func asksForOver(gas uint64) func([]scriptedCall, int) bool {
	return func(calls []scriptedCall, _ int) bool {
		return slices.ContainsFunc(calls, func(call scriptedCall) bool {
			var message struct{ Gas hexutil.Uint64 }
			return call.Method == "eth_call" && json.Unmarshal(call.Params[0], &message) == nil && uint64(message.Gas) > gas
		})
	}
}

// checksCarrier reports whether a carrier that asks for 7 million gas over a scripted block's is answered within a check's time.
func checksCarrier(t *testing.T, c *running) bool {
	ctx, cancel := context.WithTimeout(t.Context(), soundingPatience)
	defer cancel()
	query := chain.Query{Kind: chain.Call, Carrier: true, From: testSigner, Call: order.Call{To: common.Address{0x9d}}, Gas: 7_000_001}
	return c.Read(ctx, genesis, []chain.Query{query})[0].Status == chain.Answered
}

// Bug 1101.
func TestASurplusThatIsRefusedWithNoReplyIsHalvedToo(t *testing.T) {
	for _, how := range []string{"silence", "a cut connection", "a gateway's page"} {
		for name, takes := range map[string]uint64{"half": 4_000_000, "none": 1} {
			t.Run(how+"/"+name, func(t *testing.T) {
				t.Parallel()
				c, _ := startBehindGate(t, asksForOver(takes), waysToRefuse[how])
				eventually(t, "the carrier is checked", func() bool { return checksCarrier(t, c) })
			})
		}
	}
}

func TestAnOutageOfCallsCutsNoSurplus(t *testing.T) {
	t.Parallel()
	c, _ := startBehindGate(t, asksForOver(0), waysToRefuse["a cut connection"])
	eventually(t, "a sounding has ended", func() bool {
		return !checksCarrier(t, c) && c.holds(0, func(e *remote) bool { return !e.gasSounding.restUntil.IsZero() })()
	})
	if !c.holds(0, func(e *remote) bool { return e.Budget.Surplus.Most(time.Now()) == halving.None })() {
		t.Error("the surplus is limited")
	}
}
