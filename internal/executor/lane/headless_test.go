package lane

import (
	"testing"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

func TestACarrierIsSignedThoughTheHeadIsUnknownAsItsCheckEnds(t *testing.T) {
	r := newGuardRig(t)
	r.alter = func(q *chain.Query, a *chain.Answer) {
		if r.answer(q, a); q.Carrier {
			r.Lane.head = chain.Head{}
			r.look()
		}
	}
	if signed := r.carry(r.trade()); len(signed) != 1 {
		t.Errorf("the verdicts are %+v", r.verdicts)
	}
}

func TestAPlainOrderIsSignedThoughTheHeadIsUnknownAsItsCheckEnds(t *testing.T) {
	r := newRig(simulatedID)
	r.Work(&wire.Work{Batch: 1, Items: []wire.Item{{Order: 1, Spec: &order.Spec{ChainID: simulatedID, GasLimit: callGas}}}}, r.clock)
	r.Step(r.clock)
	r.Lane.head = chain.Head{}
	r.look()
	if r.run(10 * tick); len(r.orders) != 1 {
		t.Errorf("the lane says %+v", r.ready)
	}
}
