package test_test

import (
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/client"
	"github.com/kestrel-perps/kestrel/internal/lab/perps"
	"github.com/kestrel-perps/kestrel/internal/lab/simchain"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
)

func TestWithTwoEndpointsOrdersWaitForOneThatIsOut(t *testing.T) {
	t.Parallel()
	const tooFew = "endpoints_too_few"
	type outage struct {
		faults  simchain.EndpointFaults
		warning string
	}
	outages := map[string]outage{
		"paused":           {simchain.EndpointFaults{Paused: true}, tooFew},
		"without receipts": {simchain.EndpointFaults{NullReceipts: 1}, tooFew},
		"only rate limits": {simchain.EndpointFaults{RateLimit: 0.01}, tooFew},
		"too slow":         {simchain.EndpointFaults{Delay: simchain.Duration(1200 * time.Millisecond)}, tooFew},
		"stuck finality":   {simchain.EndpointFaults{FinalStuck: true}, "endpoints_disagree"},
	}
	for _, lie := range []simchain.Lie{simchain.LieFrozen, simchain.LieZero, simchain.LieHugeNonce, simchain.LieStatus, simchain.LieAhead, simchain.LieFork} {
		outages[string(lie)] = outage{simchain.EndpointFaults{Lie: lie}, tooFew}
	}
	for name, tc := range outages {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startWithFarEndpoint(t)
			stops := c.stops(5)
			must.Do(t, c.control().SetEndpointFaults(c.ctx(), 0, tc.faults))
			during := c.submit(c.trades("during", 20)...)
			c.awaitEndpointWarning(tc.warning)
			later := c.submit(c.trade("later"))
			head := must.Get(c.control().Status(c.ctx())).Head
			eventually(t, "its block would be final", func() bool { return must.Get(c.control().Status(c.ctx())).Finalized > head+4 })
			if o := c.order("later"); o.State.Ended() {
				t.Fatalf("it does not wait: %+v", o)
			}
			c.stillRest(stops)
			must.Do(t, c.control().Heal(c.ctx()))
			c.reach(client.Confirmed, append(during, later...)...)
			must.Get(c.control().MineOutside(c.ctx(), simchain.Outside{To: perps.Address, Data: perps.SetPrice(0, 1)}))
			c.reach(client.Confirmed, stops...)
			c.awaitEndpointWarning("")
		})
	}
}
