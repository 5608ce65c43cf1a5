package dst

import (
	"encoding/binary"
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/order"
)

// Stops that one cause holds up after another has, or before they fire.

func (w *world) unreadOf(stop *order.Spec) time.Duration {
	return time.Duration(w.order(stop).Story.Fired.Unread) * time.Millisecond
}

// Bug 716.
func TestAnOutageIsRememberedThroughAnElection(t *testing.T) {
	t.Parallel()
	for name, outage := range map[string]func(*world, *modelChain){
		"of the stores": func(w *world, c *modelChain) {
			for _, store := range w.stores {
				store.kill()
			}
			c.price = -7
			w.run(holdUp)
			w.startAll()
		},
		"of the endpoints": func(w *world, c *modelChain) {
			c.nodes[0].hangs, c.price = true, -7
			w.replaceLeaderAfter(holdUp - time.Second)
			w.run(time.Second)
			c.nodes[0].hangs = false
		},
	} {
		onEitherRoute(t, name, func(w *world, c *modelChain) {
			stop := w.restingStops(c, 1)[0]
			outage(w, c)
			w.confirms(stop)
			require(w.unreadOf(stop) >= holdUp-2*time.Second && w.unreadOf(stop) < holdUp+15*time.Second, "it is said to have been unread for %s", w.unreadOf(stop))
		})
	}
}

// Bug 722.
func TestAQuietTimeIsNoOutage(t *testing.T) {
	t.Parallel()
	for name, quiet := range map[string]func(*world, *modelChain){
		"of prices": func(w *world, _ *modelChain) { w.run(holdUp) },
		"of the chain": func(w *world, c *modelChain) {
			c.halted = true
			w.replaceLeaderAfter(holdUp)
			c.halted = false
		},
		"of the chain, under one leader": func(w *world, c *modelChain) {
			c.halted = true
			w.run(holdUp)
			c.halted = false
		},
		"with an election": func(w *world, _ *modelChain) { w.replaceLeaderAfter(holdUp) },
	} {
		onEitherRoute(t, name, func(w *world, c *modelChain) {
			var made uint16
			stops := w.restingStops(c, 300, func(s *order.Spec) {
				made++
				s.Trigger.Probe.Data = binary.BigEndian.AppendUint16(s.Trigger.Probe.Data, made)
			})
			quiet(w, c)
			c.price = -7
			w.confirms(stops...)
			for _, stop := range stops {
				require(w.unreadOf(stop) == 0, "%s is said to have been unread for %s", stop.Key, w.unreadOf(stop))
			}
		})
	}
}

// Bug 717.
func TestASignedStopThatItsMaxFeeHoldsBlamesFees(t *testing.T) {
	bothRoutes(t, func(w *world, c *modelChain) {
		stop := w.restingStops(c, 1, func(s *order.Spec) { s.MaxFee.SetUint64(2_000_000 * gwei) })[0]
		c.shunned = everything
		w.fire(c, stop)
		w.awaitState(order.Sent, stop)
		c.baseFee = 20 * gwei
		w.run(blockTime)
		c.shunned = nil
		w.run(15 * time.Second)
		c.baseFee = usualBaseFee
		w.confirms(stop)
		w.blames(stop, order.ByFees, 12*time.Second, order.ByBlock)
	})
}

// Bug 718.
func TestASignedStopThatAPauseKeepsUnsentBlamesThat(t *testing.T) {
	bothRoutes(t, func(w *world, c *modelChain) {
		stop := w.restingStops(c, 1)[0]
		c.nodes[0].swallows = true
		w.fire(c, stop)
		w.awaitState(order.Sent, stop)
		w.pauseChain(c)
		w.run(time.Second)
		c.nodes[0].swallows = false
		w.run(15 * time.Second)
		w.resume(c)
		w.confirms(stop)
		w.blames(stop, order.ByPause, 12*time.Second, order.ByBlock)
	})
}

// Bug 719.
func TestAnOutageIsNotBlamedOnACheckOrATrigger(t *testing.T) {
	t.Parallel()
	for cause, rest := range map[order.Cause]func(*world, *modelChain, *order.Spec){
		order.ByFailingCheck: (*world).fire,
		order.ByTrigger: func(w *world, c *modelChain, stop *order.Spec) {
			w.pauseChain(c)
			w.fire(c, stop)
			c.price = 0
			w.run(2 * blockTime)
			w.resume(c)
		},
	} {
		onEitherRoute(t, cause.String(), func(w *world, c *modelChain) {
			stop := w.restingStops(c, 1, func(s *order.Spec) { s.Preconditions = []order.Condition{*priceIs(order.Lte, -9)} })[0]
			rest(w, c, stop)
			w.run(20 * time.Second)
			c.nodes[0].hangs, c.price = true, -9
			w.run(holdUp)
			c.nodes[0].hangs = false
			w.confirms(stop)
			w.blames(stop, order.ByUnread, holdUp-2*time.Second, cause, order.ByFailingCheck) // It is blocked until its trigger has been false for 10 s.
			waits := w.order(stop).Story.Waits.Tally()
			require(waits[order.ByUnread] < holdUp+2*time.Second && waits[cause] > 9*time.Second, "it waited%s", describeWaits(&waits))
		})
	}
}

// Bug 723. A member shows the revert of an earlier try only once the nonce of its later one is used.
func TestAStoryEndsAtTheBlockOfAnEarlierTry(t *testing.T) {
	scenario(t, publicPool, func(w *world, c *modelChain) {
		spec := w.newOrder(c, 0)
		spec.Call, c.shunned = w.call(trade, 0, -3), everything
		w.submit(spec)
		w.awaitState(order.Sent, spec)
		first := w.order(spec).Signer
		w.await("a second try", func() bool { return w.order(spec).State == order.Sent && w.order(spec).Signer != first })
		c.price, c.shunned = -7, func(tx *transaction) bool { return tx.from != first }
		freed := w.wall()
		w.run(blockTime)
		c.price, c.shunned, c.halted = 0, nil, true
		w.run(3 * time.Second)
		c.halted = false
		w.fails(order.Reverted, spec)
		story := w.order(spec).Story
		require(!story.Included || story.Until().Sub(freed) < 2*time.Second, "it is said to have been included %s after its block", story.Until().Sub(freed))
	}, guarded, threeKeys)
}

// The leader counts until it applies an expiry, and the story ends at that entry's time.
func TestASlowDiskMovesNoTimeBetweenTheCausesOfAnExpiry(t *testing.T) {
	bothRoutes(t, func(w *world, c *modelChain) {
		const stall = 600 * time.Millisecond
		stop := w.restingStops(c, 1, func(s *order.Spec) { s.ExpiresAt = w.wall().Add(20 * time.Second) })[0]
		c.baseFee = 60 * gwei
		w.run(time.Second)
		w.fire(c, stop)
		w.run(5 * time.Second)
		w.pauseChain(c)
		paused := w.wall()
		w.run(stop.ExpiresAt.Sub(w.wall()))
		for _, s := range w.stores {
			s.stalledUntil = w.now + stall
		}
		w.fails(order.Expired, stop)
		w.run(time.Second)
		o := w.order(stop)
		waits := o.Story.Waits.Tally()
		require((waits[order.ByPause]-o.EndedAt.Sub(paused)).Abs() < stall/4, "it was paused for %s, and waited%s", o.EndedAt.Sub(paused), describeWaits(&waits))
	})
}
