package dst

import (
	"testing"
	"time"
)

func TestLinesAreClearedInTimeBehindAQuota(t *testing.T) { clearLinesBehind(t, 400) }

// Bug 214.
func TestLinesAreClearedInTimeBehindASmallQuota(t *testing.T) { clearLinesBehind(t, 25) }

// clearLinesBehind signs 96 calls that miners shun, and then lets each of three providers take so many calls a second.
func clearLinesBehind(t *testing.T, perSecond float64) {
	behindProviders(t, 1e6, func(w *world, c *modelChain) {
		const count = 96
		c.shunned = calls
		specs := w.submitPlain(c, count)
		w.run(3 * time.Second)
		require(w.signed(specs) == count, "only %d are signed", w.signed(specs))
		for _, n := range c.nodes {
			n.quota.perSecond = perSecond
		}
		inTime := w.until(gapLimit, func() bool { return minedNonces(c) >= count })
		require(inTime, "%d of %d nonces are mined after %s", minedNonces(c), count, gapLimit)
		c.shunned = nil
	})
}

// Bug 214.
func TestASmallQuotaIsNotSpentOnReadsAlone(t *testing.T) {
	judgeMixes(t, []mix{
		{slowTempo, sixteenStuck, keyRoom, false, smallQuota, leaderDies},
		{usualTempo, sixteenStuck, keyRoom, false, smallQuota, leaderDies},
	})
}
