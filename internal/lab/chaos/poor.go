package chaos

import (
	"time"

	"github.com/ethereum/go-ethereum/params"

	"github.com/kestrel-perps/kestrel/internal/lab/simchain"
)

// wildTip is under the default chains' ceiling, so a lane that believed it could pay it.
const wildTip = 20 * params.GWei

// serveEachPoorly gives one endpoint each way of answering without working, and then both of them each dialect.
// Orders must go on being confirmed, at the chain's own price.
func serveEachPoorly(t *trial) {
	type poorly struct {
		endpoint int
		faults   simchain.EndpointFaults
	}
	ways := []poorly{
		{0, simchain.EndpointFaults{Send: simchain.SendFaults{Drop: 1}}},
		{0, simchain.EndpointFaults{SuggestedTip: wildTip}},
		{simchain.AllEndpoints, simchain.EndpointFaults{Dialect: simchain.DialectWords, BatchLimit: 10}},
		{simchain.AllEndpoints, simchain.EndpointFaults{Dialect: simchain.DialectSocketAhead}},
		{1, simchain.EndpointFaults{Send: simchain.SendFaults{ErrorLost: 1}}},
		{1, simchain.EndpointFaults{FinalStuck: true}},
		{0, simchain.EndpointFaults{Delay: simchain.Duration(time.Second)}},
		{0, simchain.EndpointFaults{Dialect: simchain.DialectBaseFee}},
		{simchain.AllEndpoints, simchain.EndpointFaults{Dialect: simchain.DialectNoPending}},
		{simchain.AllEndpoints, simchain.EndpointFaults{Dialect: simchain.DialectFewMethods}},
		{simchain.AllEndpoints, simchain.EndpointFaults{Dialect: simchain.DialectNoPrice}},
	}
	chainID := t.chainIDs[0]
	for _, way := range ways[:size(t, len(ways), 4)] {
		t.fault(onEndpoint(chainID, false, way.endpoint, way.faults), func() {
			t.check(t.chains[chainID].SetEndpointFaults(t.ctx, way.endpoint, way.faults))
			t.awaitFlow()
			t.awaitRecovery()
			if order, ok := t.awaitConfirmation(t.probe(chainID)); ok {
				tip := order.Attempts[len(order.Attempts)-1].MaxPriorityFeePerGas.Big().Uint64()
				t.expect(tip < wildTip/2, "%s offered a tip of %d wei", order.Key, tip)
			}
			t.check(t.chains[chainID].Heal(t.ctx))
		})
	}
}
