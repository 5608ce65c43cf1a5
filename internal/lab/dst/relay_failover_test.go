package dst

import (
	"fmt"
	"testing"
	"time"
)

// outlastsARelaysOutage requires that 35 s in which the relay acknowledges only repeats end no order with once.
func (w *world) outlastsARelaysOutage(c *modelChain) {
	w.once = true
	c.setRelays(relayErrsOnce)
	specs := w.submitPlain(c, 3)
	w.run(35 * time.Second)
	c.setRelays(relayWorks)
	w.confirms(specs...)
}

// Bug 339. TestAnAcknowledgementWipesOutNoRefusal has the same outage without the failover.
func TestARelaysOutageCostsNoTryThroughAFailover(t *testing.T) {
	for _, deaths := range [][]int{{6}, {18}, {24}, {26}, {8, 16, 23, 30}} {
		t.Run(fmt.Sprint(deaths), func(t *testing.T) {
			privately(t, 1, func(w *world, c *modelChain) {
				w.confirms(w.send(c))
				for _, second := range deaths {
					w.after(time.Duration(second)*time.Second, func() { w.holder().kill(); w.after(time.Second, w.startAll) })
				}
				w.outlastsARelaysOutage(c)
			})
		})
	}
}

// Bug 339. A lane repeats a slow send, and the repeat's acknowledgement comes first.
func TestARelaysOutageCostsNoTryIfItsRefusalsAreSlow(t *testing.T) {
	privately(t, 1, func(w *world, c *modelChain) {
		w.confirms(w.send(c))
		c.relays[0].refusesAfter = 400 * time.Millisecond
		w.outlastsARelaysOutage(c)
	})
}

// Bug 339.
func TestARelaysOutageCostsNoTryIfSomeRepeatsAreSlow(t *testing.T) {
	privately(t, 1, func(w *world, c *modelChain) {
		w.confirms(w.send(c))
		w.after(12*time.Second, func() { c.relays[0].delay = 400 * time.Millisecond })
		w.outlastsARelaysOutage(c)
	})
}

func TestARelayWhoseSendsOftenHangIsInNoOutage(t *testing.T) {
	for _, share := range []float64{0.5, 0.8} {
		t.Run(fmt.Sprint(share), func(t *testing.T) {
			privately(t, 1, func(w *world, c *modelChain) {
				w.confirms(w.send(c))
				c.shunned, w.rates.hungSend = calls, share
				w.submitPlain(c, 3)
				w.after(w.upTo(40*time.Second), func() { w.holder().kill() })
				w.run(gapLimit + time.Second)
			})
		})
	}
}
