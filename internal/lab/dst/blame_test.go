package dst

import (
	"slices"
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/store/clock"
)

// auditBlame takes a call that gets its no-op as unincludable. It must have stood first in its lane, and have reached the chain if any block could hold it.
func (k *checker) auditBlame(o *order.Order) {
	c := k.w.chain(o.Spec.ChainID)
	stoodFirst, tooLarge := false, false
	for number := o.Attempts[0].Checked.Number; len(c.atHeight[number]) > 0; number++ {
		for _, b := range c.atHeight[number] {
			stoodFirst = stoodFirst || b.nonces[keyOf(o.Signer)] >= o.Nonce
			tooLarge = tooLarge || b.GasLimit < o.DearestCall().Fees.Limit()
		}
	}
	require(stoodFirst, "%s is blamed, and never stood first in its lane: %v", o.Spec.Key, *o.Failure)
	refusedByAll := len(c.nodes) == 1 && slices.Contains(c.overCap, o.Slot()) // A node's cap turns a call away before the chain has seen it.
	require(tooLarge || refusedByAll || slices.ContainsFunc(c.seen[o.Slot()], calls), "%s is blamed, and no miner saw it: %v", o.Spec.Key, *o.Failure)
}

func TestABystanderIsNotCharged(t *testing.T) {
	scenario(t, publicPool, func(w *world, c *modelChain) {
		const stuck = 10
		c.shunned = func(tx *transaction) bool { return calls(tx) && tx.nonce < stuck }
		w.awaitState(order.Sent, w.submitPlain(c, stuck)...)
		sound, once := w.newOrder(c, 0), w.newOrder(c, 0)
		sound.NoRearm, once.Once = true, true
		w.submit(sound, once)
		w.fills(c, stuck+2, w.now)
		w.fails(order.Delayed, once)
		w.confirms(sound)
		require(w.order(sound).Tries[0].Failure.Reason == order.Delayed, "its try ended with %v", w.order(sound).Tries[0].Failure)
	})
}

func TestACallInAnOutageIsNotCharged(t *testing.T) {
	for name, outage := range map[string]struct {
		relays int
		begin  func(*modelChain)
	}{
		"a relay gets nothing mined": {1, func(c *modelChain) { c.setRelays(relaySwallows) }},
		"a relay errs for long":      {1, func(c *modelChain) { c.setRelays(relayErrsOnce) }},
		"nodes refuse everything":    {0, func(c *modelChain) { c.refuses = everything }},
		"miners take nothing":        {0, func(c *modelChain) { c.shunned = everything }},
	} {
		t.Run(name, func(t *testing.T) {
			scenario(t, publicPool, func(w *world, c *modelChain) {
				outage.begin(c)
				w.beyondRemedy = outage.relays == 0 // No no-op is mined either.
				spec := w.newOrder(c, 0)
				spec.NoRearm = true
				w.submit(spec)
				w.run(8 * time.Minute)
				c.refuses, c.shunned = nil, nil
				c.setRelays(relayWorks)
				w.confirms(spec)
				tip := w.order(spec).Attempts[0].Fees.Tip
				require(tip <= 2*usualTip, "the outage has taught a tip of %d", tip)
			}, relays(outage.relays))
		})
	}
}

// Bug 246.
func TestAStopBehindAStuckCallOutlastsABlipOfItsTrigger(t *testing.T) {
	scenario(t, publicPool, func(w *world, c *modelChain) {
		c.shunned = everything
		stuck, stop := w.send(c), w.newOrder(c, 0)
		stop.Trigger = priceIs(order.Gt, c.price-1)
		w.submit(stop)
		w.awaitAttempts(stop, 1)
		c.halted = true
		w.run(time.Minute) // It no longer counts as fired.
		c.halted = false
		w.await("a no-op", func() bool { return w.order(stuck).Newest().Kind == order.Noop })
		w.run(2 * time.Second)
		c.price--
		w.run(c.BlockTime)
		clear(c.nodes[0].pool[0])
		w.run(1500 * time.Millisecond)
		c.price, c.shunned = c.price+1, nil
		w.runsWithoutNoop(stop)
	})
}

// showThatRelaysWork sends one sound order beside each try of a trap. Nothing else can tell that from a relay's outage, which ends no order.
func (w *world) showThatRelaysWork() {
	for _, r := range w.checker.records {
		o := r.order()
		if o != nil && o.State == order.Sent && len(o.Tries) >= r.triesShown && o.Spec.Call.To == exchange && o.Spec.Call.Data[0] == trap {
			r.triesShown = len(o.Tries) + 1
			w.submitPlain(w.chain(o.Spec.ChainID), 1)
		}
	}
}

// The storms do not have this case, because of showThatRelaysWork.
func TestATrapWithNoOrderBesideItEndsByItsDeadline(t *testing.T) {
	pacedScenario(t, publicPool, 2*time.Second, func(w *world, c *modelChain) {
		const life = 5 * time.Minute
		doomed := w.newOrder(c, 0)
		doomed.Call, doomed.ExpiresAt = w.call(trap, 0, anyPrice), w.wall().Add(life)
		w.submit(doomed)
		require(w.until(life+gapLimit, func() bool { return w.order(doomed).Ended() }), "it outlasts its deadline")
		w.fails(order.Expired, doomed)
	}, relays(1))
}

func TestAnOrderThatIsDelayedForEverRestsEverLonger(t *testing.T) {
	pacedScenario(t, publicPool, 2*time.Second, func(w *world, c *modelChain) {
		c.setRelays(relaySwallows)
		stop := w.newOrder(c, 0)
		stop.Trigger = priceIs(order.Gt, c.price-1)
		w.submit(stop)
		require(w.until(20*time.Minute, func() bool { return len(w.order(stop).Tries) == 20 }), "it is %s", w.order(stop).State)
		c.setRelays(relayWorks)
		w.run(15 * time.Second)
		require(!w.order(stop).HasSlot(), "it does not rest")
		w.confirms(stop)
	}, relays(1))
}

// Bug 232. Each stop is found unfired only when it is near the front, as when checks wait for quota.
func TestUnfiredStopsClearNoLine(t *testing.T) {
	scenario(t, publicPool, func(w *world, c *modelChain) {
		const stops = 5
		c.price, c.shunned = stops, everything
		w.run(time.Second)
		line := make([]*order.Spec, stops+1)
		for i := range line {
			line[i] = w.newOrder(c, 0)
			line[i].Trigger = priceIs(order.Gt, c.price-1-int64(i))
		}
		sound := line[stops] // Its trigger stays true.
		w.submit(line...)
		w.awaitAttempts(sound, 1)
		c.halted = true
		w.run(time.Minute) // They no longer count as fired.
		c.halted, c.shunned = false, func(tx *transaction) bool { return calls(tx) && tx.nonce < stops }
		for nonce := range order.Nonce(stops) {
			c.price--
			w.await("its no-op", func() bool { return c.head.nonces[0] > nonce })
		}
		w.runsWithoutNoop(sound)
	})
}

// loses has the pool lose some signed calls, and one with no terms that stands behind them, once a fault has struck. It returns that one.
func (w *world) loses(c *modelChain, strike func(), specs ...*order.Spec) (behind *order.Spec) {
	c.shunned, behind = everything, w.newOrder(c, 0)
	for _, spec := range append(specs, behind) {
		w.submit(spec)
		w.awaitAttempts(spec, 1)
	}
	c.halted = true
	strike()
	w.run(2 * time.Second)
	clear(c.nodes[0].pool[0])
	c.halted, c.shunned = false, nil
	return behind
}

// Bug 283.
func TestASignedCallWhoseCheckLacksItsSource(t *testing.T) {
	fed := func(w *world, c *modelChain) (specs []*order.Spec) {
		for range 8 {
			spec := w.newOrder(c, 0)
			spec.Preconditions = []order.Condition{*priceIs(order.Eq, c.price)}
			spec.Preconditions[0].Probe.Append = &order.Feed{Source: "prices", ID: "a"}
			specs = append(specs, spec)
		}
		return specs
	}
	variant(t, "moves to a sound adapter", func(w *world, c *modelChain) {
		specs := fed(w, c)
		behind := w.loses(c, func() { c.source.downFor = w.holder() }, specs...)
		w.runsWithoutNoop(append(specs, behind)...)
	})
	variant(t, "costs no other call its try", func(w *world, c *modelChain) {
		specs := fed(w, c)
		w.runsWithoutNoop(w.loses(c, func() { c.source.gone = "prices" }, specs...))
		w.triesAgain(1, order.Delayed, specs[0])
		c.source.gone = ""
		w.confirms(specs...)
	})
}

// Bug 284.
func TestACallThatMayHaveExpiredLeavesNoGapWhileTheTimeIsDisputed(t *testing.T) {
	scenario(t, publicPool, func(w *world, c *modelChain) {
		timed := w.newOrder(c, 0)
		timed.ExpiresAt = w.wall().Add(24 * time.Hour)
		behind := w.loses(c, func() {
			w.stores[1].skew, w.stores[2].skew = 2*time.Hour, -2*time.Hour
			w.run(2 * clock.Lifetime)
		}, timed)
		w.fills(c, 2, w.now)
		w.stores[1].skew, w.stores[2].skew = 0, 0
		w.runsWithoutNoop(behind)
		w.confirms(timed)
	})
}
