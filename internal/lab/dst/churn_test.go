package dst

import (
	"fmt"
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/order"
)

func TestALineIsClearedWhileTheLeaderAndTheHolderAreKilledInTurn(t *testing.T) {
	bad := func(tx *transaction) bool { return tx.nonce < 4 && calls(tx) }
	for _, f := range flavours {
		for _, refused := range []bool{false, true} {
			if f.sequencer && !refused { // It would keep a shunned call for ever, and take nothing in its place.
				continue
			}
			for offset := time.Duration(0); offset < 10*time.Second; offset += 2300 * time.Millisecond {
				t.Run(fmt.Sprint(f.name, "/refused=", refused, "/", offset), func(t *testing.T) {
					scenario(t, f, func(w *world, c *modelChain) {
						if refused {
							c.refuses = bad
						} else {
							c.shunned = bad
						}
						since := w.now
						w.awaitState(order.Sent, w.submitPlain(c, 8)...)
						w.killInTurn(offset)
						w.fills(c, 8, since)
						w.run(since + gapLimit + 2*time.Second - w.now)
					})
				})
			}
		}
	}
}

// killInTurn kills the leader or the holder every 10 s for a minute.
func (w *world) killInTurn(from time.Duration) {
	for i := range 6 {
		w.after(from+time.Duration(i)*10*time.Second, func() {
			if i%2 == 0 {
				w.leader().kill()
			} else {
				w.holder().kill()
			}
			w.after(time.Second, w.startAll)
		})
	}
}

func TestAShunnedCallIsClearedWhileMostSendsFail(t *testing.T) {
	t.Parallel()
	sweep(t, *seedCount/10, func(w *world) {
		f := pick(w, publicPool, privatePool, idlePool)
		w.addChain(f, pick(w, blockTime, 2*time.Second), 1, true)
		c, failing := w.chains[0], pick(w, 0.5, 0.7, 0.8)
		w.found()
		w.confirms(w.send(c))
		c.shunned = func(tx *transaction) bool { return tx.nonce == 1 && calls(tx) }
		c.refuses = func(*transaction) bool { return w.chance(failing) }
		since := w.now
		w.submitPlain(c, 8)
		w.fills(c, 2, since)
		c.refuses = nil
		w.settle()
	})
}

func TestAFirstNonceThatGetsNoAnswerIsSentOftenOnlyForAWhile(t *testing.T) {
	scenario(t, publicPool, func(w *world, c *modelChain) {
		w.confirms(w.send(c))
		sends := 0
		c.refuses = func(tx *transaction) bool {
			if tx.nonce == 1 {
				sends++
			}
			return true
		}
		w.send(c)
		w.run(20 * time.Second)
		require(sends >= 70, "it was sent %d times in its first 20 s", sends) // Nine failures in ten leave 70 all lost once in 1,600 times.
		w.run(15 * time.Second)
		sends = 0
		w.run(20 * time.Second)
		require(sends <= 40, "it was sent %d times in a later 20 s", sends)
		c.refuses = nil
	})
}

// Bug 169.
func TestAShunnedCallIsClearedWhileNineSendsInTenHang(t *testing.T) {
	t.Parallel()
	sweep(t, 200, func(w *world) {
		w.addChain(pick(w, publicPool, privatePool, idlePool), pick(w, blockTime, 2*time.Second), 1, true)
		c := w.chains[0]
		w.found()
		w.confirms(w.send(c))
		c.shunned = func(tx *transaction) bool { return tx.nonce == 1 && calls(tx) }
		w.rates.hungSend = 0.9
		since := w.now
		w.submitPlain(c, 8)
		w.fills(c, 2, since)
		w.rates.hungSend = 0
		w.settle()
	})
}

func TestACarrierThatNodesRefuseIsKeptLongerOnlyForAMembersLastTry(t *testing.T) {
	for _, last := range []bool{false, true} {
		t.Run(fmt.Sprint("last=", last), func(t *testing.T) {
			scenario(t, publicPool, func(w *world, c *modelChain) {
				w.confirms(w.send(c))
				c.refuses = func(tx *transaction) bool { return tx.nonce == 1 && calls(tx) }
				spec, since := w.newOrder(c, 0), w.now
				spec.NoRearm = last
				w.submit(spec)
				cleared := w.until(gapLimit/2, func() bool { return c.head.nonces[0] > 1 })
				require(cleared != last, "after 30 s, cleared is %v", cleared)
				w.fills(c, 2, since)
			}, guarded)
		})
	}
}
