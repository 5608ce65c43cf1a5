package lane

import (
	"testing"

	"github.com/kestrel-perps/kestrel/internal/chain"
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
