package lane

import (
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

var oracle, priceFeed = common.Address{9}, order.Feed{Source: "prices", ID: "a"}

// unfiredStop signs two calls. A reorg then takes them from the pools, with the block on which the first one's trigger held.
func unfiredStop(trigger, call chain.Status) *rig {
	r := newRig(simulatedID)
	r.offer(2)
	r.extend()
	r.clock, r.blockAt, r.confirms = r.clock+checkLifetime, r.blockAt+checkLifetime, true
	r.orders[0].Spec.Trigger = &order.Condition{Probe: order.Probe{To: oracle}, Op: order.Gt}
	r.orders[0].Spec.Call.To = ownContract
	r.alter = func(q *chain.Query, a *chain.Answer) {
		switch q.Call.To {
		case oracle:
			*a = chain.Answer{Status: trigger, Data: make([]byte, common.HashLength), Agreed: true}
		case ownContract:
			a.Status, a.Agreed = call, true
		}
	}
	r.node, r.state.Progress = r.answering(chain.Acknowledged), &wire.Progress{Cursor: 1, Unfired: []order.Nonce{0}}
	r.tell()
	return r
}

func TestAStopWhosePinnedPriceHasAgedDoesNotWaitForItsTrigger(t *testing.T) {
	for name, c := range map[string]struct {
		pinned        bool
		trigger, call chain.Status
		want          order.Reason
	}{
		"both revert":                   {true, chain.Reverted, chain.Reverted, order.SimulationReverted},
		"only its trigger reverts":      {true, chain.Reverted, chain.Answered, order.PreconditionFailed},
		"its on-chain trigger is false": {false, chain.Answered, chain.Reverted, order.SimulationReverted},
		"its pinned trigger is false":   {true, chain.Answered, chain.Answered, order.Unincludable},
		"its on-chain trigger reverts":  {false, chain.Reverted, chain.Answered, order.Unincludable},
	} {
		r := unfiredStop(c.trigger, c.call)
		spec := r.orders[0].Spec
		if spec.Append = &priceFeed; c.pinned {
			spec.Trigger.Probe.Append = &priceFeed
		}
		if r.run(stopGrace); r.hasNoop(0) {
			t.Errorf("%s: it had no grace", name)
		}
		if r.run(5 * time.Second); c.want == order.Unincludable { // It waits for its trigger.
			if r.run(14 * time.Second); r.hasNoop(0) {
				t.Errorf("%s: it had no patience", name)
			}
			r.run(2 * time.Second)
		}
		if r.whys[0] != c.want {
			t.Errorf("%s: its no-op's reason is %q", name, r.whys[0])
		}
	}
}
