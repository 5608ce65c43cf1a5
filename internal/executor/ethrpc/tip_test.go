package ethrpc

import (
	"testing"

	"github.com/ethereum/go-ethereum/params"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/lab/simchain"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
)

// Bug 270.
func TestATipIsSuggestedWhereNodesHaveNoMethodForIt(t *testing.T) {
	t.Parallel()
	const tip = 7 * params.GWei
	config := simchain.Default(9001)
	for i := range config.Endpoints {
		config.Endpoints[i].Faults = simchain.EndpointFaults{Dialect: simchain.DialectFewMethods, SuggestedTip: tip}
	}
	sim := must.Get(simchain.Start(config, t.TempDir()))
	t.Cleanup(func() { _ = sim.Close() })
	c := start(t, profileOf(9001), sim.URLs()...)
	eventually(t, "the tip is known", func() bool {
		head, ok := c.Current()
		return ok && c.Read(t.Context(), head.BlockRef, []chain.Query{{Kind: chain.Nonce}, {Kind: chain.Tip}})[1].Number.Uint64() == tip
	})
}
