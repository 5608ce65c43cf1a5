package schedule

import (
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/lab/testutil/knownbug"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

func TestOpenBug110AnOrderWhoseSourceHasMendedDoesNotWaitBehindAnothersRetries(t *testing.T) {
	knownbug.Expect(t, 110)
	signAfterABlip(t, 3000)
}

func TestAnOrderWhoseSourceHasMendedPassesAFewOfAnothersRetries(t *testing.T) { signAfterABlip(t, 30) }

// signAfterABlip fails an order's source for 1.5 s, and then gives it 6 s, in a lane for which so many of a dead source wait.
func signAfterABlip(t *testing.T, waiting int) {
	r, stale, mended := newRig(1), pulled, false
	ln := r.queue.lanes[0]
	r.profile.BlockTime, stale.Signer, stale.Priority = time.Hour, &ln.state.ID.Signer, order.Urgent
	r.verdict = func(spec *order.Spec) *wire.Verdict {
		if spec.Key == "sound" && mended {
			return nil
		}
		return &wire.Verdict{Unfed: true}
	}
	play := func(rounds int) {
		for range rounds {
			for _, work := range r.holdAsides(ln) {
				r.play(work)
			}
		}
	}
	r.flood("stale", waiting, stale)
	r.signFor(4)
	play(100)
	id := r.submit(order.Spec{Key: "sound", Signer: stale.Signer, Append: &order.Feed{Source: "sound"}})
	play(5)
	mended = true
	if play(20); r.orders[id].State != order.Sent {
		t.Error("it is unsigned")
	}
}
