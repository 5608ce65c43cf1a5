package soak

import (
	"testing"

	"github.com/kestrel-perps/kestrel/internal/lab/testutil/knownbug"
)

func TestOpenBug85TheJudgeNoticesATrickleOnTheFullChain(t *testing.T) {
	knownbug.Expect(t, 85)
	w := newWorld()
	w.chain.ID = fullChain
	for n := range 100 {
		w.sign(w.order(plain, ended("", 115)), uint64(n), 2+n, 3+n)
	}
	if len(w.judge()) == 0 {
		t.Error("a queue drained at one order a block, into blocks that were all but empty, and no rule is broken")
	}
}
