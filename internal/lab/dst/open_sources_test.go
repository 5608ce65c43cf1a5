package dst

import (
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/lab/testutil/knownbug"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

func TestOpenBug111TheWarningOfAFailingSourceOutlastsAnElection(t *testing.T) {
	knownbug.Expect(t, 111)
	scenario(t, publicPool, func(w *world, c *modelChain) {
		c.source.down = true
		spec := w.newOrder(c, 0)
		spec.Append = &order.Feed{Source: "prices", ID: "1"}
		w.submit(spec)
		w.await("the warning", func() bool { return w.warns(wire.SourceFailing) })
		old := w.leader()
		old.kill()
		w.await("a new leader", func() bool { return w.leader() != nil && w.leader() != old })
		w.run(time.Second)
		require(w.warns(wire.SourceFailing), "the new leader does not warn")
	})
}
