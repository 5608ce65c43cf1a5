package lane

import (
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/order"
)

// Bug 143. A contract may succeed with its estimate's gas, and skip its work.
func TestACallThatOutgrowsItsLimitIsBumpedWithAllTheGas(t *testing.T) {
	const need = callGas + 1000
	r := newRig(simulatedID)
	r.node = r.answering(chain.Unanswered)
	r.offer(1)
	r.orders[0].Spec.GasLimit = 0
	r.alter = func(q *chain.Query, a *chain.Answer) {
		if q.Kind == chain.Estimate {
			a.Number.SetUint64(need)
		} else if q.Kind == chain.Call && q.Gas < need {
			a.Status = chain.Reverted
		}
	}
	r.run(5 * time.Second)
	if bump := r.orders[0].Newest(); bump.Kind != order.FeeBump || bump.Fees.Gas != r.cfg.Policy.MaxGas {
		t.Errorf("its attempts are %+v", r.orders[0].Attempts)
	}
}
