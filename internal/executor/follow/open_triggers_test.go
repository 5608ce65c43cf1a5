package follow_test

import (
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/knownbug"
)

func TestOpenBug452ASweptTriggerFiresOnAMoveOfFiveBlocks(t *testing.T) {
	knownbug.Expect(t, 452, "missed a move")
	r := newBookRig(t, 1, 40_000)
	r.run(8 * time.Second)
	const moves = 20
	missed := 0
	for i := range moves {
		far := r.positions[1+2000*i]
		far.loss = r.price - far.level
		r.run(5 * passTime)
		if far.loss = 0; !far.fired {
			missed++
		}
	}
	if missed > 0 {
		t.Errorf("%d of %d stops missed a move of five blocks", missed, moves)
	}
}

func TestOpenBug453ATriggerThatBeginsToDifferInTheLensIsSoonReadRightly(t *testing.T) {
	knownbug.Expect(t, 453, "it was misread for")
	r := newLensRig(t, chain.Profile{}, 1)
	r.seconds(2)
	r.inLens = func(_ *chain.Query, a *chain.Answer) { a.Data = make([]byte, 32) }
	late := 0
	for late < 100 && !r.seconds(1) {
		late++
	}
	if late > 6 {
		t.Errorf("it was misread for %d s", late)
	}
}
