package lane

import (
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

func TestOnlyAGasLimitUnderTheFloorGetsItsNoopAtOnce(t *testing.T) {
	for size, noop := range map[int]bool{100: false, callGas / 10: true} {
		r := newRig(ethereumID)
		refusing := r.answering(chain.BadGas)
		r.node = r.answering(chain.Unanswered)
		r.offer(1)
		r.orders[0].Spec.Call.Data, r.node = make([]byte, size), refusing
		if r.run(2 * time.Second); r.hasNoop(0) != noop {
			t.Errorf("with %d bytes, it has %d attempts", size, len(r.orders[0].Attempts))
		}
	}
}

func TestAfterARefusedGasLimitNoneAsLowIsSigned(t *testing.T) {
	r := newRig(simulatedID)
	r.node = r.answering(chain.BadGas)
	r.offer(1)
	r.node, r.mines = r.answering(chain.Acknowledged), everything
	r.run(2 * time.Second)
	r.alter = func(q *chain.Query, a *chain.Answer) {
		if q.Kind == chain.Call && q.Gas < callGas {
			*a = chain.Answer{Limit: chain.OutOfGas}
		}
	}
	for _, gas := range []uint64{callGas - 1, callGas} {
		item := wire.Item{Order: 2, Spec: &order.Spec{ChainID: simulatedID, GasLimit: gas, SkipSimulate: true}}
		r.Work(&wire.Work{Batch: r.ready.Batch + 1, Items: []wire.Item{item}}, r.clock)
		if r.run(10 * tick); (len(r.orders) == 2) != (gas == callGas) {
			t.Errorf("with a limit of %d, %d are signed", gas, len(r.orders))
		}
	}
}

// The limit is over the floor, and under the rollup's charge for data.
func TestAGasLimitThatARollupRefusesHoldsNoLane(t *testing.T) {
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
