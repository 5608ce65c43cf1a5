package lane

import (
	"testing"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/order"
)

func TestAReplacementDoesNotWaitForTheAnswerThatASequencerHolds(t *testing.T) {
	r := newRig(arbitrumID)
	r.node = func(nonces []order.Nonce) (chain.Sent, bool) { return chain.Sent{HasPending: true}, len(nonces) > 0 }
	r.offer(1)
	sends := r.sends
	r.cancel(0)
	if r.run(10 * tick); !r.hasNoop(0) || r.sends == sends {
		t.Errorf("its no-op has not gone out: the attempts are %+v", r.orders[0].Attempts)
	}
}
