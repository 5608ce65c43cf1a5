package api

import (
	"testing"

	"github.com/kestrel-perps/kestrel/internal/lab/testutil/knownbug"
	"github.com/kestrel-perps/kestrel/internal/order"
)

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
