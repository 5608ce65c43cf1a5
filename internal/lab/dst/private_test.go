package dst

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/lab/testutil/knownbug"
	"github.com/kestrel-perps/kestrel/internal/node/config"
	"github.com/kestrel-perps/kestrel/internal/node/pki"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

var noRelays = slip{"no relays", []pki.Role{pki.Store, pki.Signer, pki.Executor}, func(c *config.Cluster) {
	for i := range c.Chains {
		c.Chains[i].Relays = nil
	}
}}

func relays(count int) func(*world) { return func(w *world) { w.relayCount = count } }

// withRelays tells a story of private chains, whose relays fail now and then.
func withRelays(story func(*world)) func(*world) {
	return func(w *world) {
		w.relayCount = pick(w, 1, 2)
		w.every(3*time.Second, func() {
			if w.healed || len(w.chains) == 0 || w.chance(0.6) {
				return
			}
			r := pick(w, pick(w, w.chains...).relays...)
			r.become(pick(w, relayIsDown, relayHangs, relayErrs, relaySwallows))
			w.logf("a relay %s", r.state)
			w.after(w.outage(), func() { r.become(relayWorks) })
		})
		story(w)
	}
}

func TestPrivateSeeds(t *testing.T) { sweep(t, *seedCount/8, withRelays((*world).storm)).logCounts(t) }

func TestPrivateGuardedSeeds(t *testing.T) {
	sweep(t, *seedCount/16, withRelays(withGuard((*world).storm)))
}

func TestPrivateGaps(t *testing.T) {
	sweep(t, *seedCount/50, func(w *world) {
		w.relayCount = pick(w, 1, 2)
		w.shunAmidFaults()
	})
}

// privately runs a script on a private chain with each of three block times.
func privately(t *testing.T, count int, script func(w *world, c *modelChain)) {
	t.Helper()
	for _, every := range []time.Duration{blockTime, 2 * time.Second, slowBlockTime} {
		t.Run(every.String(), func(t *testing.T) { pacedScenario(t, publicPool, every, script, relays(count)) })
	}
}

func (c *modelChain) warnsOfRelay(kind wire.WarningKind) bool {
	return slices.ContainsFunc(c.clients, func(r *rpcClient) bool {
		return !r.dead && slices.ContainsFunc(r.warnings, func(w wire.Warning) bool { return w.Kind == kind })
	})
}

func TestAnOutageOfEveryRelayCostsNoNonce(t *testing.T) {
	for _, state := range relayOutages {
		for _, used := range []bool{false, true} {
			t.Run(fmt.Sprint(state, "/lane used ", used), func(t *testing.T) {
				privately(t, 2, func(w *world, c *modelChain) {
					if used {
						w.confirms(w.send(c))
					}
					c.shunned = everything
					specs := []*order.Spec{w.send(c), w.send(c)}
					c.setRelays(state)
					c.shunned = nil
					specs = append(specs, w.submitPlain(c, 5)...)
					w.run(3 * time.Minute)
					require(c.warnsOfRelay(wire.NoRelay), "nothing warns of it")
					c.setRelays(relayWorks)
					w.confirms(specs...)
					for _, spec := range specs {
						require(len(w.order(spec).Tries) == 0, "%s lost a try", spec.Key)
					}
					if state != relayErrs { // There only a no-op shows that the fault is not the call's. No node gets it.
						w.runsWithoutNoop(specs...)
					}
				})
			})
		}
	}
}

// Bug 233.
func TestAnAcknowledgementWipesOutNoRefusal(t *testing.T) {
	for _, lasts := range []time.Duration{100 * time.Millisecond, 10 * time.Second, 24 * time.Second, 35 * time.Second, 2 * time.Minute} {
		t.Run(lasts.String(), func(t *testing.T) {
			privately(t, 1, func(w *world, c *modelChain) {
				w.confirms(w.send(c))
				w.once = true
				c.setRelays(relayErrsOnce)
				specs, warned := w.submitPlain(c, 8), false
				w.until(lasts, func() bool {
					warned = warned || c.warnsOfRelay(wire.NoRelay)
					return false
				})
				require(warned || lasts < 30*time.Second, "nothing warns of it")
				c.setRelays(relayWorks)
				w.confirms(specs...)
			})
		})
	}
}

func TestASpareRelayTakesOver(t *testing.T) {
	for _, state := range append([]relayState{relaySwallows, relayErrsOnce}, relayOutages...) {
		t.Run(string(state), func(t *testing.T) {
			privately(t, 2, func(w *world, c *modelChain) {
				w.confirms(w.send(c))
				c.relays[0].become(state)
				w.runsWithoutNoop(w.flow(c, 1, 70*time.Second)...)
			})
		})
	}
}

func TestGapsCloseBehindARelayThatDropsOrRefusesCalls(t *testing.T) {
	for name, strike := range map[string]func(*modelChain){
		"drops":   func(c *modelChain) { c.setRelays(relaySwallows) },
		"refuses": func(c *modelChain) { c.refuses = calls },
		"refuses to cancel": func(c *modelChain) {
			c.setRelays(relayCancelsNothing)
			c.shunned = calls
		},
	} {
		t.Run(name, func(t *testing.T) {
			privately(t, 1, func(w *world, c *modelChain) {
				strike(c)
				w.awaitState(order.Sent, w.submitPlain(c, 10)...)
				w.fills(c, 10, w.now)
			})
		})
	}
}

func TestGapsCloseBehindCallsThatWouldRevertAtARelay(t *testing.T) {
	privately(t, 1, func(w *world, c *modelChain) {
		c.shunned = everything
		specs := make([]*order.Spec, 10)
		for i := range specs {
			specs[i] = w.newOrder(c, 0)
			specs[i].Call = w.call(trade, 0, int8(c.price))
		}
		w.submit(specs...)
		w.awaitAttempts(specs[9], 1)
		c.price, c.shunned = c.price-1, nil
		w.fills(c, 10, w.now)
		require(c.head.receipt(keyAddress(0), 0).noop(), "a call that reverts was mined")
	})
}

func TestACallThatRevertsOnlyAtTheRelayUsesUpItsTries(t *testing.T) {
	privately(t, 1, func(w *world, c *modelChain) {
		doomed := w.newOrder(c, 0)
		doomed.Call = w.call(trap, 0, anyPrice)
		w.submit(doomed)
		for try := range defaultRearm + 2 { // The first is not charged, since nothing has yet shown that the relay works.
			w.await("its next try", func() bool { return len(w.order(doomed).Tries) == try && w.order(doomed).HasSlot() })
			w.runsWithoutNoop(w.send(c)) // The checker times each of its gaps.
		}
		w.fails(order.Unincludable, doomed)
	})
}

func TestACancellationClosesItsGapWhileEveryRelayIsOut(t *testing.T) {
	for _, state := range relayOutages {
		t.Run(string(state), func(t *testing.T) {
			privately(t, 1, func(w *world, c *modelChain) {
				c.setRelays(state)
				spec := w.submitPlain(c, 1)[0]
				w.awaitState(order.Sent, spec)
				w.run(10 * time.Second)
				w.cancel(spec.Key)
				w.fills(c, 1, w.now)
				w.fails(order.Cancelled, spec)
			})
		})
	}
}

func TestARelayIsToldToDropACancelledCall(t *testing.T) {
	scenario(t, publicPool, func(w *world, c *modelChain) {
		c.shunned = everything
		spec := w.send(c)
		w.await("both relays holding it", func() bool { return len(c.relays[0].pool[0])+len(c.relays[1].pool[0]) == 2 })
		w.cancel(spec.Key)
		w.run(time.Second)
		require(len(c.relays[0].pool[0])+len(c.relays[1].pool[0]) == 0, "a relay still holds the call")
	}, relays(2))
}

func TestAHolderWhoseFileLacksRelaysPassesItsLaneOn(t *testing.T) {
	scenario(t, publicPool, func(w *world, c *modelChain) {
		odd, sound := w.executors[0].host, w.executors[1].host
		w.restartWith(odd, noRelays)
		w.run(10 * time.Second)
		c.setRelays(relayIsDown)
		specs := w.submitPlain(c, 3)
		w.awaitState(order.Sent, specs...)
		sound.kill()
		c.setRelays(relayWorks)
		w.await("the odd holder", func() bool { return w.lane().Holder == odd.Name })
		late := w.submitPlain(c, 1)[0]
		w.run(2 * time.Minute)
		require(c.head.nonces[0] == 0 && w.order(late).State == order.Queued, "it has sent or signed a call")
		sound.start()
		w.runsWithoutNoop(append(specs, late)...)
	}, relays(1))
}

func TestAChainStaysPrivateWithoutRelaysUntilItIsDrained(t *testing.T) {
	scenario(t, publicPool, func(w *world, c *modelChain) {
		private := func() bool { return w.leader().running.leader.Overview().Chains[0].Chain.Private }
		c.setRelays(relayIsDown)
		spec := w.submitPlain(c, 1)[0]
		w.awaitState(order.Sent, spec)
		w.files.usual = w.writeFile(noRelays.make)
		w.restartExecutors()
		w.leader().kill()
		w.startAll()
		w.run(10 * time.Second)
		require(w.warns(wire.NoRelay), "nothing says why calls wait")
		w.configure(wire.Configure{Lane: order.LaneID{ChainID: c.ID}, Mode: order.Draining})
		w.run(time.Minute)
		require(private(), "it ceases to be private while a call is open")
		w.cancel(spec.Key)
		w.await("a public chain", func() bool { return !private() })
		c.relays = nil
		w.resume(c)
		w.runsWithoutNoop(w.send(c))
		require(!w.warns(wire.NoRelay), "the warning stays")
	}, relays(1))
}

func TestAnOrderThatSkipsItsSimulationBlocksNoLaneAtARelay(t *testing.T) {
	blind := func(w *world, c *modelChain) *order.Spec {
		spec := w.newOrder(c, 0)
		spec.Call, spec.GasLimit, spec.SkipSimulate = w.call(trade, 0, int8(c.price)), tradeGas, true
		return spec
	}
	t.Run("if it reverts from the start", func(t *testing.T) {
		privately(t, 1, func(w *world, c *modelChain) {
			spec := blind(w, c)
			c.price--
			w.run(2 * c.BlockTime)
			w.submit(spec)
			w.fails(order.SimulationReverted, spec)
			require(w.lane().Next == 0, "it has taken a nonce")
		})
	})
	t.Run("if a rival comes between its check and its block", func(t *testing.T) {
		privately(t, 1, func(w *world, c *modelChain) {
			spec := blind(w, c)
			c.shunned = everything
			w.submit(spec)
			w.awaitAttempts(spec, 1)
			c.price, c.shunned = c.price-1, nil
			w.run(min(8*c.BlockTime, gapLimit))
			require(c.head.nonces[0] == 1, "it still blocks its lane")
			w.fails(order.SimulationReverted, spec)
			require(w.lane().Next == 1, "it has taken another nonce")
		})
	})
}

func TestOpenBug188ARevertThatNoCheckShowsHoldsUpNoOtherOrder(t *testing.T) {
	knownbug.Expect(t, 188, `a sound order still waits behind it`)
	scenario(t, publicPool, func(w *world, c *modelChain) {
		doomed := w.newOrder(c, 0)
		doomed.Call = w.call(trap, 0, anyPrice)
		w.submit(doomed)
		w.awaitState(order.Sent, doomed)
		w.send(c)
		w.run(10 * time.Second)
		require(c.head.nonces[0] >= 2, "a sound order still waits behind it")
	}, relays(1))
}

// asChecked returns an order as a chain has it checked. Behind relays, no plain one skips its simulation.
func (c *modelChain) asChecked(spec *order.Spec) *order.Spec {
	if len(c.relays) == 0 || order.IsCarrierKey(spec.Key) || c.w.goesByGuard(spec) {
		return spec
	}
	simulated := *spec
	simulated.SkipSimulate = false
	return &simulated
}

func (w *world) goesByGuard(spec *order.Spec) bool {
	return w.policy.Guard == guard && isGuarded(spec.Call) && spec.Signer == nil
}

func TestAShortHaltBringsNoNoopForward(t *testing.T) {
	scenario(t, publicPool, func(w *world, c *modelChain) {
		c.shunned = calls
		since := w.now
		w.send(c)
		w.run(time.Second)
		c.halted = true
		w.run(time.Second)
		c.halted = false
		w.fills(c, 1, since) // The checker times the no-op.
	})
}

func TestNoRelayIsBlamedForCallsThatRevert(t *testing.T) {
	scenario(t, publicPool, func(w *world, c *modelChain) {
		specs := make([]*order.Spec, 12)
		c.shunned = everything
		for i := range specs {
			specs[i] = w.newOrder(c, 0)
			specs[i].Call = w.call(trade, 0, int8(c.price))
			w.submit(specs[i])
			w.awaitAttempts(specs[i], 1)
		}
		c.price, c.shunned = c.price-1, nil
		for range 10 {
			w.run(time.Second)
			require(!c.warnsOfRelay(wire.Degraded), "a sound relay is said to lose transactions")
		}
	}, relays(2), threeKeys)
}

func TestACopyOfARefusedRevisionMayArriveAfterTheTryIsVoid(t *testing.T) {
	scenario(t, publicPool, func(w *world, c *modelChain) {
		c.shunned = calls
		spec := w.send(c)
		revised := *spec
		revised.Revision = 1
		var delayed wire.Result
		w.checker.submitting(&revised)
		w.ask(wire.Request{Submit: []wire.Submission{{Spec: &revised}}}, func(reply *wire.Reply) bool {
			delayed = reply.Results[0]
			return true
		})
		w.awaitState(order.Included, spec)
		w.pause(c.laneOf(0))
		w.await("a void try", func() bool { return len(w.order(spec).Tries) == 1 })
		w.submit(new(revised))
		w.run(5 * time.Second)
		require(w.order(spec).Spec.Revision == 0, "the refused revision is saved")
		require(delayed.Status == wire.TooLate, "the first answer was %d", delayed.Status)
		w.checker.submitted(&revised, delayed)
	})
}
