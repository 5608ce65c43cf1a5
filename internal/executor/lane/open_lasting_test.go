package lane

import (
	"testing"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/knownbug"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/policy"
)

func TestOpenBug996NoCarrierIsSignedWithAPriceThatTheNextBlockWouldRefuse(t *testing.T) {
	knownbug.Expect(t, 996, "it is signed")
	r := newGuardRig(t)
	r.cfg.Policy.Updates = []policy.Update{{Feed: order.Feed{Source: "prices"}, GasLimit: 100_000, Call: order.Call{To: r.puppet, Data: r.data("trade", 2, 1)}}}
	r.alter = func(q *chain.Query, a *chain.Answer) {
		if r.answer(q, a); q.Kind == chain.Fetch {
			a.Data = []byte{1}
		} else if q.Time > r.head.Time+6 {
			*a = chain.Answer{Status: chain.Reverted, Agreed: true}
		}
	}
	r.carry(with(r.trade(), func(s *order.Spec) { s.Append = &order.Feed{Source: "prices"} }))
	if len(r.signed) > 0 {
		t.Error("it is signed")
	}
}
