package dst

import (
	"fmt"
	"testing"
	"time"
)

// probesFor requires that each lane risks one line, or two on slow blocks, and otherwise one call at a time.
func (w *world) probesFor(c *modelChain, span time.Duration) {
	most := 1
	if c.BlockTime == slowBlockTime {
		most = 2
	}
	var lines [keyRoom]int
	var hasLine [keyRoom]bool
	for end := w.now + span; w.now < end; w.run(glance) {
		for key := range w.keys {
			lane := w.checker.lane(c.laneOf(key))
			open := lane.Next - lane.Mined
			if open > 1 && !hasLine[key] {
				lines[key]++
			}
			hasLine[key] = open > 1
			require(lines[key] <= most, "lane %d has signed %d lines into the same market", key, lines[key])
		}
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
