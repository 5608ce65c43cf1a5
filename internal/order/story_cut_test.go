package order_test

import (
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/lab/testutil/knownbug"
	"github.com/kestrel-perps/kestrel/internal/order"
)

// A try that was given up turns out to have been mined before the chain was paused.
func TestOpenBug1161AStoryBlamesNothingThatCameAfterItsBlock(t *testing.T) {
	knownbug.Expect(t, 1161, "for a pause")
	story := order.Story{DueAt: 1}
	mined := story.DueAt.Add(time.Second)
	story.Extend(mined, "", order.ByBlock)
	story.Extend(mined.Add(time.Minute), "", order.ByPause)
	story.Cut(mined)
	if wait := story.Waits.Tally()[order.ByPause]; wait != 0 {
		t.Errorf("it waited %s for a pause that began after its block", wait)
	}
}
