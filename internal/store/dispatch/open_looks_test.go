package dispatch_test

import (
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/lab/testutil/knownbug"
)

// Nothing but its block tells the journal's transaction from another with that nonce.
func TestOpenBug105ACallThatTakesAJournalsNonceHoldsOrdersWhileTheFollowerLags(t *testing.T) {
	knownbug.Expect(t, 105, `an order goes out`)
	s := laggingShard(t, 1)
	s.lag(t, 3*time.Second, 0)
	s.nonces[lane.Signer] = 1
	if s.lag(t, 5*time.Second, 0); s.handsOut(t) {
		t.Error("an order goes out")
	}
}
