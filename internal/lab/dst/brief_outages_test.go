package dst

import (
	"fmt"
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/lab/testutil/knownbug"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// stoppage begins an outage that stops the 60 s, and returns what ends it.
type stoppage func(w *world, c *modelChain) (end func())

func refuseSends(w *world, c *modelChain) func() {
	c.refuses, w.beyondRemedy = everything, true
	return func() { c.refuses, w.beyondRemedy = nil, false }
}

var stoppages = map[string]stoppage{
	"sends are refused": refuseSends,
	"sends hang":        func(w *world, _ *modelChain) func() { w.rates.hungSend = 1; return func() { w.rates.hungSend = 0 } },
	"no node answers": func(_ *world, c *modelChain) func() {
		c.nodes[0].hangs = true
		return func() { c.nodes[0].hangs = false }
	},
	"no block comes": func(_ *world, c *modelChain) func() { c.halted = true; return func() { c.halted = false } },
	"no majority": func(w *world, _ *modelChain) func() {
		for _, s := range w.stores[1:] {
			s.kill()
		}
		return w.startAll
	},
	"no executor": func(w *world, _ *modelChain) func() {
		for _, e := range w.executors {
			e.kill()
		}
		return w.startAll
	},
	"a pause, and then a failover": func(w *world, c *modelChain) func() {
		w.configure(wire.Configure{Lane: w.lanes[0], Mode: order.Paused})
		return func() { w.resume(c); w.after(3*time.Second, func() { w.holder().kill() }) }
	},
}

// interrupts requires that sound calls keep their tries behind as many stuck ones as the manual allows.
func (stop stoppage) interrupts(t *testing.T, pace, age, lasts time.Duration) {
	t.Helper()
	pacedScenario(t, publicPool, pace, func(w *world, c *modelChain) {
		w.confirms(w.send(c))
		stuck := 3
		if pace == slowBlockTime {
			stuck = 1
		}
		c.shunned = func(tx *transaction) bool { return int(tx.nonce) <= stuck && calls(tx) }
		sound := w.submitPlain(c, stuck+3)[stuck:]
		w.run(age)
		end := stop(w, c)
		w.run(lasts)
		end()
		w.fills(c, order.Nonce(stuck+4), w.now)
		w.runsWithoutNoop(sound...)
	})
}

// Bug 341.
func TestABriefOutageCostsNoSoundCallItsTry(t *testing.T) {
	for name, stop := range stoppages {
		for _, test := range []struct{ pace, age, lasts time.Duration }{
			{blockTime, 20 * time.Second, 12 * time.Second}, {2 * time.Second, time.Second, 15 * time.Second},
			{2 * time.Second, 23 * time.Second, 8 * time.Second}, {slowBlockTime, 27 * time.Second, 18 * time.Second},
		} {
			t.Run(fmt.Sprint(name, "/", test.pace, "/", test.lasts), func(t *testing.T) { stop.interrupts(t, test.pace, test.age, test.lasts) })
		}
	}
}

// The lane has nothing to send in the outage's first 6 s.
func TestOpenBug341AnOutageThatIsNoticedLateCostsNoSoundCallItsTry(t *testing.T) {
	knownbug.Expect(t, 341, `\{p0\}\d+ got a no-op`)
	stoppage(refuseSends).interrupts(t, slowBlockTime, 30*time.Second, 30*time.Second)
}
