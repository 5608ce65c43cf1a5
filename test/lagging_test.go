package test_test

import (
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/client"
	"github.com/kestrel-perps/kestrel/internal/lab/devnet"
	"github.com/kestrel-perps/kestrel/internal/lab/devnet/devnettest"
	"github.com/kestrel-perps/kestrel/internal/lab/perps"
	"github.com/kestrel-perps/kestrel/internal/lab/simchain"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
	"github.com/kestrel-perps/kestrel/internal/node/config"
)

func TestLanesStartBesideASlowEndpoint(t *testing.T) {
	t.Parallel()
	c := startPatientOn(t, simchain.Default(simulatedID).WithSpareEndpoint(), simchain.EndpointFaults{Delay: simchain.Duration(1200 * time.Millisecond)})
	c.reach(client.Included, c.submit(c.trade("first"))...)
}

// On Ethereum, an endpoint that is two blocks behind is 24 s behind, and still sound.
func TestAnEndpointThatIsLongBehindStillConfirmsAFailure(t *testing.T) {
	t.Parallel()
	const lag = 68
	c := startPatient(t, simchain.EndpointFaults{})
	c.confirm(c.trade("first"))
	must.Get(c.control().Mine(c.ctx(), lag))
	must.Do(t, c.control().SetEndpointFaults(c.ctx(), 1, simchain.EndpointFaults{Lag: lag}))
	untrue := c.trade("untrue")
	untrue.Preconditions = []client.Condition{{To: perps.Address, Data: perps.Price(0), Op: client.Lt, Value: client.Int(0)}}
	c.fails(c.submit(untrue)[0], "precondition_failed")
}

// startPatient has Ethereum's max_head_age, and a second endpoint with faults from the start.
func startPatient(t *testing.T, faults simchain.EndpointFaults) *cluster {
	return startPatientOn(t, simchain.Default(simulatedID), faults)
}

func startPatientOn(t *testing.T, chain simchain.Config, faults simchain.EndpointFaults) *cluster {
	chain.Endpoints[1].Faults = faults
	started := devnettest.Start(t, devnet.Options{
		Layout: devnet.Layout{Stores: 1, Signers: 1, Executors: 1, Keys: 1}, Chains: []simchain.Config{chain},
		Configure: func(f *config.File) { f.Chains[0].MaxHeadAge = &config.Duration{Value: 40 * time.Second} },
	})
	return &cluster{started, newUser(t, started.Info())}
}
