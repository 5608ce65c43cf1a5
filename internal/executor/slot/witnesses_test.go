package slot

import (
	"testing"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/order"
)

func TestARefusalIsBlamedOnlyOnAQuorumsWord(t *testing.T) {
	type word struct {
		place int
		class chain.Class
	}
	const capped, took = chain.NodeLimit, chain.Acknowledged
	for name, c := range map[string]struct {
		quorum int
		words  []word
		blamed bool
	}{
		"one refuses twice":         {2, []word{{0, capped}, {0, capped}}, false},
		"it is the only one":        {1, []word{{0, capped}}, true},
		"two refuse":                {2, []word{{0, capped}, {1, chain.BadGas}}, true},
		"the second takes it back":  {2, []word{{1, capped}, {1, took}, {0, capped}}, false},
		"one takes it, one refuses": {2, []word{{1, took}, {0, capped}}, false},
		"two take it, one refuses":  {2, []word{{1, took}, {2, took}, {0, capped}}, true},
	} {
		r := newRig(fast)
		s := r.open(order.Spec{})
		r.block()
		for _, w := range c.words {
			r.sign(s, *s.Order, order.FeeBump, s.Attempt.Fees)
			s.Witnessed(chain.Witness{Place: w.place, Quorum: c.quorum}, w.class)
			s.Heard(w.class, r.Now)
		}
		if s.Sent = false; r.line.wasShunned(s, &r.View) != c.blamed {
			t.Errorf("%s: blamed is %v", name, !c.blamed)
		}
	}
}
