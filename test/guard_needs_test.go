package test_test

import (
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/client"
	"github.com/kestrel-perps/kestrel/internal/lab/devnet"
	"github.com/kestrel-perps/kestrel/internal/lab/perps"
	"github.com/kestrel-perps/kestrel/internal/lab/simchain"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
)

var smallGuarded = devnet.Options{Layout: devnet.Layout{Stores: 1, Signers: 1, Executors: 1, Keys: 2, Guard: true}}

// Bug 222.
func TestBehindALowCapOnGasOnlyGuardedOrdersWaitAndTheLackIsNamed(t *testing.T) {
	t.Parallel()
	const lack = "RPC endpoint 1 gives a simulation less than the 16777216 gas"
	c := startCluster(t, smallGuarded)
	c.operate("doctor", true, "a simulation gets the 16777216 gas")
	must.Do(t, c.control().SetEndpointFaults(c.ctx(), 1, simchain.EndpointFaults{GasCap: 10_000_000}))
	c.operate("doctor", false, lack, "--rpc.gascap")

	held, plain := c.trade("held"), c.trade("plain")
	held.GasLimit, plain.Signer = 0, c.info.Addresses[0]
	c.submit(held)
	c.awaitCause("held", lack, lack)
	c.confirm(plain)

	must.Do(t, c.control().Heal(c.ctx()))
	c.finish()
	c.awaitStatus("no word of the cap", func(s *client.Status) bool { return !warnsOf(s, "degraded", lack) })
}

// Bug 226.
func TestAKeeperWhoseDelegateRefusesRefundsIsNamedByDoctor(t *testing.T) {
	t.Parallel()
	c := startCluster(t, smallGuarded)
	key := c.info.Addresses[0]
	must.Get(c.control().Delegate(c.ctx(), key, perps.PullAddress))
	c.operate("doctor", false, key.Hex()+" has an EIP-7702 delegate that refuses", "Remove the delegation")
	c.operate("guard verify", false, "delegate that refuses")
	must.Get(c.control().Delegate(c.ctx(), key, common.Address{0xab})) // It has no code, and so takes payments.
	c.operate("doctor", true)
}
