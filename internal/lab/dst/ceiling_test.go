package dst

import (
	"fmt"
	"testing"
	"time"
)

// probesFor lets the first lines be cleared, and then requires that each lane risks one call at a time, and so one no-op in 25 s.
func (w *world) probesFor(c *modelChain, span time.Duration) {
	const firstLines = 3 * gapLimit
	w.run(firstLines)
	before := c.head.nonces
	for end := w.now + span - firstLines; w.now < end; w.run(time.Second) {
		for key := range w.keys {
			lane := w.checker.lane(c.laneOf(key))
			require(lane.Next-lane.Mined <= 1, "lane %d has signed %d calls into the same market", key, lane.Next-lane.Mined)
		}
	}
	for key := range w.keys {
		noops := c.head.nonces[key] - before[key]
		require(int(noops) <= int((span-firstLines)/leastPatience)+1, "lane %d has paid for %d more no-ops", key, noops)
	}
}

// Bug 165. No-ops can pay such a tip, so every line must be cleared in time.
func TestATipBetweenTheTwoCeilingsEndsNoOrder(t *testing.T) {
	for _, pace := range []time.Duration{time.Second, 12 * time.Second} {
		for _, percent := range []uint64{104, 140} {
			for _, suggested := range []bool{true, false} {
				t.Run(fmt.Sprint(pace, "/", percent, "/suggested=", suggested), func(t *testing.T) {
					pacedScenario(t, publicPool, pace, func(w *world, c *modelChain) {
						c.tipFloor = w.policy.Ceilings.Call / 100 * percent
						if suggested {
							c.suggestedTip = c.tipFloor
						}
						specs := w.submitPlain(c, 14)
						w.probesFor(c, 10*time.Minute)
						c.tipFloor, c.suggestedTip = 0, usualTip
						w.confirms(specs...)
					}, withKeys(maxKeys))
				})
			}
		}
	}
}

func TestATipBetweenTheTwoCeilingsEndsNoGuardedOrder(t *testing.T) {
	for _, pace := range []time.Duration{time.Second, 12 * time.Second} {
		t.Run(fmt.Sprint(pace), func(t *testing.T) {
			pacedScenario(t, publicPool, pace, func(w *world, c *modelChain) {
				c.tipFloor = w.policy.Ceilings.Call / 100 * 140
				specs := w.submitPlain(c, 3)
				w.probesFor(c, 10*time.Minute)
				c.tipFloor = 0
				w.confirms(specs...)
			}, withKeys(maxKeys), guarded)
		})
	}
}
