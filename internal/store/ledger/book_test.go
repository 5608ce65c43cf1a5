package ledger_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/holiman/uint256"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// Stops come, are revised and fire at random. A follower that has taken every change must know which values fire one.
func TestAFollowerThatTakesTheChangesKnowsWhatFires(t *testing.T) {
	run(t, func(r *rig) {
		dice, told := rand.New(rand.NewPCG(1, 2)), map[common.Hash]wire.Watch{}
		word := func(n int) uint256.Int { return *new(uint256.Int).SubUint64(uint256.NewInt(uint64(n)), 4) }
		probe := func(n int) order.Probe { return order.Probe{Data: []byte{byte(n)}} }
		const probes, words = 12, 9
		for step := range 400 {
			for revision := range dice.IntN(3) {
				r.submitMany(1, func(int) *order.Spec {
					return spec(fmt.Sprint(dice.IntN(30)), func(s *order.Spec) {
						s.Revision = uint64(3*step + revision + 1)
						s.Trigger = &order.Condition{Probe: probe(dice.IntN(probes)), Op: order.Eq + order.Op(dice.IntN(6)), Value: word(dice.IntN(words))}
						s.Trigger.Signed = s.Trigger.Op > order.Ne && dice.IntN(2) == 0
					})
				})
			}
			r.observe(wire.Observation{At: r.Chain(1).Cursor, Readings: []wire.Reading{{Probe: probe(dice.IntN(3 * probes)).Digest(), Value: word(dice.IntN(words))}}})
			r.tellBook(told)
			if resting := r.ListProbes(1, func(*order.Probe) bool { return true }); len(resting) != len(told) {
				r.Fatalf("it knows of %d calls, and there are %d", len(told), len(resting))
			}
			for n := range probes * words {
				reading := wire.Reading{Probe: probe(n / words).Digest(), Value: word(n % words)}
				w, known := told[reading.Probe]
				holds := slices.ContainsFunc(w.Bounds, func(b wire.Bound) bool {
					return (&order.Condition{Op: b.Op, Signed: b.Signed, Value: b.Value}).Holds(&reading.Value)
				})
				if fires := len(r.Firing(1, []wire.Reading{reading, reading})) == 1; holds != fires && (!known || len(w.Bounds) > 0) {
					r.Fatalf("%v fires: %t, but the bounds are %+v", reading.Value, fires, w.Bounds)
				}
			}
		}
	})
}

func (r *rig) tellBook(told map[common.Hash]wire.Watch) {
	for more := true; more; {
		var changes wire.BookChanges
		if !r.TakeBookChanges(1, &changes, 3, 1<<20) {
			r.RetellBook(1)
			clear(told)
			continue
		}
		if len(changes.Watches)+len(changes.Gone) > 3 {
			r.Fatalf("the changes are %+v", changes)
		}
		for _, name := range changes.Gone {
			delete(told, name)
		}
		for _, w := range changes.Watches {
			told[w.Probe.Digest()] = w
		}
		more = changes.More
	}
}
