package api

import (
	"testing"

	"github.com/kestrel-perps/kestrel/internal/node/storeclient"
	"github.com/kestrel-perps/kestrel/internal/order"
)

// After the reorg of a final block, a call that had been given up is mined, and reverts.
func TestAChangeFromOneFailureToAnotherHasItsOwnWebhookID(t *testing.T) {
	first := order.Event{Key: "k", Owner: order.OfClient, State: order.Failed, Reason: order.Unincludable}
	second := first
	second.Reason, second.Outcome, second.Corrects = order.Reverted, order.CallReverted, true
	if c := (&courier{shard: &storeclient.Shard{}}); c.eventID(&first, 1) == c.eventID(&second, 2) {
		t.Error("both have one ID, so a receiver drops the second as a repeat")
	}
}
