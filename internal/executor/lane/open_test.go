package lane

import (
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/lab/testutil/knownbug"
	"github.com/kestrel-perps/kestrel/internal/order"
)

func TestOpenBug32AGapClosesThoughNoKnownCallCanBeChecked(t *testing.T) {
	knownbug.Expect(t, 32)
	r := newRig(simulatedID)
	r.mines = everything
	r.offer(1)
	r.run(3 * time.Second)
	r.mines = func(o *order.Order) bool { return o.Newest().Kind == order.Noop }
	r.offer(1)
	r.alter = spoil("refused", ofOrders)
	if r.run(100 * time.Second); r.state.Lane.Mined < r.state.Lane.Next {
		t.Errorf("after 100 s nonce %d is open, and the lane says %q", r.state.Lane.Mined, r.ready.Detail)
	}
}

// Each check takes all the time that one may, and one is made at a time.
func TestOpenBug33ALineOfCallsWhoseChecksAllTimeOutIsClearedTogether(t *testing.T) {
	knownbug.Expect(t, 33)
	r := lineOfOwnCalls(simulatedID, 400)
	r.slowChecks, r.slowTo = true, &ownContract
	r.clears(t)
}
