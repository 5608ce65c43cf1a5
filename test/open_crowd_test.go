package test_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/client"
	"github.com/kestrel-perps/kestrel/internal/lab/perps"
	"github.com/kestrel-perps/kestrel/internal/lab/simchain"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/knownbug"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
)

func TestOpenBug358OrdersThatTheirMaxFeeKeepsOutDelayNoOtherBehindAQuota(t *testing.T) {
	knownbug.Rare(t, 358)
	faults := simchain.EndpointFaults{Dialect: simchain.DialectFewMethods}
	c := startInDialect(t, faults)
	c.confirm(c.trade("warm"))
	crowd := c.trades("thrifty", 1000)
	for i, price := 0, c.order("warm").Attempts[0].MaxFeePerGas.Big().Int64(); i < len(crowd); i++ {
		crowd[i].MaxFee = client.Int(perps.OrderGas * price)
	}
	c.submit(crowd...)
	time.Sleep(8 * time.Second)
	faults.RateLimit = 100
	must.Do(t, c.control().SetEndpointFaults(c.ctx(), -1, faults))
	time.Sleep(8 * time.Second)
	for i := range 5 {
		sound, began := c.trade(fmt.Sprint("sound", i)), time.Now()
		sound.GasLimit = perps.OrderGas
		if c.reach(client.Sent, c.submit(sound)...); time.Since(began) > 8*time.Second {
			t.Errorf("a sound order waited %s", time.Since(began))
		}
	}
}
