package soak

import (
	"testing"

	"github.com/kestrel-perps/kestrel/internal/lab/testutil/knownbug"
)

func TestOpenBug85TheJudgeNoticesAnIdleDrain(t *testing.T) {
	knownbug.Expect(t, 85)
	w := newWorld()
	w.sign(w.order(plain, ended("", 115)), 0, 108, 109)
	if len(w.judge()) == 0 {
		t.Error("a plain order waited unsigned for 107 s beside empty blocks, with no fault, and no rule is broken")
	}
}
