package ledger_test

import (
	"math"
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/store/ledger"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// The moment after the last that can be written must not wrap round to one that has passed.
func TestTheLatestExpiryNeverQueuesASignedOrderAgain(t *testing.T) {
	run(t, func(r *rig) {
		r.submit(spec("a", func(s *order.Spec) { s.ExpiresAt = math.MaxInt64 }), wire.Saved)
		r.sign(laneA, "a", order.Original)
		if r.pass(time.Second); r.Order("a").State != order.Sent {
			r.Errorf("it is %s", r.Order("a").State)
		}
	})
}

// Events are deleted by that time.
func TestACheckpointTakesNoTimeThatIsDisputed(t *testing.T) {
	r := newRig(t, ledger.Format, false)
	r.submit(spec("k"), wire.Saved)
	r.Apply(r.Applied()+1, &ledger.Command{Time: r.now.Add(24 * time.Hour), Margin: order.Margin{Disputed: true}})
	if got := r.Checkpoint().Time; got != r.now {
		t.Errorf("it is %v ahead", got.Sub(r.now))
	}
}
