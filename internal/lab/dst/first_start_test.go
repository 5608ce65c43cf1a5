package dst

import (
	"testing"
	"time"
)

// Bug 376. The lost call waits where no endpoint shows it, so the key looks unused.
func TestARollbackToBeforeAnyLaneStartedIsFenced(t *testing.T) {
	t.Parallel()
	w := tracedWorld(*firstSeed)
	failure := w.play(func() {
		w.keys = 1
		smallWindow(w)
		w.addChain(privatePool, blockTime, 1, true)
		c := w.chains[0]
		c.nodes[0].tell(silence)
		w.found()
		w.run(5*time.Second + 3*w.savePeriod)
		m := w.mark()
		c.nodes[0].tell("")
		w.run(5 * time.Second)
		c.shunned = everything
		lost := w.send(c)
		w.run(50 * time.Millisecond)
		w.rollBackEveryDisk(m)
		w.startAll()
		w.submit(lost)
		w.run(10 * time.Second)
		require(w.attempts(lost) == 0, "a repeat is signed while its lost call can be mined")
		require(w.checker.lane(w.lanes[0]).Fence > 0, "the lane has no fence")
	})
	if failure != "" {
		t.Error(failure)
	}
}

// Bug 624. At some of these moments the next leader finds the lanes in its log, and no store has applied them.
func TestAnElectionDuringTheFirstStartSendsNoFence(t *testing.T) {
	t.Parallel()
	for after := time.Duration(0); after < 12*time.Millisecond; after += 500 * time.Microsecond {
		w := tracedWorld(*firstSeed)
		failure := w.play(func() {
			w.storeCount = 5
			smallWindow(w)
			w.addChain(privatePool, blockTime, 1, true)
			w.found()
			w.await("a leader", func() bool { return w.leader() != nil })
			w.run(after)
			w.leader().pause(10 * time.Second)
			spec := w.send(w.chains[0])
			require(w.order(spec).Nonce == 0, "the first order has nonce %d", w.order(spec).Nonce)
		})
		if failure != "" {
			t.Errorf("with the first leader paused after %s: %s", after, failure)
		}
	}
}
