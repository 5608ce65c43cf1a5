package schedule

import (
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/lab/testutil/knownbug"
)

func TestOpenBug454AnOrderWhoseCheckIsNeverAnsweredIsPassed(t *testing.T) {
	knownbug.Expect(t, 454, "still holds up its tag")
	r := newTagRig(2, firstIsSilent)
	if r.run(int(5 * time.Minute / r.profile.BlockTime)); r.ran() != "1" {
		t.Errorf("after five minutes it still holds up its tag: %q ran", r.ran())
	}
}
