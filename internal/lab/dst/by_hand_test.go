package dst

import (
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/internal/wire"
)

// The order is queued already, so its lane could check it before the follower has reported anything.
func TestAnOrderThatWasSentByHandInAnOutageIsNotSignedAtItsEnd(t *testing.T) {
	scenario(t, publicPool, func(w *world, c *modelChain) {
		spec := w.newOrder(c, 0)
		spec.Signer = new(keyAddress(0))
		var sent common.Hash
		w.longOutage(c, func() {
			w.submit(spec)
			sent = c.meddle(1, spec.Call).hash
		})
		w.await("its hold or its signature", func() bool { return w.order(spec).Hold != 0 || w.attempts(spec) > 0 })
		require(w.attempts(spec) == 0, "it is signed")
		adopt := wire.Adopt{Key: spec.Key, Hash: sent, OtherCall: true, Indexed: true}
		w.ask(wire.Request{Recover: &wire.Recover{Adopt: []wire.Adopt{adopt}}}, func(*wire.Reply) bool { return w.order(spec).Ended() })
	}, func(w *world) { w.keys = 2 })
}
