package ledger_test

import (
	"fmt"
	"testing"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// Bug 277.
func TestARepeatMaySpellItsRearmInAnotherWay(t *testing.T) {
	alike := [][]func(*order.Spec){
		{func(*order.Spec) {}, func(s *order.Spec) { s.Rearm = order.DefaultRearm }},
		{func(s *order.Spec) { s.Once = true }, func(s *order.Spec) { s.Once, s.NoRearm = true, true }},
		{func(s *order.Spec) { s.NoRearm = true }},
		{func(s *order.Spec) { s.Rearm = 1 }},
	}
	run(t, func(r *rig) {
		for i := range alike {
			for place, first := range alike[i] {
				key := fmt.Sprint(i, "-", place)
				r.submit(spec(key, first), wire.Saved)
				for j := range alike {
					for _, second := range alike[j] {
						r.submit(spec(key, second), map[bool]wire.Status{true: wire.AlreadySaved, false: wire.Conflict}[i == j])
					}
				}
			}
		}
	})
}
