package soak

import (
	"testing"

	"github.com/kestrel-perps/kestrel/internal/lab/testutil/knownbug"
)

func TestOpenBug85TheJudgeNoticesADrainAtAQuarterOfTheTarget(t *testing.T) {
	knownbug.Expect(t, 85)
	const perBlock = 17
	w := newWorld()
	w.chain.ID = fullChain
	for n := range 100 * perBlock {
		w.sign(w.order(plain, ended("", 115)), uint64(n), 2+n/perBlock, 3+n/perBlock)
	}
	if len(w.judge()) == 0 {
		t.Error("a queue drained at the least that is promised, though the fee never rose, and no rule is broken")
	}
}
