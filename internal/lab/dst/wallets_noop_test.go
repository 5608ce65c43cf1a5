package dst

import (
	"testing"

	"github.com/kestrel-perps/kestrel/internal/order"
)

// Bug 999.
func TestAWalletsNoopInARecoveryIsNotTakenForKestrels(t *testing.T) {
	for name, route := range map[string]func(*world){"plain": func(*world) {}, "guarded": guarded} {
		t.Run(name, func(t *testing.T) {
			scenario(t, publicPool, func(w *world, c *modelChain) {
				c.shunned = func(tx *transaction) bool { return !tx.outside }
				spec := w.send(c)
				slot := w.order(spec).Slot()
				w.goBack(w.mark(), true)
				w.await("the fence's no-op", func() bool { return w.checker.at(slot).Newest().Kind == order.Noop })
				c.meddle(0, order.Call{To: keyAddress(0)})
				c.shunned = nil
				w.await("the wallet's no-op", func() bool { return w.checker.at(slot).Inclusion != nil })
				w.leader().kill()
				w.startAll()
				w.fails(order.NonceTaken, spec)
			}, smallWindow, route)
		})
	}
}
