package blocked

import (
	"fmt"
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/order"
)

// Bug 954.
func TestGatesOfStopsOnManyFeedsAreReadAtEachBlock(t *testing.T) {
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
