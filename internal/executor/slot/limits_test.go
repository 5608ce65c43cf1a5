package slot

import (
	"testing"

	"github.com/kestrel-perps/kestrel/internal/lab/testutil/knownbug"
	"github.com/kestrel-perps/kestrel/internal/order"
)

func TestOpenBug77ASoundCallOutlastsThreeBuildersThatPassItOver(t *testing.T) {
	knownbug.Expect(t, 77)
	r := newRig(slow)
	r.takes = func(*order.Order) bool { return r.Cursor > 3 }
	s := r.open(order.Spec{})
	if r.run(promise); isNoop(s.Order) {
		t.Error(s.Order.Failure.Detail)
	}
}

func TestOpenBug77ANoopThatIsPassedOverOnceStaysCheap(t *testing.T) {
	knownbug.Expect(t, 77)
	r := newRig(slow)
	r.takes = func(o *order.Order) bool { return isNoop(o) && r.Cursor > 4 }
	s := r.open(order.Spec{})
	if r.run(promise); s.Attempt.Fees.Tip > r.Ceilings.Noop/10 {
		t.Errorf("it tips %s", order.Gwei(s.Attempt.Fees.Tip))
	}
}
