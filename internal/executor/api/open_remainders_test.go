package api

import (
	"context"
	"testing"

	"github.com/kestrel-perps/kestrel/client"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/knownbug"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
	"github.com/kestrel-perps/kestrel/internal/order"
)

// A program makes its client anew when it starts. Counted twice, it stands in for another that has not replayed.
func TestOpenBug09AClientThatRestartsAndReplaysAgainIsCountedOnce(t *testing.T) {
	knownbug.Expect(t, 9)
	r := newRig(t, 1)
	r.playLedger()
	must.Get(r.client().BeginRecovery(t.Context()))
	for range 2 {
		ctx, stop := context.WithCancel(t.Context())
		_, _ = r.client().Replay(ctx, client.History{OnHeard: stop}) // It would wait for the operator.
	}
	if got := must.Get(r.client().Recovery(t.Context())).Clients; got != 1 {
		t.Errorf("it counts %d clients", got)
	}
}

// After the reorg of a final block, a call that had been given up is mined, and reverts.
func TestOpenBug80AChangeFromOneFailureToAnotherHasItsOwnWebhookID(t *testing.T) {
	knownbug.Expect(t, 80)
	first := order.Event{Key: "k", Owner: order.OfClient, State: order.Failed, Reason: order.Unincludable}
	second := first
	second.Reason, second.Outcome = order.Reverted, order.CallReverted
	if c := new(courier); c.eventID(&first, 1) == c.eventID(&second, 2) {
		t.Error("both have one ID, so a receiver drops the second as a repeat")
	}
}
