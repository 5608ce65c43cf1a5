package dst

import (
	"slices"
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/order"
)

// shunThree returns once the first of three shunned calls has been cleared. Three sound ones follow them.
func (w *world) shunThree(c *modelChain) (since time.Duration) {
	w.confirms(w.send(c))
	since, c.shunned = w.now, func(tx *transaction) bool { return tx.nonce <= 3 && calls(tx) }
	w.submitPlain(c, 6)
	w.fills(c, 2, since)
	return since
}

// Bug 209.
func TestSendsThatFailBrieflyWhileALineIsClearedDoNotRestartItsClock(t *testing.T) {
	scenario(t, publicPool, func(w *world, c *modelChain) {
		since := w.shunThree(c)
		c.refuses = everything
		w.run(6 * time.Second)
		c.refuses = nil
		w.fills(c, 4, since)
	})
}

func TestAnOutageWhileALineIsClearedCostsNoSoundCall(t *testing.T) {
	t.Run("10s behind two", func(t *testing.T) { sendsFailMidline(t, 2, 10*time.Second) })
	for _, outage := range []time.Duration{30 * time.Second, 70 * time.Second} {
		t.Run(outage.String(), func(t *testing.T) { sendsFailMidline(t, 3, outage) })
	}
}

func sendsFailMidline(t *testing.T, stuck order.Nonce, outage time.Duration) {
	t.Helper()
	scenario(t, publicPool, func(w *world, c *modelChain) {
		w.shunThree(c)
		c.shunned = func(tx *transaction) bool { return tx.nonce <= stuck && calls(tx) }
		c.refuses, w.beyondRemedy = everything, true
		w.run(outage)
		c.refuses, w.beyondRemedy = nil, false
		w.fills(c, 7, w.now)
		for nonce := order.Nonce(4); nonce < 7; nonce++ {
			require(!slices.ContainsFunc(c.seen[order.Slot{Lane: c.laneOf(0), Nonce: nonce}], (*transaction).noop), "nonce %d got a no-op", nonce)
		}
	})
}
