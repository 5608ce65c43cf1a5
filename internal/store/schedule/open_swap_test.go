package schedule

import (
	"testing"

	"github.com/kestrel-perps/kestrel/internal/lab/testutil/knownbug"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// The outage lifts for one check of the second order, and ends for good just before its next.
func TestOpenBug148AnOutageThatEndsBetweenTwoChecksReordersNoTag(t *testing.T) {
	knownbug.Expect(t, 148)
	mayLift, passes := false, 0
	r := newTagRig(3, func(_ *tagRig, place int) *wire.Verdict {
		if mayLift && place == 1 || passes >= 2 {
			passes++
			return nil
		}
		return noVerdict()
	})
	r.run(4)
	mayLift = true
	if r.run(4); r.ran() != "012" {
		t.Errorf("%q ran", r.ran())
	}
}
