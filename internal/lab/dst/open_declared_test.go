package dst

import (
	"fmt"
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/lab/testutil/knownbug"
	"github.com/kestrel-perps/kestrel/internal/order"
)

// dearerAfterAHalt has a member revert behind one that makes it dearer, while blocks take nothing for a while.
func dearerAfterAHalt(t *testing.T, halt time.Duration, fault func(*world), options ...func(*world)) {
	pacedScenario(t, publicPool, time.Second, func(w *world, c *modelChain) {
		c.gasInHand = dearGas
		w.run(2 * time.Second)
		c.shunned = everything
		head, behind := w.newOrder(c, 0), dear(w.newOrder(c, 0))
		w.submit(head, behind)
		w.awaitAttempts(head, 1)
		fault(w)
		w.run(halt)
		c.shunned = nil
		w.await("its end", func() bool { return w.order(behind).State == order.Failed || w.order(behind).State == order.Confirmed })
		o := w.order(behind)
		require(o.State == order.Confirmed, "it has lost a try: %+v", o.Failure)
	}, options...)
}

func electSoon(w *world) { w.replaceLeaderAfter(100 * time.Millisecond) }

// Bug 823.
func TestADeclaredMemberThatOneAheadMakesDearerLosesNoTryInAFault(t *testing.T) {
	t.Run("an election", func(t *testing.T) { dearerAfterAHalt(t, 2*time.Second, electSoon, guarded, declared) })
	t.Run("an election with three keys", func(t *testing.T) { dearerAfterAHalt(t, 4*time.Second, electSoon, guarded, declared, threeKeys) })
	for name, fault := range map[string]func(*world){"calm": func(*world) {}, "the holder's end": func(w *world) { w.holder().kill() }} {
		for _, halt := range []time.Duration{2 * time.Second, 8 * time.Second, 45 * time.Second} {
			t.Run(fmt.Sprint(name, " and a halt of ", halt), func(t *testing.T) { dearerAfterAHalt(t, halt, fault, guarded, declared, threeKeys) })
		}
	}
}

func TestOpenBug823ADeclaredMemberLosesNoTryInAnElectionBesideAStuckLane(t *testing.T) {
	knownbug.Expect(t, 823, "it has lost a try")
	dearerAfterAHalt(t, 8*time.Second, electSoon, guarded, declared, threeKeys)
}
