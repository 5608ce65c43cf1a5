package chaos

import (
	"slices"
	"strings"
	"time"

	"github.com/kestrel-perps/kestrel/client"
	"github.com/kestrel-perps/kestrel/internal/lab/simchain"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// liar is the one endpoint that lies. Two that are wrong at once are beyond the fault model.
const liar = 1

// spoil gives the liar faults while during runs. Without a third endpoint, orders may wait for it.
func (t *trial) spoil(chainID uint64, faults simchain.EndpointFaults, during func()) {
	t.fault(onEndpoint(chainID, t.mayHoldOrders(faults), liar, faults), func() {
		t.check(t.chains[chainID].SetEndpointFaults(t.ctx, liar, faults))
		during()
		t.check(t.chains[chainID].SetEndpointFaults(t.ctx, liar, simchain.EndpointFaults{}))
	})
}

// mayHoldOrders reports whether one endpoint's faults can leave the chain short of a second opinion, on which a fee bump waits too.
func (t *trial) mayHoldOrders(f simchain.EndpointFaults) bool {
	return len(t.info.Chains[0].RPC) < 3 && (f.Down || f.Paused || f.Lie != "" || f.RateLimit > 0 || f.Delay >= simchain.Duration(time.Second))
}

// lieAWhile may tell any lie, even while other tracks cut off the honest endpoints.
func (t *trial) lieAWhile(d dice, chainID uint64, span time.Duration) {
	t.spoil(chainID, simchain.EndpointFaults{Lie: pick(d, simchain.Lies...)}, func() { t.sleep(span) })
}

// waitOutEach takes one endpoint of two out in each way. A new order must wait for it, under an urgent warning.
func waitOutEach(t *trial) {
	chainID := t.chainIDs[0]
	ways := []simchain.EndpointFaults{
		{Down: true}, {Lie: simchain.LieZero}, {Paused: true}, {Lie: simchain.LieFrozen}, {Lie: simchain.LieContracts}, {Lie: simchain.LieStatus},
		{Lie: simchain.LieHugeNonce}, {Lie: simchain.LieFork}, {Delay: simchain.Duration(time.Second)}, {FinalStuck: true},
	}
	for _, faults := range ways[:size(t, len(ways), 2)] {
		if faults.FinalStuck && t.Model != "" { // A public chain's preset warns of that after 15 minutes.
			continue
		}
		var key string
		t.spoil(chainID, faults, func() {
			t.awaitStatus("an urgent warning about the endpoints", func(status *client.Status) error {
				return unless(slices.ContainsFunc(status.Warnings, func(w client.Warning) bool {
					return w.Urgent && strings.HasPrefix(w.Kind, "endpoints")
				}), "its warnings are %v", status.Warnings)
			})
			key = t.probe(chainID)
			t.sleep(size(t, 30*time.Second, 4*time.Second))
			if o, ok := t.awaitOrder(key, "is read", func(*client.Order) bool { return true }); ok {
				t.expect(!o.State.Ended(), "%s is %s on one endpoint's word", key, o.State)
				absent := faults.Down || faults.Paused || faults.Lie == simchain.LieZero
				t.expect(!absent || len(o.Attempts) == 0, "%s is signed on one endpoint's word", key)
			}
		})
		t.awaitConfirmation(key)
		t.awaitEndpointWarning(false)
		t.awaitRecovery()
	}
}

func tellEachLie(t *trial) {
	chainID := t.chainIDs[0]
	short := []simchain.Lie{simchain.LieZero, simchain.LieHugeNonce, simchain.LieStatus, simchain.LieFork}
	for _, lie := range size(t, simchain.Lies, short) {
		t.spoil(chainID, simchain.EndpointFaults{Lie: lie}, func() {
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
			t.awaitConfirmation(t.probe(chainID))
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
