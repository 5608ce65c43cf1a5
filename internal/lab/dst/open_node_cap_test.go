package dst

import (
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/lab/testutil/knownbug"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

func TestOpenBug582OneNodesCapBlamesNoCall(t *testing.T) {
	knownbug.Expect(t, 582, "is blamed, and no miner saw it")
	w := tracedWorld(1)
	failure := w.play(func() {
		w.addChain(publicPool, blockTime, 2, true)
		w.found()
		w.await("a healthy lane", func() bool { return w.health() == wire.Healthy })
		w.run(time.Second)
		c := w.chains[0]
		c.feeCapped = c.nodes[0]
		spec := w.newOrder(c, 0)
		w.submit(spec)
		w.awaitState(order.Sent, spec)
		c.nodes[1].tell(silence)
		w.run(40 * time.Second)
		c.nodes[1].tell("")
		c.feeCapped = nil
		w.confirms(spec)
		w.settle()
	})
	if failure != "" {
		t.Error(failure)
	}
}
