package lane

import (
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/knownbug"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// The limit is over the floor, and under the rollup's charge for data.
func TestOpenBug23AGasLimitThatARollupRefusesHoldsNoLane(t *testing.T) {
	knownbug.Expect(t, 23)
	r := newRig(arbitrumID)
	r.node, r.mines = r.answering(chain.BadGas), func(o *order.Order) bool { return o.Newest().Kind == order.Noop }
	r.alter = func(q *chain.Query, a *chain.Answer) {
		if q.Kind == chain.Call && ofOrders(q) {
			*a = chain.Answer{Limit: chain.OutOfGas}
		}
	}
	item := wire.Item{Order: 1, Spec: &order.Spec{ChainID: arbitrumID, GasLimit: callGas, SkipSimulate: true}}
	r.Work(&wire.Work{Batch: r.ready.Batch + 1, Items: []wire.Item{item}}, r.clock)
	began := r.clock
	for r.run(time.Second); r.state.Lane.Mined < r.state.Lane.Next && !r.hasNoop(0) && r.clock-began < time.Minute; {
		r.run(time.Second)
	}
	if held := r.clock - began; held > 5*time.Second {
		t.Errorf("it held its lane for %s", held)
	}
}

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
