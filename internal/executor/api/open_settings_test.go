package api

import (
	"testing"

	"github.com/kestrel-perps/kestrel/internal/lab/testutil/knownbug"
	"github.com/kestrel-perps/kestrel/internal/order"
)

func TestOpenBug44ALatePauseWithoutAVersionStopsNothingThatWasResumed(t *testing.T) {
	knownbug.Expect(t, 44)
	o := newOperated(t)
	o.expect(patchChain, `{"mode":"paused"}`, 200, "")
	o.expect(patchChain, withVersion("active", o.version()), 200, "")
	o.send(o.request(patchChain, `{"mode":"paused"}`))
	o.expectModes(order.Active, order.Active)
}
