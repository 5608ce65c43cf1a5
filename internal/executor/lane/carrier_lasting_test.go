package lane

import (
	"testing"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/policy"
)

// Bug 996.
func TestNoCarrierIsSignedWithAPriceThatTheNextBlockWouldRefuse(t *testing.T) {
	for name, c := range map[string]struct {
		ahead  chain.Answer
		signed int
	}{
		"it lasts":                  {chain.Answer{Status: chain.Answered, Agreed: true}, 2},
		"it would be too old":       {chain.Answer{Status: chain.Reverted, UpdateFailed: true, Agreed: true}, 1},
		"only one endpoint says so": {chain.Answer{Status: chain.Reverted, UpdateFailed: true, Short: true}, 2},
		"no endpoint can tell":      {chain.Answer{Limit: chain.NoMethod}, 2},
	} {
		r := newGuardRig(t)
		r.cfg.Policy.Updates = []policy.Update{{Feed: order.Feed{Source: "prices"}, GasLimit: 100_000, Call: order.Call{To: r.puppet, Data: r.data("trade", 2, 1)}}}
		r.alter = func(q *chain.Query, a *chain.Answer) {
			if r.answer(q, a); q.Kind == chain.Fetch {
				a.Data = []byte{1}
			} else if q.Time > r.head.Time+6 {
				*a = c.ahead
			}
		}
		r.carry(r.trade(), with(r.trade(), func(s *order.Spec) { s.Append = &order.Feed{Source: "prices"} }))
		if len(r.signed) != 1 || len(r.signed[0].Manifest.Members) != c.signed || (r.verdicts[2].Failure != order.Failure{}) != (c.signed == 1) {
			t.Errorf("%s: %d carriers are signed, and the verdict is %+v", name, len(r.signed), r.verdicts[2])
		}
	}
}
