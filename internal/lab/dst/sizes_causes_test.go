package dst

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/order"
)

// Bug 906. Blocks come in a burst just after the carrier ahead of it has been mined, and leave it out for a second.
func TestACarriersTimeToBeCalledTooLargeRunsFromWhenItStandsFirst(t *testing.T) {
	pacedScenario(t, publicPool, time.Second, func(w *world, c *modelChain) {
		w.burst(c)
		c.shunned = everything
		first := w.send(c)
		behind := w.submitPlain(c, 20)
		w.run(4 * time.Second)
		c.shunned = func(tx *transaction) bool { return tx.nonce != w.order(first).Nonce }
		for range 12 {
			c.mine(true)
			c.finalize()
			c.publish()
			w.run(200 * time.Millisecond)
		}
		c.shunned = nil
		w.confirms(behind...)
		require(w.counts["carriers' attempts: noop"] == 0, "%d carriers got no-ops", w.counts["carriers' attempts: noop"])
	}, guarded, roomy, withKeys(1))
}

// interruptions are what a test's cluster also meets, two seconds into its trouble.
var interruptions = map[string]func(*world){
	"calm":          func(*world) {},
	"an election":   func(w *world) { w.leader().kill() },
	"a dead holder": func(w *world) { w.holder().kill() },
}

// leftOutTogether submits orders, and returns once a carrier of several stands first in the only lane. Blocks take nothing more.
func (w *world) leftOutTogether(c *modelChain, submit func(*modelChain, int) []*order.Spec, count int) []*order.Spec {
	c.shunned = func(tx *transaction) bool { return membersOf(tx) > 1 }
	specs := submit(c, count)
	w.await("a carrier of several", func() bool {
		first := w.checker.at(order.Slot{Lane: w.lanes[0], Nonce: c.head.nonces[0]})
		return first != nil && first.IsCarrier() && len(first.Manifest.Members) > 1
	})
	c.shunned = everything
	return specs
}

// Bug 906. Miners want more than endpoints suggest, and the lane's raises have not got there within 3 s.
func TestACarrierThatOnlyTipsTooLittleGetsNoEarlyNoop(t *testing.T) {
	for _, every := range []time.Duration{blockTime, time.Second, 2 * time.Second, slowBlockTime} {
		t.Run(every.String(), func(t *testing.T) {
			pacedScenario(t, publicPool, every, func(w *world, c *modelChain) {
				w.burst(c)
				specs := w.leftOutTogether(c, w.submitPlain, 20)
				c.shunned, c.tipFloor = nil, 3*usualTip
				w.confirms(specs...)
				require(w.counts["carriers' attempts: noop"] == 0, "%d carriers got no-ops", w.counts["carriers' attempts: noop"])
			}, guarded, roomy, withKeys(1))
		})
	}
}

// Bug 906. Endpoints suggest half of what miners want, and the orders have no time to wait.
func TestACarrierInAHurryIsRaisedBeforeItIsCalledTooLarge(t *testing.T) {
	pacedScenario(t, publicPool, time.Second, func(w *world, c *modelChain) {
		w.burst(c)
		specs := w.leftOutTogether(c, w.slicesOf, 20)
		c.shunned, c.tipFloor, c.suggestedTip = nil, 30*usualTip, 15*usualTip
		w.confirms(specs...)
		require(w.counts["carriers' attempts: noop"] == 0, "%d carriers got no-ops", w.counts["carriers' attempts: noop"])
	}, guarded, roomy, withKeys(1))
}

// passingTroubles keep every transaction out, whatever its size.
var passingTroubles = map[string]func(w *world, c *modelChain, on bool){
	"empty blocks": func(_ *world, c *modelChain, on bool) {
		c.shunned = map[bool]func(*transaction) bool{true: everything}[on]
	},
	"dropped sends": func(w *world, _ *modelChain, on bool) { w.rates.droppedSend = map[bool]float64{true: 1}[on] },
	"refused sends": func(_ *world, c *modelChain, on bool) {
		c.refuses = map[bool]func(*transaction) bool{true: everything}[on]
	},
}

// outlasts sends a burst into a trouble, and requires that batching is as it was once that has passed.
func (w *world) outlasts(c *modelChain, trouble func(*world, *modelChain, bool), span time.Duration, upset func(*world)) {
	usual := w.usualCompany(c)
	specs := w.leftOutTogether(c, w.submitPlain, 400)
	c.shunned = nil
	c.emptyPools()
	trouble(w, c, true)
	w.after(2*time.Second, func() { upset(w); w.after(time.Second, w.startAll) })
	w.run(span)
	trouble(w, c, false)
	w.confirms(specs...)
	after := w.usualCompany(c)
	require(after > usual*2/3, "carriers had %d members, and now have %d", usual, after)
}

// Bug 906.
func TestABriefTroubleCostsNoCarrierANoop(t *testing.T) {
	for name, trouble := range passingTroubles {
		for upsetBy, upset := range interruptions {
			for _, keys := range []int{1, maxKeys} {
				t.Run(fmt.Sprint(name, "/", upsetBy, "/", keys, " keys"), func(t *testing.T) {
					pacedScenario(t, publicPool, time.Second, func(w *world, c *modelChain) {
						w.outlasts(c, trouble, 5*time.Second, upset)
						require(w.counts["carriers' attempts: noop"] == 0, "%d carriers got no-ops", w.counts["carriers' attempts: noop"])
					}, guarded, roomy, withKeys(keys))
				})
			}
		}
	}
}

// Bug 906.
func TestATroubleThatKeepsOutTheNoopTooTeachesNoSize(t *testing.T) {
	for name, trouble := range passingTroubles {
		t.Run(name, func(t *testing.T) {
			pacedScenario(t, publicPool, time.Second, func(w *world, c *modelChain) {
				w.outlasts(c, trouble, 15*time.Second, interruptions["calm"])
			}, guarded, roomy, withKeys(1))
		})
	}
}

// Bug 906.
func TestANewLeaderKnowsThatAReorgHasUndoneACarrier(t *testing.T) {
	pacedScenario(t, publicPool, time.Second, func(w *world, c *modelChain) {
		w.burst(c)
		specs := w.leftOutTogether(c, w.submitPlain, 10)
		from := c.head.Number
		c.shunned = nil
		w.awaitState(order.Included, specs...)
		w.leader().kill()
		w.run(2 * time.Second)
		c.shunned = calls
		c.reorg(c.head.Number-from, false)
		w.run(14 * time.Second)
		c.shunned = nil
		w.startAll()
		w.confirms(specs...)
		require(w.counts["carriers' attempts: noop"] == 0, "%d carriers got no-ops", w.counts["carriers' attempts: noop"])
	}, guarded, roomy, withKeys(1), func(w *world) { w.confirmations = 30 })
}

// Orders that are in no hurry wait for the lane's raises once, and lose no try.
func TestASizeIsLearntForOrdersThatDoNotExpire(t *testing.T) {
	for upsetBy, upset := range interruptions {
		for _, most := range []int{1, 5, 20} {
			t.Run(fmt.Sprint(upsetBy, "/", most, " members"), func(t *testing.T) {
				pacedScenario(t, publicPool, time.Second, func(w *world, c *modelChain) {
					w.burst(c)
					c.shunned = func(tx *transaction) bool { return membersOf(tx) > most }
					specs, since := w.submitPlain(c, 100), w.now
					w.after(2*time.Second, func() { upset(w); w.after(time.Second, w.startAll) })
					w.awaitState(order.Included, specs[len(specs)-1])
					require(w.now-since < 22*time.Second, "the last waited %s", w.now-since)
					w.runsUncharged(specs...)
				}, guarded, roomy, withKeys(1))
			})
		}
	}
}

// The no-op's way to a distant node takes several blocks, which have not left it out.
func TestASizeIsLearntBehindDistantEndpoints(t *testing.T) {
	pacedScenario(t, publicPool, 250*time.Millisecond, func(w *world, c *modelChain) {
		w.burst(c)
		c.nodes[0].delay = 400 * time.Millisecond
		w.run(5 * time.Second)
		c.shunned = func(tx *transaction) bool { return membersOf(tx) > 10 }
		w.confirms(w.submitPlain(c, 60)...)
		noops := w.counts["carriers' attempts: noop"]
		w.confirms(w.submitPlain(c, 60)...)
		require(noops > 0 && w.counts["carriers' attempts: noop"] == noops, "after %d no-ops, the limit was met again at once", noops)
	}, guarded, roomy, withKeys(1))
}

// The pending nonce shows the lane that its carrier is dropped, again and again.
func TestASizeIsLearntOfNodesThatAcknowledgeAndDrop(t *testing.T) {
	pacedScenario(t, publicPool, time.Second, func(w *world, c *modelChain) {
		w.burst(c)
		c.shunned = func(tx *transaction) bool { return membersOf(tx) > 20 }
		w.every(10*time.Millisecond, func() {
			maps.DeleteFunc(c.nodes[0].pool[0], func(_ order.Nonce, tx *transaction) bool { return membersOf(tx) > 20 })
		})
		w.confirms(w.slicesOf(c, 60)...)
		require(w.counts["carriers' attempts: noop"] > 0, "no carrier met the limit")
	}, guarded, roomy, withKeys(1))
}

func TestOrdersWithLittleTimeWaitForNoRaise(t *testing.T) {
	for every, life := range map[time.Duration]time.Duration{250 * time.Millisecond: 5500 * time.Millisecond, time.Second: 8 * time.Second} {
		t.Run(every.String(), func(t *testing.T) {
			pacedScenario(t, publicPool, every, func(w *world, c *modelChain) {
				w.burst(c)
				c.shunned = func(tx *transaction) bool { return membersOf(tx) > 20 }
				specs := make([]*order.Spec, 30)
				for i := range specs {
					specs[i] = w.newOrder(c, 0)
					specs[i].ExpiresAt = w.wall().Add(life)
				}
				w.submit(specs...)
				w.confirms(specs...)
				require(w.counts["carriers' attempts: noop"] > 0, "no carrier met the limit")
			}, guarded, roomy, withKeys(1))
		})
	}
}

// Whatever is left over of a batch rides in a smaller carrier, which would be the next to block the lane.
func TestACarrierOfJustOverHalfAMisfitIsClearedWithIt(t *testing.T) {
	pacedScenario(t, publicPool, time.Second, func(w *world, c *modelChain) {
		w.burst(c)
		specs := w.leftOutTogether(c, w.submitPlain, 30)
		behind := w.submitPlain(c, 18)
		c.shunned = func(tx *transaction) bool { return membersOf(tx) > 16 }
		w.confirms(append(specs, behind...)...)
		noopAt := func(spec *order.Spec) order.Time {
			carrier := w.checker.at(w.seats(spec)[0].carrier.slot)
			require(carrier.Newest().Kind == order.Noop, "the carrier of %s was mined", spec.Key)
			return carrier.Attempts[slices.IndexFunc(carrier.Attempts, func(a order.Attempt) bool { return a.Kind == order.Noop })].At
		}
		lag := noopAt(behind[17]).Sub(noopAt(specs[29]))
		require(lag < time.Second, "the second had its no-op %s after the first", lag)
	}, guarded, roomy, withKeys(1))
}
