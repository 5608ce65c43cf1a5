package dst

import (
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// Bug 271.
func TestAnOrderThatNamesAPausedLaneHasNotStalled(t *testing.T) {
	scenario(t, publicPool, func(w *world, c *modelChain) {
		w.configure(wire.Configure{Lane: w.lanes[0], Mode: order.Paused})
		spec := w.newOrder(c, 0)
		spec.Signer = &w.lanes[0].Signer
		w.submit(spec)
		require(!w.until(time.Minute, func() bool { return w.warns(wire.OrdersStalled) }), "it warns of a stall")
		c.gasCapped = true
		w.submitPlain(c, 1)
		w.await("a true warning", func() bool { return w.warns(wire.OrdersStalled) })
	}, threeKeys)
}

// Bug 265.
func TestAWarningOfLowFundsOutlastsItsLeader(t *testing.T) {
	for name, fault := range map[string]func(*world){
		"an election": func(w *world) { w.leader().kill() },
		"every node restarts": func(w *world) {
			for _, h := range w.hosts {
				h.kill()
			}
			w.startAll()
		},
	} {
		t.Run(name, func(t *testing.T) {
			scenario(t, publicPool, func(w *world, c *modelChain) {
				w.confirms(w.flow(c, 2, 2*time.Minute)...)
				c.setBalance(0, 5*c.head.spent[0])
				w.await("a warning", func() bool { return w.warns(wire.FundsLow) })
				fault(w)
				w.run(10 * time.Second)
				require(w.warns(wire.FundsLow), "the election has ended the warning")
				require(w.laneView(0).Lasts < 12*time.Minute, "ten minutes' funds are said to last %s", w.laneView(0).Lasts)
				c.setBalance(0, usualFunds)
				require(w.until(15*time.Second, func() bool { return !w.warns(wire.FundsLow) }), "the warning outlasts its cause")
			})
		})
	}
}

// Bug 265. Each cause returns what mends it.
func TestNoElectionEndsAWarningBeforeItsCause(t *testing.T) {
	for kind, cause := range map[wire.WarningKind]func(*world, *modelChain) func(){
		wire.OrdersStalled: func(w *world, c *modelChain) func() {
			c.gasCapped = true
			w.submitPlain(c, 1)
			return func() { c.gasCapped = false }
		},
		wire.FinalityStalled: func(w *world, c *modelChain) func() {
			w.run(10 * time.Second)
			c.nodes[0].stuckFinal = true
			return func() { c.nodes[0].stuckFinal = false }
		},
		wire.TopUpsStopped: func(_ *world, c *modelChain) func() {
			c.setBalance(0, 0)
			c.setBalance(2, 0)
			return func() { c.setBalance(2, usualFunds) }
		},
		wire.AddressLacksRights: func(w *world, c *modelChain) func() {
			c.denied[0] = true
			w.flow(c, 20, 3*time.Second)
			return func() {
				c.denied[0] = false
				spec := w.newOrder(c, 0)
				spec.Signer = &w.lanes[0].Signer
				w.submit(spec)
			}
		},
		wire.ClockWrong: func(w *world, _ *modelChain) func() {
			w.signers[0].skew = -time.Minute
			return func() { w.signers[0].skew = 0 }
		},
	} {
		t.Run(string(kind), func(t *testing.T) {
			scenario(t, publicPool, func(w *world, c *modelChain) {
				mend, ended := cause(w, c), func() bool { return w.leader() != nil && !w.warns(kind) }
				w.await("a warning", func() bool { return w.warns(kind) })
				w.run(2 * wire.ReportPeriod)
				for _, term := range []time.Duration{3 * time.Second, 20 * time.Second} {
					former := w.leader()
					former.kill()
					require(!w.until(term, ended), "the election has ended the warning")
					former.start()
					require(!w.until(3*time.Second, ended), "the warning has ended")
				}
				mend()
				w.await("its end", ended)
				w.run(2 * time.Second)
				w.leader().kill()
				require(!w.until(5*time.Second, func() bool { return w.leader() != nil && w.warns(kind) }), "an election has revived it")
			}, withTreasury(5000*milli), func(w *world) { w.addChain(publicPool, blockTime, 1, false) })
		})
	}
}

// Bug 167.
func TestATimeToDrainIsUnknownUntilItIsNearlyRight(t *testing.T) {
	behindProviders(t, 100, func(w *world, c *modelChain) {
		specs, began := w.submitPlain(c, 1000), w.now
		const step = 250 * time.Millisecond
		var promises []time.Duration
		for w.now-began < 30*time.Second {
			w.run(step)
			promises = append(promises, w.leader().running.leader.Overview().Chains[0].Queue.Drain)
		}
		for w.signed(specs) < len(specs) && w.now-began < 5*time.Minute {
			w.run(time.Second)
		}
		for i, promised := range promises {
			at := time.Duration(i+1) * step
			took := w.now - began - at
			require(promised == 0 && at < 10*time.Second || promised > took*2/3 && promised < took*3/2, "after %s it was to drain in %s, and took %s", at, promised, took)
		}
	})
}

// Bug 892.
func TestATimeToDrainBehindATinyQuotaIsNotTakenFromTheFirstFewOrders(t *testing.T) {
	behindProviders(t, 25, func(w *world, c *modelChain) {
		specs, promises := w.submitPlain(c, 300), []time.Duration{}
		for w.signed(specs) < len(specs) && len(promises) < 300 {
			w.run(time.Second)
			promises = append(promises, w.leader().running.leader.Overview().Chains[0].Queue.Drain)
		}
		for i, promised := range promises[:len(promises)*2/3] {
			took := time.Duration(len(promises)-i) * time.Second
			require(promised == 0 && i < 30 || promised > took*2/3 && promised < took*3/2, "after %d s it was to drain in %s, and took %s", i+1, promised, took)
		}
	})
}
