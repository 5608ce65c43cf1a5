package schedule

import (
	"testing"

	"github.com/kestrel-perps/kestrel/internal/lab/testutil/knownbug"
	"github.com/kestrel-perps/kestrel/internal/order"
)

func TestOpenBug897NoNormalOrderPassesAnUrgentOneThatFallsDueAmongThem(t *testing.T) {
	knownbug.Expect(t, 897, "normal orders were signed first")
	r := newRig(3)
	r.flood("earlier", 1, order.Spec{})
	r.sign()
	r.urgentIsOut(t)
	if signed := r.sign(); len(signed) > 0 && signed[0].Spec.Priority != order.Urgent {
		t.Errorf("%d normal orders were signed first", len(signed))
	}
}
