package test_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/lab/devnet"
	"github.com/kestrel-perps/kestrel/internal/lab/perps"
	"github.com/kestrel-perps/kestrel/internal/lab/simchain"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/knownbug"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
)

func TestOpenBug107RevertingOrdersBesideARateLimitDoNotStarveSoundOnes(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, 107)
	c := startCluster(t, devnet.Options{Layout: devnet.Layout{Stores: 1, Keys: 16}})
	c.confirm(c.trade("before"))
	must.Do(t, c.control().SetEndpointFaults(c.ctx(), simchain.AllEndpoints, simchain.EndpointFaults{RateLimit: 1000}))
	const patience = 5
	for second := range 20 {
		reverting := c.trades(fmt.Sprint("reverts", second), 50)
		for i, o := range reverting {
			reverting[i].Preconditions = nil
			reverting[i].Data = perps.Execute(perps.KeyHash(o.Key), trader, 0, 1, 1) // The price is past its limit.
		}
		c.submit(append(reverting, c.trade(fmt.Sprint("sound", second)))...)
		if second >= patience && len(c.order(fmt.Sprint("sound", second-patience)).Attempts) == 0 {
			t.Fatalf("the sound order of second %d is unsigned after %d s", second-patience, patience)
		}
		time.Sleep(time.Second)
	}
}
