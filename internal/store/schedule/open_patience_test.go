package schedule

import (
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/lab/testutil/knownbug"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

func TestOpenBug454TwoOrdersWhoseChecksAreNeverAnsweredArePassed(t *testing.T) {
	knownbug.Expect(t, 454, "still hold up their tag")
	r := newTagRig(3, func(r *tagRig, place int) *wire.Verdict { return firstIsSilent(r, place/2) })
	if r.run(int(10 * time.Minute / r.profile.BlockTime)); r.ran() != "2" {
		t.Errorf("after ten minutes they still hold up their tag: %q ran", r.ran())
	}
}
