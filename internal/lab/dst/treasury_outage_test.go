package dst

import (
	"strings"
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/wire"
)

// Bug 981. Only a write that is in time ends slow_checks, and a treasury's lane writes nothing but top-ups.
func TestTopUpsResumeAfterALongOutageOfTheTreasurysKey(t *testing.T) {
	for name, fault := range map[string]func(*world){
		"calm":     func(*world) {},
		"election": func(w *world) { w.leader().kill() },
	} {
		t.Run(name, func(t *testing.T) {
			scenario(t, publicPool, func(w *world, c *modelChain) {
				const payer = 2
				sound := w.deadKey
				w.deadKey = keyAddress(payer)
				c.setBalance(0, 0)
				c.setBalance(1, 0)
				w.run(30 * time.Second)
				fault(w)
				w.run(4 * time.Minute)
				require(w.laneView(payer).Health == wire.SlowChecks && w.warns(wire.TopUpsStopped), "the outage does not show")
				require(len(w.checker.topUps()) <= 7, "%d top-ups were begun in vain", len(w.checker.topUps()))
				for _, warning := range w.leader().running.leader.Warnings() {
					require(!strings.Contains(warning.Detail, "daily cap"), "nothing is paid, and yet %s", warning.Detail)
				}
				w.deadKey = sound
				w.awaitPaid(c, 2*topUpTarget)
				require(w.laneView(payer).Health == wire.Healthy && !w.warns(wire.TopUpsStopped), "the outage still shows")
			}, withTreasury(2*topUpTarget))
		})
	}
}

// Bug 984. A top-up counts against the cap even if a no-op replaces it.
func TestRelaysThatMineNothingDoNotUseUpTheCap(t *testing.T) {
	for name, fault := range map[string]func(*world){
		"calm":     func(*world) {},
		"election": func(w *world) { w.leader().kill() },
	} {
		t.Run(name, func(t *testing.T) {
			scenario(t, publicPool, func(w *world, c *modelChain) {
				c.setRelays(relaySwallows)
				c.setBalance(0, 0)
				c.setBalance(1, 0)
				w.run(2 * time.Minute)
				fault(w)
				w.run(3 * time.Minute)
				c.setRelays(relayWorks)
				w.awaitPaid(c, 2*topUpTarget)
			}, relays(2), withTreasury(4*topUpTarget+milli))
		})
	}
}

// Bug 984.
func TestKeysThatFallDueDuringAnIncidentOfTheRelaysLeaveTheCapWhole(t *testing.T) {
	for name, before := range map[string]func(*world, *modelChain){
		"no call was ever mined": func(*world, *modelChain) {},
		"none was lately":        func(w *world, c *modelChain) { w.confirms(w.send(c)); w.run(12 * time.Second) },
		"the leader is new":      func(w *world, c *modelChain) { w.confirms(w.send(c)); w.leader().kill() },
	} {
		t.Run(name, func(t *testing.T) {
			scenario(t, publicPool, func(w *world, c *modelChain) {
				before(w, c)
				c.setRelays(relaySwallows)
				c.setBalance(0, 0)
				c.setBalance(1, 0)
				w.run(time.Minute)
				c.setRelays(relayWorks)
				w.awaitPaid(c, 2*topUpTarget)
			}, relays(2), withTreasury(2*topUpTarget+milli))
		})
	}
}

func TestAQuietPrivateChainsTopUpsTakeOneWeiFirst(t *testing.T) {
	privateWithTreasury := func(w *world) { relays(2)(w); withTreasury(2*topUpTarget + milli)(w) }
	for _, every := range []time.Duration{blockTime, slowBlockTime} {
		t.Run(every.String(), func(t *testing.T) {
			pacedScenario(t, publicPool, every, func(w *world, c *modelChain) {
				c.setBalance(0, 0)
				c.setBalance(1, 0)
				w.run(4*time.Second + 4*every)
				require(c.head.paid() >= 2*topUpTarget && len(w.checker.topUps()) == 3, "%d top-ups have paid %d", len(w.checker.topUps()), c.head.paid())
			}, privateWithTreasury)
		})
	}
}

func TestAKeyThatMinersShunKeepsNoOtherFromItsTopUp(t *testing.T) {
	scenario(t, publicPool, func(w *world, c *modelChain) {
		c.shunned = func(tx *transaction) bool { return tx.paysKey() && tx.call.To == keyAddress(0) }
		c.setBalance(0, 0)
		w.run(time.Minute)
		c.setBalance(1, topUpBelow/2)
		require(w.until(2*time.Minute, func() bool { return c.head.balance(1) >= topUpTarget }), "the other key is not topped up")
	}, withTreasury(5000*milli))
}
