package slot

import (
	"testing"

	"github.com/kestrel-perps/kestrel/internal/lab/testutil/knownbug"
	"github.com/kestrel-perps/kestrel/internal/order"
)

func TestOpenBug520ALineOnSlowBlocksOutlastsOneNoopThatIsLeftOut(t *testing.T) {
	knownbug.Expect(t, 520, "the line took")
	const shunned, calls = 2, 14
	r := newRig(slow)
	r.version = delaysVersion
	r.shun(shunned, calls)
	takes := r.takes
	r.takes = func(o *order.Order) bool { return takes(o) && (o.Nonce != calls/2 || r.Now != promise) }
	if r.run(2 * promise); len(r.slots) > 0 || r.minedAt > promise {
		t.Errorf("the line took %s, and %d nonces are open", r.minedAt, len(r.slots))
	}
}
