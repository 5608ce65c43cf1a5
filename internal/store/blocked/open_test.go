package blocked

import (
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/lab/testutil/knownbug"
)

func TestOpenBug611AStopThatSiftsMisjudgeRunsSoonInALargeBook(t *testing.T) {
	knownbug.Expect(t, 611, "still blocked")
	r := newRig()
	r.misreads = true
	for range 5000 {
		r.block("t", 500)
	}
	mended := r.block("t", 100)
	r.wander(5 * time.Second)
	r.values[0] = 100
	if r.run(10 * time.Second); r.wokenAt[mended.ID] == 0 {
		t.Error("it is still blocked after 10 s")
	}
}
