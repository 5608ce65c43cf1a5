package dst

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/internal/lab/testutil/knownbug"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

const usualPrice = usualBaseFee + usualTip

// makePoor leaves the first key the price of a hundred no-ops, of which forty are its reserve.
func (w *world) makePoor(c *modelChain) {
	c.funds[0] = 0
	w.await("an unfunded lane", func() bool { return w.health() == wire.Unfunded })
	w.configure(wire.Configure{Lane: w.lanes[0], CallCeiling: new(uint64(2 * usualPrice)), NoopCeiling: new(uint64(40 * usualPrice))})
	c.funds[0] = 100 * 21_000 * usualPrice
	w.confirms(w.send(c))
}

// Bug 353.
func TestAPoorKeyCanTradeAfterItsFenceIsLeftOutUntilItsLastTurn(t *testing.T) {
	for _, pace := range []time.Duration{200 * time.Millisecond, 12 * time.Second} {
		t.Run(pace.String(), func(t *testing.T) {
			pacedScenario(t, publicPool, pace, func(w *world, c *modelChain) {
				w.makePoor(c)
				c.shunned = everything
				w.cutThePower()
				w.run(25 * time.Second)
				w.restartExecutors()
				w.run(30 * time.Second)
				require(w.warns(wire.ChainNotCompared), "the chain goes on, though nothing of its fence is mined")
				c.shunned = nil
				w.confirms(w.signsWithin(20*time.Second+10*pace, c))
			}, func(w *world) { w.inFlight = 128 })
		})
	}
}

func TestTheChainWaitsForAFenceForAsLongAsItMoves(t *testing.T) {
	pacedScenario(t, privatePool, time.Second, func(w *world, c *modelChain) {
		slow := w.lanes[1].Signer
		from := c.head.nonces[keyOf(slow)]
		w.deadKey = slow
		w.cutThePower()
		spec := w.submitPlain(c, 1)[0]
		for range 3 { // Its key signs one stride at a time.
			w.run(40 * time.Second)
			require(w.attempts(spec) == 0, "a call is signed while the fence is at nonce %d", c.head.nonces[keyOf(slow)]-from)
			signed := len(w.signatures)
			for w.deadKey = (common.Address{}); len(w.signatures) == signed; {
				w.run(time.Millisecond)
			}
			w.deadKey = slow
		}
		w.deadKey = common.Address{}
		w.confirms(spec)
	}, func(w *world) { w.keys, w.inFlight = 2, 256 })
}

func TestOpenBug350ADeadKeyHoldsUpNoOtherWhereThePoolIsHidden(t *testing.T) {
	knownbug.Expect(t, 350, `nothing is signed`)
	scenario(t, privatePool, func(w *world, c *modelChain) {
		spec := w.cutThePowerBesideADeadKey(c)
		require(w.until(20*time.Second, func() bool { return w.attempts(spec) > 0 }), "nothing is signed")
	}, twoKeysToFence)
}

func TestAPoorKeysFenceMeetsAHiddenPriceOrSaysThatItLacksFunds(t *testing.T) {
	for _, times := range []uint64{2, 20} {
		t.Run(fmt.Sprint(times), func(t *testing.T) {
			scenario(t, publicPool, func(w *world, c *modelChain) {
				w.makePoor(c)
				c.tipFloor = times*usualPrice - usualBaseFee
				w.cutThePower()
				w.run(45 * time.Second)
				warnings := fmt.Sprint(w.leader().running.leader.Warnings())
				require(strings.Contains(warnings, "needs more funds") == (times == 20) && (w.lane().Unmined() > 0) == (times == 20), "the warnings are %s", warnings)
				c.tipFloor = 0
				w.confirms(w.signsWithin(20*time.Second, c))
			}, func(w *world) { w.inFlight = 128 })
		})
	}
}

// Bug 215. Every pool is read, but none shows a call behind a missing nonce.
func TestARepeatWaitsForAKeyThatIsAwayWithItsLostCallBehindAMissingNonce(t *testing.T) {
	scenario(t, publicPool, func(w *world, c *modelChain) {
		w.confirms(w.send(c))
		w.run(3 * w.savePeriod)
		m := w.mark()
		c.shunned = everything
		sent := []*order.Spec{w.send(c), w.send(c), w.send(c)}
		w.run(50 * time.Millisecond)
		var lost *order.Spec
		for _, spec := range sent {
			if o := w.order(spec); o.Nonce == c.head.nonces[keyOf(o.Signer)] {
				delete(c.nodes[0].pool[keyOf(o.Signer)], o.Nonce)
			} else {
				lost, w.deadKey = spec, o.Signer
			}
		}
		w.rollBackEveryDisk(m)
		c.shunned = nil
		w.startAll()
		w.submit(lost)
		w.run(45 * time.Second)
		require(w.attempts(lost) == 0, "a repeat is signed while a pool holds its lost call")
		w.deadKey = common.Address{}
		w.await("the halt", func() bool { return w.health() == wire.Halted })
		w.replayAndRecover()
		w.run(30 * time.Second)
		// The second key was used before its lane started, which the operator has to accept.
		w.ask(wire.Request{Recover: &wire.Recover{Resume: true, AcceptUnwatched: true}}, func(*wire.Reply) bool { return true })
		w.confirms(sent...)
	}, twoKeysToFence)
}
