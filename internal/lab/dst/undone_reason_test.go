package dst

import (
	"testing"

	"github.com/kestrel-perps/kestrel/internal/order"
)

// Bug 320.
func TestAnUndoneOrderThatIsNotMinedAgainSaysSo(t *testing.T) {
	scenario(t, idlePool, func(w *world, c *modelChain) {
		first, second := w.send(c), w.send(c)
		w.confirms(first, second)
		for _, spec := range []*order.Spec{first, second} {
			c.nodes[0].ghosts[c.seen[w.order(spec).Slot()][0]] = true
		}
		w.undo(c, first, false)
		w.run(gapLimit)
		w.await("finality", func() bool { return w.lane().Final == w.lane().Next })
		w.fails(order.Undone, first)
	})
}
