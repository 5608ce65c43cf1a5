package dst

import (
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

func (w *world) keepNewKeyOut(seen *wire.Observation) {
	for i := 0; seen != nil && i < len(seen.Accounts); i++ {
		if account := &seen.Accounts[i]; account.Signer == w.newKey {
			account.Quiet = false
		}
	}
}

// Bug 425.
func TestALostCallOfAKeyThatIsNewerThanTheSnapshotHoldsItsChain(t *testing.T) {
	story := func(w *world, c *modelChain) {
		w.configure(wire.Configure{Lane: w.lanes[1], Mode: order.Active})
		w.run(3 * w.savePeriod)
		m, key := w.mark(), w.newKey
		w.newKey = common.Address{}
		w.configure(wire.Configure{Lane: w.lanes[0], Mode: order.Draining})
		w.run(3 * time.Second)
		c.shunned = func(tx *transaction) bool { return tx.from == key }
		lost := w.send(c)
		w.run(50 * time.Millisecond)
		w.rollBackEveryDisk(m)
		w.startAll()
		w.submit(lost)
		w.run(30 * time.Second)
		require(w.attempts(lost) == 0, "a repeat is signed beside its lost call")
		require(w.warns(wire.ChainNotCompared), "no warning says what it waits for")
		c.shunned, c.favoured = nil, firstAttempt
		w.replayAndRecover()
		w.await("the recovery", func() bool { return w.checker.recovering })
		for range 10 { // The key had used nonces before, and no witness is left to say that Kestrel did not.
			w.run(2 * time.Second)
			w.ask(wire.Request{Recover: &wire.Recover{Resume: true, AcceptUnwatched: true}}, func(*wire.Reply) bool { return true })
		}
		w.confirms(lost)
	}
	newKey := func(w *world) { w.keys, w.newKey = 2, keyAddress(1) }
	t.Run("a public pool", func(t *testing.T) { scenario(t, publicPool, story, newKey, smallWindow) })
	t.Run("version 7", func(t *testing.T) {
		scenario(t, publicPool, story, newKey, smallWindow, func(w *world) { w.foundedAt = 7 })
	})
}
