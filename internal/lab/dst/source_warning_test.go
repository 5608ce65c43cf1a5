package dst

import (
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

func TestTheWarningOfAFailingSourceOutlastsElectionsAndEndsWithItsCause(t *testing.T) {
	scenario(t, publicPool, func(w *world, c *modelChain) {
		elect := func() {
			w.run(time.Second)
			old := w.leader()
			old.kill()
			w.await("a new leader", func() bool { return w.leader() != nil && w.leader() != old })
			old.start()
		}
		c.source.down = true
		spec := w.newOrder(c, 0)
		spec.Append = &order.Feed{Source: "prices", ID: "1"}
		w.submit(spec)
		w.await("the warning", func() bool { return w.warns(wire.SourceFailing) })
		for _, seconds := range []int{2, 30} { // The first leader has no time to find the fault for itself.
			elect()
			for second := range seconds {
				require(w.warns(wire.SourceFailing), "the new leader does not warn after %d s", second)
				w.run(time.Second)
			}
		}
		c.source.down = false
		elect()
		w.confirms(spec)
		w.await("the warning's end", func() bool { return !w.warns(wire.SourceFailing) })
		elect()
		w.run(time.Second)
		require(!w.warns(wire.SourceFailing), "an election brings back a warning that has ended")
	})
}
