package blocked

import (
	"fmt"
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/lab/testutil/knownbug"
	"github.com/kestrel-perps/kestrel/internal/order"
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

func TestOpenBug954GatesOfStopsOnManyFeedsAreReadAtEachBlock(t *testing.T) {
	knownbug.Expect(t, 954, "still blocked")
	r := newRig()
	r.pace.CallTime, r.checkAt = 20*time.Millisecond, time.Hour
	for i := range uint32(200) {
		spec := r.block("t", 0, condition(1+i, order.Ne, 0)).Spec
		spec.Guarded, spec.Append = true, &order.Feed{ID: fmt.Sprint(i)}
	}
	r.run(time.Minute)
	for i, o := range r.orders[:5] {
		r.values[uint32(1+i)] = 1
		if r.run(blockTime + time.Second); r.wokenAt[o.ID] == 0 {
			t.Fatal("it is still blocked a block after its position has opened")
		}
	}
}
