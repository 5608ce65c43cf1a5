package lane

import (
	"slices"
	"testing"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/order"
)

// sentAfterReorg undoes nonce 0 while nonce 1 is out, and returns what a sequencer is sent in the next moment.
func sentAfterReorg(probesHang bool) (sent []order.Nonce) {
	r := newRig(arbitrumID)
	r.offer(2)
	r.state.Lane.Mined = 1
	r.tell()
	r.run(tick)
	answer := r.node
	r.node = func(nonces []order.Nonce) (chain.Sent, bool) {
		sent = append(sent, nonces...)
		reply, _ := answer(nonces)
		return reply, probesHang && len(nonces) == 0
	}
	r.state.Lane.Mined = 0
	r.tell()
	r.run(tick)
	r.tell(r.orders[0])
	r.run(10 * tick)
	return sent
}

func TestAnUndoneCallDoesNotWaitForAReadOfThePendingNonce(t *testing.T) {
	if sent := sentAfterReorg(true); !slices.Contains(sent, 0) {
		t.Errorf("it sent %v", sent)
	}
}

func TestTheCallsBehindAnUndoneOneAreSentAgainWithIt(t *testing.T) {
	if sent := sentAfterReorg(false); len(sent) < 2 || !slices.Equal(sent[len(sent)-2:], []order.Nonce{0, 1}) {
		t.Errorf("it sent %v", sent)
	}
}
