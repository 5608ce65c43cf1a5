package dst

import (
	"flag"
	"testing"
	"time"
)

var realFinality = flag.Duration("finality", 3*time.Minute, "how long blocks take to be final in TestSeedsFarFromFinal")

// stormFarFromFinal is a storm on chains whose blocks are final only after minutes. That lasts until the storm's own blocks are final.
// The recovery is then timed as in any storm, with quick finality.
func (w *world) stormFarFromFinal() {
	w.drawWorld()
	usual := map[*modelChain]uint64{}
	for _, c := range w.chains {
		usual[c], c.finality, c.FinalByDepth = c.finality, uint64(*realFinality/c.BlockTime), false
	}
	w.found()
	end := w.paced(8*time.Second, 16*time.Second, 35*time.Second)
	w.planWeather(w.drawFaults(), end)
	w.run(end)
	w.heal()
	for until := w.now + *realFinality + gapLimit/2; w.now < until; w.run(time.Second) {
		if w.operate(); w.isTrapped() {
			w.showThatRelaysWork()
		}
	}
	for _, c := range w.chains {
		c.finality = usual[c]
	}
	w.settle()
}

// Bug 87.
func TestSeedsFarFromFinal(t *testing.T) {
	t.Run("plain", func(t *testing.T) { sweep(t, *seedCount/50, (*world).stormFarFromFinal) })
	t.Run("guarded", func(t *testing.T) { sweep(t, *seedCount/50, withGuard((*world).stormFarFromFinal)) })
}
