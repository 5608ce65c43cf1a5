package ledger_test

import (
	"testing"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/store/ledger"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// The limit of bug 105. No nonce shows such a call, so its order is held from its block on.
func TestACallByHandThatTakesAJournalsNonceHoldsItsOrderOnceItsBlockIsRead(t *testing.T) {
	r := newRig(t, ledger.Format, true)
	signed, stop := spec("signed"), spec("stop")
	r.submit(signed, wire.Saved)
	r.submit(stop, wire.Saved)
	r.sign(laneA, signed.Key, order.Original)
	r.mine(outsideTx(laneA, r.Order(signed.Key).Nonce, stop.Call))
	if r.Order(stop.Key).Hold == 0 {
		t.Errorf("the order is not held: %+v", r.Order(stop.Key))
	}
}
