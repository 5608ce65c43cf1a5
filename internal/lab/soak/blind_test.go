package soak

import (
	"testing"

	"github.com/kestrel-perps/kestrel/internal/lab/testutil/knownbug"
)

func TestOpenBug85TheJudgeNoticesAFloodThatLiftsTheFeePastTheCeiling(t *testing.T) {
	knownbug.Expect(t, 85)
	const perBlock, blocks = 400, 20
	w := newWorld()
	w.chain.ID, w.chain.Ceiling = fullChain, 1500
	w.baseFee = func(block int) uint64 { return 1000 + 40*uint64(min(block, blocks)) }
	for n := range blocks * perBlock {
		w.sign(w.order(plain, ended("", 115)), uint64(n), 2+n/perBlock, 3+n/perBlock)
	}
	if len(w.judge()) == 0 {
		t.Error("normal orders filled blocks until the fee was past the ceiling, and no rule is broken")
	}
}
