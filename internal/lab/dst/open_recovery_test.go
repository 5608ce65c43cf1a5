package dst

import (
	"testing"

	"github.com/kestrel-perps/kestrel/internal/lab/testutil/knownbug"
	"github.com/kestrel-perps/kestrel/internal/order"
)

func TestOpenBug999AWalletsNoopInARecoveryIsNotTakenForKestrels(t *testing.T) {
	knownbug.Expect(t, 999, `wrong about who had its nonce`)
	scenario(t, publicPool, func(w *world, c *modelChain) {
		c.shunned = func(tx *transaction) bool { return !tx.outside }
		spec := w.send(c)
		w.goBack(w.mark(), true)
		w.await("the fence's no-op", func() bool { return w.order(spec).Newest().Kind == order.Noop })
		c.meddle(0, order.Call{To: keyAddress(0)})
		c.shunned = nil
		w.await("the end of its try", func() bool { return len(w.order(spec).Tries) > 0 || w.order(spec).Ended() })
	}, smallWindow)
}
