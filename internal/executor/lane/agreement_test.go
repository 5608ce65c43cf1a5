package lane

import (
	"testing"

	"github.com/kestrel-perps/kestrel/internal/chain"
)

// Bug 333.
func TestEndpointsThatAgreeThatANoopLacksGasAreOnlySlow(t *testing.T) {
	for _, agreed := range []bool{false, true} {
		r := newRig(arbitrumID)
		r.agreement.id = r.nextID()
		r.Answered(r.agreement.id, []chain.Answer{{Limit: chain.OutOfGas, Agreed: agreed}}, r.clock)
		if r.isOnlySlow() != agreed {
			t.Errorf("agreed is %v, and isOnlySlow is not", agreed)
		}
	}
}
