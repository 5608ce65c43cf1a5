package slot

import (
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/order"
)

// Bug 456.
func TestOneNodesWordOnFundsRestartsNoCount(t *testing.T) {
	for overdrawn, want := range map[bool]int{false: 0, true: 1} {
		r := newRig(fast)
		r.takes, r.Overdrawn = isNoop, overdrawn
		s := r.open(order.Spec{})
		for len(r.slots) > 0 && r.Now < promise {
			s.Sent, s.Complaint = false, chain.NoFunds
			r.block()
			s.Sent, s.Complaint = true, chain.Acknowledged
			r.run(10 * time.Second)
		}
		if len(r.slots) != want {
			t.Errorf("with overdrawn %t, %d nonces are open after %s", overdrawn, len(r.slots), r.Now)
		}
	}
}
