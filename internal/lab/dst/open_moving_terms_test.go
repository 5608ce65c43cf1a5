package dst

import (
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/lab/testutil/knownbug"
)

func TestOpenBug640ARunWhoseDataMovesIsBumpedIntoABlock(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, 640, "its call was replaced by a no-op")
	for _, accrues := range []bool{false, true} {
		w := tracedWorld(*firstSeed)
		failure := w.play(func() {
			w.addChain(publicPool, blockTime, 1, true)
			w.found()
			v := w.startWatch()
			w.awaitArmed(5 * time.Second)
			v.chain.tipFloor = 50 * usualTip
			w.putStop(0, stop{opening: 1, trades: 1, dueAtOnce: true, accrues: accrues})
			w.await("a trade or a no-op", func() bool { return len(v.tradesBy(v.chain.head))+w.counts["attempts: noop"] > 0 })
			require(accrues || w.counts["attempts: noop"] == 0, "the steady stop has had a no-op")
			require(w.counts["attempts: noop"] == 0, "its call was replaced by a no-op")
		})
		if failure != "" {
			t.Errorf("%.300s", failure)
		}
	}
}
