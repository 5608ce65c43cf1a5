package chaos

import (
	"slices"
	"strings"
	"time"

	"github.com/kestrel-perps/kestrel/client"
	"github.com/kestrel-perps/kestrel/internal/lab/simchain"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// liar is the one endpoint that lies. One that has just lied is not yet believed again, so a lie of the
// other would be a second fault.
const liar = 1

// unprovable lists the lies in which nothing shows which of two endpoints is wrong, so that orders wait.
var unprovable = []simchain.Lie{simchain.LieContracts, simchain.LieSucceeds, simchain.LieUsedNonce}

// tellLie has an endpoint lie while during runs.
func (t *trial) tellLie(chainID uint64, lie simchain.Lie, during func()) {
	t.fault(onChain(chainID, slices.Contains(unprovable, lie), "endpoint %d lies: %s", liar, lie), func() {
		t.check(t.chains[chainID].SetEndpointFaults(t.ctx, liar, simchain.EndpointFaults{Lie: lie}))
		during()
		t.check(t.chains[chainID].SetEndpointFaults(t.ctx, liar, simchain.EndpointFaults{}))
	})
}

// lieAWhile leaves out the lies that can pass both a check and a canary. Other tracks cut off the honest
// endpoint, and a passing check may then rest on the liar.
func (t *trial) lieAWhile(d dice, chainID uint64, span time.Duration) {
	lies := slices.DeleteFunc(slices.Clone(simchain.Lies), func(lie simchain.Lie) bool {
		return lie == simchain.LieContracts || lie == simchain.LieSucceeds || lie == simchain.LieFork
	})
	t.tellLie(chainID, pick(d, lies...), func() { t.sleep(span) })
}

func tellEachLie(t *trial) {
	chainID := t.chainIDs[0]
	short := []simchain.Lie{simchain.LieZero, simchain.LieHugeNonce, simchain.LieStatus, simchain.LieFork}
	for _, lie := range size(t, simchain.Lies, short) {
		t.tellLie(chainID, lie, func() {
			switch lie {
			case simchain.LieUnindexed, simchain.LieSucceeds: // These give no wrong answer about sound orders that have a gas limit.
			case simchain.LieEstimate: // Nor does this, but an order without one would run out of gas if it were believed.
				t.awaitConfirmation(t.probe(chainID, func(o *client.Request) { o.GasLimit = 0 }))
				fallthrough
			case simchain.LieFinal, simchain.LieOmit:
				// A public chain's honest nodes differ on the final block by minutes, and its blocks end with others' transactions.
				if t.Model == "" {
					t.awaitEndpointWarning(true)
				}
			default:
				t.awaitEndpointWarning(true)
			}
			if lie == simchain.LieSucceeds || !slices.Contains(unprovable, lie) {
				t.awaitConfirmation(t.probe(chainID))
			}
		})
		t.awaitEndpointWarning(false)
		t.awaitRecovery()
	}
}

func (t *trial) awaitEndpointWarning(want bool) {
	t.awaitStatus("status on the endpoints", func(status *client.Status) error {
		warned := slices.ContainsFunc(status.Warnings, func(w client.Warning) bool {
			return strings.HasPrefix(w.Kind, "endpoint") || w.Kind == string(wire.Degraded)
		})
		return unless(warned == want, "its warnings are %v", status.Warnings)
	})
}
