package dst

import (
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/lab/testutil/knownbug"
)

func TestOpenBug253ASecondExclusiveExitWaitsForNoFinality(t *testing.T) {
	knownbug.Expect(t, 253, `the second exit waits`)
	scenario(t, publicPool, func(w *world, c *modelChain) {
		entry, first := w.guardedPair(c)
		first.Exclusive = true
		w.submit(entry, first)
		w.runsWithin(3*time.Second, c, entry, first)
		second := w.exclusive(c)
		second.After = entry.Key
		w.submit(second)
		require(w.until(5*time.Second, func() bool { return w.ran(c, second) }), "the second exit waits")
	}, guarded, farFromFinal)
}

func TestOpenBug255AnOrderThatMovedOffTheGuardHasNoDeadlineWhileItsPrerequisiteSettles(t *testing.T) {
	knownbug.Expect(t, 255, `its deadline is not lifted`)
	scenario(t, publicPool, func(w *world, c *modelChain) {
		entry, exit := w.guardedPair(c)
		exit.MinBlock = c.head.Number + 20
		w.submit(entry, exit)
		w.runsWithin(3*time.Second, c, entry)
		w.move(false)
		w.run(10 * time.Second)
		require(w.order(exit).Deadline == 0, "its deadline is not lifted")
	}, guarded, farFromFinal)
}
