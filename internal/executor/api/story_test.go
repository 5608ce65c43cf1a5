package api

import (
	"slices"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/crypto"

	"github.com/kestrel-perps/kestrel/client"
	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/contracts/custom"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

func TestABlockedStopShowsItsStoryAndItsCustomError(t *testing.T) {
	const signature = "MarketClosed(uint256)"
	r := newRig(t, 1, func(r *rig) {
		known := custom.Errors{}
		must.Do(t, known.Add(signature))
		r.deps.Node.Cluster.Chains[0].Errors = known
	})
	data := slices.Concat(crypto.Keccak256([]byte(signature))[:4], make([]byte, 31), []byte{7})
	o := openOrder("k")
	o.Spec.Revision = 1
	o.LastCheck = &order.LastCheck{At: 1, Failure: order.Failure{Reason: order.SimulationReverted, Detail: "it reverts: " + chain.RevertReason(data), RevertData: string(data)}}
	o.Story = &order.Story{DueAt: 1, FailedChecks: 2, Fired: &order.Firing{Block: 5, Signed: true}}
	o.Story.Fired.Value.SetAllOne()
	o.Story.Extend(order.Time(1).Add(time.Minute), "", order.ByFailingCheck)
	r.always(wire.Reply{Orders: []order.Redacted{order.Redact(o)}})
	listed := as[client.OrderPage](t, r.expect("GET /v1/orders", "", 200, "")).Orders[0]
	for _, got := range []client.Order{as[client.Order](t, r.expect("GET /v1/orders/k", "", 200, "")), listed} {
		if got.LastCheck.Detail != "it reverts: MarketClosed(7)" {
			t.Errorf("its last check is %q", got.LastCheck.Detail)
		}
		s := got.Story
		if s.FiredValue != "-1" || s.FiredBlock != 5 || *s.FiredRevision != 0 || s.FailedChecks != 2 || s.Waits[0] != (client.Wait{Cause: "failing_check", MS: 60_000}) {
			t.Errorf("its story is %+v", s)
		}
	}
}
