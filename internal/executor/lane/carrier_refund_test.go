package lane

import (
	"strings"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/tracing"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/order"
)

const refusesPayments, takesPayments = "5f5ffd", "00"

// delegate gives the keeper some code, which runs as a delegate's would.
func (r *guardRig) delegate(code string) {
	r.evm.SetCode(r.keeper, common.FromHex(code), tracing.CodeChangeUnspecified)
}

func (r *guardRig) expectRefusedKeeper() {
	r.t.Helper()
	if r.ready.Guard != (common.Address{}) || !strings.Contains(r.ready.GuardTrouble, "delegate that refuses") {
		r.t.Fatalf("the lane says %+v", r.ready)
	}
}

// Bug 226. Had the first member failed on chain, its refund would have reverted the whole carrier.
func TestAKeeperThatComesToRefuseRefundsSignsNoCarrierWithAValue(t *testing.T) {
	r := newGuardRig(t)
	r.delegate(refusesPayments)
	paying := with(r.trade(), func(s *order.Spec) { s.Call.Value[0], s.Preconditions = 5, []order.Condition{r.cellIs(0)} })
	r.expectSigned(r.carry(paying, r.trade()))
	r.expect(1, order.Undecided, 0, "could not be simulated")
	r.expectRefusedKeeper()

	r.delegate(takesPayments)
	r.run(2 * wrongGuardRetry)
	if r.expectSigned(r.carry(paying, r.trade()), 1, 2); r.signed[0].Call.Value != paying.Call.Value {
		t.Errorf("the carrier sends %s wei", &r.signed[0].Call.Value)
	}
}

func TestAnIdleKeeperThatRefusesRefundsIsFoundAndNoSilenceClearsIt(t *testing.T) {
	r := newGuardRig(t)
	r.delegate(refusesPayments)
	r.run(relearnAfter + time.Second)
	r.expectRefusedKeeper()
	r.alter = func(q *chain.Query, a *chain.Answer) {
		if r.answer(q, a); q.From == r.keeper && q.Call.To == r.guard {
			*a = chain.Answer{}
		}
	}
	r.run(2 * wrongGuardRetry)
	r.expectRefusedKeeper()
}
