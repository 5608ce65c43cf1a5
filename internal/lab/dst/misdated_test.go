package dst

import (
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/order"
)

// misdatedStop has a stop signed by a leader that has heard no majority agree on the time since it started, and so goes by its own
// clock, which is ahead. The trigger is then false again, and a base fee over the ceiling keeps the stop open.
func (w *world) misdatedStop(c *modelChain, ahead time.Duration) *order.Spec {
	wrong, other := w.followers()[0], w.followers()[1]
	wrong.kill()
	wrong.skew, other.skew = ahead, -time.Hour
	wrong.start()
	for w.run(3 * time.Second); w.leader() != wrong; w.run(3 * time.Second) {
		require(w.now < 3*time.Minute, "the store with the wrong clock never leads")
		if leader := w.leader(); leader != nil {
			leader.pause(time.Second)
		}
	}
	stop := w.signedStop(c)
	c.price, c.baseFee, c.shunned = 1, 200*gwei, nil
	require(w.order(stop).Attempts[0].At.Sub(w.wall()) > ahead-time.Second, "the stop has the right date")
	other.skew = 0
	return stop
}

// needsItsTrigger lets the fee fall to where a bump would get a stop mined.
func (w *world) needsItsTrigger(c *modelChain, stop *order.Spec) {
	attempts := w.attempts(stop)
	c.baseFee = 30 * gwei
	w.run(5 * time.Second)
	require(w.attempts(stop) == attempts, "it was bumped while its trigger was false")
	c.price = -1
	w.runsWithoutNoop(stop)
	for _, s := range w.stores {
		s.skew = 0
	}
}

func TestAMisdatedStopNeedsItsTriggerAfterAMinute(t *testing.T) {
	for _, ahead := range []time.Duration{20 * time.Second, 2 * time.Hour} {
		variant(t, ahead.String(), func(w *world, c *modelChain) {
			stop := w.misdatedStop(c, ahead)
			w.run(firedFor + 5*time.Second)
			w.needsItsTrigger(c, stop)
		})
	}
	variant(t, "under another holder", func(w *world, c *modelChain) {
		stop := w.misdatedStop(c, 2*time.Hour)
		w.run(firedFor)
		w.restartExecutors()
		w.run(5 * time.Second)
		w.needsItsTrigger(c, stop)
	})
}

// Bug 131.
func TestAMisdatedStopNeedsItsTriggerUnderAHolderThatCannotTell(t *testing.T) {
	scenario(t, publicPool, func(w *world, c *modelChain) {
		stop := w.misdatedStop(c, 20*time.Second)
		w.run(firedFor)
		w.restartExecutors()
		w.run(5 * time.Second)
		w.needsItsTrigger(c, stop)
	})
}
