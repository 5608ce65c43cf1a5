package slot

import (
	"testing"

	"github.com/kestrel-perps/kestrel/internal/lab/testutil/knownbug"
)

// Other senders leave no block room for its limit. That looks the same as miners who ignore it, whose nonce must be cleared.
func TestOpenBug34ASoundCallThatOtherSendersCrowdOutIsNotGivenUp(t *testing.T) {
	knownbug.Expect(t, 34)
	r := newRig(fast)
	s := r.crowded(0)
	if r.run(promise); isNoop(s.Order) {
		t.Error(s.Order.Failure.Detail)
	}
}
