package dst

import (
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/lab/testutil/knownbug"
)

func TestOpenBug376ARollbackToBeforeAnyLaneStartedIsFenced(t *testing.T) {
	knownbug.Expect(t, 376, "a repeat is signed")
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
	})
	if failure != "" {
		t.Error(failure)
	}
}
