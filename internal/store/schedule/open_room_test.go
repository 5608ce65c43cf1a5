package schedule

import (
	"fmt"
	"testing"

	"github.com/kestrel-perps/kestrel/internal/lab/testutil/knownbug"
	"github.com/kestrel-perps/kestrel/internal/order"
)

func TestOpenBug517SmallTagsHaveAsMuchRoomAgain(t *testing.T) {
	knownbug.Expect(t, 517, "a new tag is refused")
	r := newRig(1)
	r.tuning.MaxQueued = 500
	for tag := range 501 {
		r.submit(order.Spec{Key: fmt.Sprintf("{%d}", tag)})
	}
	if !r.HasRoom(&order.Spec{ChainID: 1, Key: "{new}"}) {
		t.Error("a new tag is refused beside max_queued orders of small tags")
	}
}
