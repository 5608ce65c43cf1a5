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
