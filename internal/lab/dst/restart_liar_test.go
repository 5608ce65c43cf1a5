package dst

import (
	"fmt"
	"testing"
	"time"
)

// stalePool is a lie that nothing can disprove, since a transaction may wait in one pool alone.
const stalePool lie = "pending nonces that count a transaction which nobody has"

// neverHalts fails if a chain or a lane is halted at any moment before an order is signed on each chain.
func (w *world) neverHalts() {
	for _, c := range w.chains {
		spec := w.submitPlain(c, 1)[0]
		signed := w.until(time.Minute, func() bool {
			for _, id := range w.lanes {
				require(w.checker.lane(id).Halt == "", "one endpoint halts lane %s: %s", id, w.checker.lane(id).Halt)
			}
			return w.attempts(spec) > 0
		})
		require(signed, "nothing is signed:%s", lazy(w.describe))
		w.confirms(spec)
	}
}

// Bug 507. The liar answers first, so its pending nonces are in before another's answer can contradict it.
func TestOneWrongEndpointHaltsNothingAfterAPowerCut(t *testing.T) {
	for _, l := range []lie{nextNonce, hugeNonce, stalePool} {
		for liar := range 3 {
			t.Run(fmt.Sprint(l, "/", liar), func(t *testing.T) {
				scenario(t, publicPool, func(w *world, c *modelChain) {
					w.threeEndpoints(c)
					for i, n := range c.nodes {
						if i != liar {
							n.slowBy(30 * time.Millisecond)
						}
					}
					c.nodes[liar].tell(l)
					w.cutThePower()
					w.neverHalts()
					c.calm()
				}, twoChains, smallWindow)
			})
		}
	}
}

// Some of these can halt a lane for a moment, until the others have read the same block.
func TestNoLieOfOneEndpointStopsAChainAfterAPowerCut(t *testing.T) {
	for _, l := range allLies {
		t.Run(string(l), func(t *testing.T) {
			scenario(t, publicPool, func(w *world, c *modelChain) {
				liar := w.threeEndpoints(c)
				c.nodes[1].slowBy(30 * time.Millisecond)
				c.nodes[2].slowBy(30 * time.Millisecond)
				liar.tell(l)
				w.cutThePower()
				w.confirms(w.signsWithin(time.Minute, w.chains[1]), w.signsWithin(time.Minute, c))
				c.calm()
			}, twoChains, smallWindow)
		})
	}
}

// Bug 546.
func TestOneStalePoolStopsNoLaneAfterAnElection(t *testing.T) {
	scenario(t, publicPool, func(w *world, c *modelChain) {
		w.threeEndpoints(c).tell(stalePool)
		w.leader().kill()
		w.restartExecutors()
		w.neverHalts()
		c.calm()
	}, smallWindow)
}

// Only the fence can tell this from stalePool. A development chain is otherwise left unfenced where every pool is read.
func TestALostCallThatOnePoolShowsIsFenced(t *testing.T) {
	for name, window := range map[string]func(*world){"a small window": smallWindow, "a development chain's": func(*world) {}} {
		t.Run(name, func(t *testing.T) {
			scenario(t, publicPool, func(w *world, c *modelChain) {
				lost, _ := w.loseInOnePool(c)
				w.startAll()
				w.submit(lost)
				w.await("the fence", func() bool { return w.lane().Next > 2 })
				w.run(15 * time.Second)
				require(w.attempts(lost) == 0, "a repeat is signed while its lost call can be mined")
				c.shunned = calls
				w.await("the repeat's signature", func() bool { return w.attempts(lost) > 0 })
				c.shunned = nil
				w.confirms(lost)
			}, window)
		})
	}
}
