package chaos

import (
	"time"

	"github.com/kestrel-perps/kestrel/internal/lab/simchain"
)

// lagEveryEndpoint leaves the judging to the audit. The load has orders whose preconditions hold only from
// the block that their client has just seen.
func lagEveryEndpoint(t *trial) {
	const lag, span = 3, 6 * time.Second
	for _, chainID := range t.chainIDs {
		t.fault(onEndpoint(chainID, true, simchain.AllEndpoints, simchain.EndpointFaults{Lag: lag}), func() {
			t.check(t.chains[chainID].SetEndpointFaults(t.ctx, simchain.AllEndpoints, simchain.EndpointFaults{Lag: lag}))
			t.sleep(span)
			t.check(t.chains[chainID].SetEndpointFaults(t.ctx, simchain.AllEndpoints, simchain.EndpointFaults{}))
		})
	}
	t.awaitFlow()
}
