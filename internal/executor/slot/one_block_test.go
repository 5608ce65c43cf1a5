package slot

import (
	"testing"
	"time"
)

// Bug 386. A new holder has seen no other blocks.
func TestMissedSlotsCostACallNoBlock(t *testing.T) {
	r := newRig(slow)
	for heads := 1; heads <= beatsKept; heads++ {
		r.wait(2 * slow)
		r.Head.Number, r.Head.Time = r.Head.Number+1, uint64(r.Now/time.Second)
		r.line.beat.follow(&r.View)
		if got := r.line.beat.holdsOnlyTwo(&r.View); got != (heads == beatsKept) {
			t.Errorf("after %d heads, a call may get only one block: %t", heads, got)
		}
	}
}
