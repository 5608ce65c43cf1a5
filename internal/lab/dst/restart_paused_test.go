package dst

import (
	"fmt"
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// setMode waits until the stores have it.
func (w *world) setMode(id order.LaneID, mode order.Mode) {
	w.configure(wire.Configure{Lane: id, Mode: mode, Version: new(w.checker.lane(id).SettingsVersion)})
	w.run(time.Second)
}

// loseCallsOfAStoppedLane has the last lane stopped in the snapshot, and resumed in the lost history.
// Its lost call then waits behind a missing nonce, and the client repeats it.
func loseCallsOfAStoppedLane(stop func(*world, *modelChain, order.LaneID)) func(*world, *modelChain) {
	return func(w *world, c *modelChain) {
		key := len(w.lanes) - 1
		stopped := w.lanes[key]
		stop(w, c, stopped)
		w.run(10*time.Second + 3*w.savePeriod)
		m := w.mark()
		for _, other := range w.lanes[:key] {
			w.setMode(other, order.Draining)
		}
		w.setMode(stopped, order.Active)
		c.shunned = everything
		first, lost := w.send(c), w.send(c)
		w.run(50 * time.Millisecond)
		delete(c.nodes[0].pool[key], w.order(first).Nonce)
		w.rollBackEveryDisk(m)
		c.shunned = nil
		w.startAll()
		w.submit(lost)
		w.run(20 * time.Second)
		require(w.attempts(lost) == 0, "a repeat is signed beside its lost call")
		w.await("the recovery", func() bool { return w.checker.recovering })
		w.replayAndRecover()
		for range 10 { // The second key had used nonces before Kestrel did.
			w.ask(wire.Request{Recover: &wire.Recover{Resume: true, AcceptUnwatched: true}}, func(*wire.Reply) bool { return true })
			w.run(2 * time.Second)
		}
		w.unpause()
		w.setMode(stopped, order.Active)
		w.confirms(first, lost)
	}
}

// Bug 470.
func TestALostCallOfAStoppedLaneDoesNotRunBesideItsRepeat(t *testing.T) {
	paused := loseCallsOfAStoppedLane(func(w *world, _ *modelChain, id order.LaneID) { w.setMode(id, order.Paused) })
	halted := loseCallsOfAStoppedLane(func(w *world, c *modelChain, _ order.LaneID) { c.meddle(0, w.call(trade, 0, anyPrice)) })
	t.Run("the only lane is paused", func(t *testing.T) { scenario(t, publicPool, paused, smallWindow) })
	t.Run("one of two is paused", func(t *testing.T) { scenario(t, publicPool, paused, twoKeysToFence) })
	t.Run("the only lane is halted", func(t *testing.T) { scenario(t, publicPool, halted, smallWindow) })
}

// delegate uses the last key's next nonce without a receipt, and waits until that is believed.
func (w *world) delegate(c *modelChain) {
	c.delegating[len(w.lanes)-1], c.meddled = true, true
	w.run(30 * time.Second)
}

// Bug 490.
func TestALostCallOfADelegatedLaneDoesNotRunBesideItsRepeat(t *testing.T) {
	scenario(t, publicPool, loseCallsOfAStoppedLane(func(w *world, c *modelChain, _ order.LaneID) {
		w.delegate(c)
		c.delegated[1] = false // The authorization names no code, so pools take more than one call.
	}), twoKeysToFence)
}

// Bug 490.
func TestALaneThatIsPastItsJournalIsFencedFromTheChainsNonce(t *testing.T) {
	steal := func(w *world, c *modelChain) {
		c.meddle(1, order.Call{Data: []byte{1}})
		w.run(5 * time.Second)
	}
	for name, use := range map[string]func(*world, *modelChain){
		"a delegation":             (*world).delegate,
		"two delegations":          func(w *world, c *modelChain) { w.delegate(c); w.delegate(c) },
		"a theft":                  steal,
		"a theft and a delegation": func(w *world, c *modelChain) { steal(w, c); w.delegate(c) },
	} {
		for _, finality := range []uint64{4, 200} {
			t.Run(fmt.Sprint(name, ", final after ", finality), func(t *testing.T) {
				scenario(t, publicPool, func(w *world, c *modelChain) {
					w.send(c)
					use(w, c)
					for range 2 {
						from := c.head.nonces[1]
						w.cutThePower()
						w.signsWithin(30*time.Second, c)
						require(c.head.nonces[1] == from+maxFence, "the fence from nonce %d ended at %d", from, c.head.nonces[1])
						w.run(10 * time.Second)
						require(w.chainHalt(c) == "" && w.checker.lane(w.lanes[1]).Halt != "", "more or less than the lane is halted:%s", lazy(w.describe))
					}
					w.run(time.Duration(finality) * c.BlockTime)
					w.setMode(w.lanes[0], order.Draining)
					w.setMode(w.lanes[1], order.Active)
					w.confirms(w.send(c))
				}, twoKeysToFence, func(w *world) { w.confirmations = finality })
			})
		}
	}
}

func TestAReorgOfTheTheftBeforeAFenceLeavesNoGap(t *testing.T) {
	scenario(t, publicPool, func(w *world, c *modelChain) {
		before, from := c.head.Number, c.head.nonces[1]
		theft := c.meddle(1, order.Call{Data: []byte{1}})
		w.run(5 * time.Second)
		w.cutThePower()
		spec := w.signsWithin(30*time.Second, c)
		c.shunned = func(tx *transaction) bool { return tx == theft }
		c.fork(before, false)
		w.confirms(spec)
		w.await("the fence", func() bool { return c.head.nonces[1] == from+1+maxFence })
	}, twoKeysToFence, func(w *world) { w.confirmations = 100 })
}

func TestAPausedLanesCallIsKeptBackThroughARestartsFence(t *testing.T) {
	scenario(t, publicPool, func(w *world, c *modelChain) {
		paused := w.lanes[1]
		w.setMode(w.lanes[0], order.Draining)
		c.shunned = everything
		kept := w.send(c)
		w.setMode(paused, order.Paused)
		w.setMode(w.lanes[0], order.Active)
		clear(c.nodes[0].pool[1])
		c.shunned = nil
		w.cutThePower()
		began := w.now
		other := w.signsWithin(2*time.Minute, c)
		t.Logf("the chain waited %s", w.now-began)
		w.confirms(other)
		require(w.attempts(kept) == 1 && w.order(kept).State == order.Sent, "the pause has not kept its call")
		w.setMode(paused, order.Active)
		w.confirms(kept)
	}, twoKeysToFence)
}
