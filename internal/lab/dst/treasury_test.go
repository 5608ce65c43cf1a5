package dst

import (
	"slices"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/params"
	"github.com/holiman/uint256"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

const (
	milli                   = params.Ether / 1000
	topUpBelow, topUpTarget = 100 * milli, 300 * milli
)

// withTreasury adds one to two keys that trade.
func withTreasury(dailyCap uint64) func(*world) {
	return func(w *world) {
		w.keys = 3
		w.setTreasury(topUpBelow, topUpTarget, dailyCap)
	}
}

func (c *modelChain) setBalance(key int, wei uint64) {
	c.funds[key], c.withdrawn[key] = c.head.spent[key]+wei, c.head.received[key]
}

// awaitPaid allows a thousandth of a coin for the keys' pace.
func (w *world) awaitPaid(c *modelChain, wei uint64) {
	w.await("the top-ups", func() bool { return c.final.paid() >= wei })
	w.run(10 * time.Second)
	require(c.head.paid()-wei < milli, "the treasury has paid %d wei, not %d", c.head.paid(), wei)
}

func (w *world) laneView(key int) wire.LaneView {
	return w.leader().running.leader.Overview().Lanes[key]
}

func TestTreasurySeeds(t *testing.T) {
	all := sweep(t, *seedCount/4, (*world).drainingStorm)
	all.logCounts(t)
	if all.runs >= 20 && all.counts["top-ups"] < all.runs {
		t.Errorf("%d seeds had only %d top-ups", all.runs, all.counts["top-ups"])
	}
}

// drainingStorm is a storm in which keys keep losing their funds, beside a treasury.
func (w *world) drainingStorm() {
	w.keys = 2
	w.drawWorld()
	w.setTreasury(topUpBelow, topUpTarget, pick[uint64](w, 400*milli, 1000*milli, 5000*milli))
	w.found()
	w.every(w.paced(time.Second, 3*time.Second), func() {
		if c := pick(w, w.chains...); !w.healed {
			c.setBalance(w.rand.IntN(w.keys-1), pick[uint64](w, 0, 20*milli, 90*milli))
		}
	})
	w.weather()
}

func TestAnEmptyKeyIsToppedUpOnce(t *testing.T) {
	for name, fault := range map[string]func(*world, *modelChain){
		"calm":     func(*world, *modelChain) {},
		"reorg":    func(_ *world, c *modelChain) { c.reorg(2, false) },
		"election": func(w *world, _ *modelChain) { w.leader().kill() },
		"unread balances": func(w *world, _ *modelChain) {
			w.rates.failedBalance = 1
			w.leader().kill()
		},
	} {
		t.Run(name, func(t *testing.T) {
			scenario(t, publicPool, func(w *world, c *modelChain) {
				c.setBalance(0, 0)
				w.await("a mined top-up", func() bool {
					return slices.ContainsFunc(w.checker.topUps(), func(o *order.Order) bool { return o.State >= order.Included })
				})
				fault(w, c)
				w.awaitPaid(c, topUpTarget)
				require(len(w.checker.topUps()) == 1, "there are %d top-ups", len(w.checker.topUps()))
				w.rates = calmRates
				c.setBalance(0, 0)
				w.awaitPaid(c, 2*topUpTarget)
			}, withTreasury(5000*milli))
		})
	}
}

// Bug 203.
func TestALeaderWhoseClockIsDaysAheadFindsAnOpenTopUp(t *testing.T) {
	scenario(t, publicPool, func(w *world, c *modelChain) {
		c.setBalance(0, 0)
		w.await("a top-up", func() bool { return len(w.checker.topUps()) > 0 })
		w.rates.failedBalance = 1    // So only the top-up itself shows that the key is paid.
		for i, s := range w.stores { // No two agree, so whichever leads has only its own clock.
			s.kill()
			s.skew = time.Duration(i+1) * 240 * time.Hour
			s.start()
		}
		w.run(5 * time.Second)
		for _, s := range w.stores {
			s.skew = 0
		}
		w.rates = calmRates
		w.awaitPaid(c, topUpTarget)
	}, withTreasury(5000*milli))
}

func TestTopUpsKeepAheadOfACascade(t *testing.T) {
	scenario(t, publicPool, func(w *world, c *modelChain) {
		c.setBalance(0, 2*topUpBelow)
		c.setBalance(1, 2*topUpBelow)
		w.run(5 * time.Second)
		var specs []*order.Spec
		for range 300 { // They cost seven times what the keys have.
			spec := w.newOrder(c, 0)
			spec.Call.Value = uint256.Int{10 * milli}
			specs = append(specs, spec)
			w.submit(spec)
			w.run(100 * time.Millisecond)
			require(min(c.head.balance(0), c.head.balance(1)) >= topUpBelow, "a key has fallen under its mark")
		}
		w.confirms(specs...)
		require(len(w.checker.topUps()) < 40, "it took %d top-ups", len(w.checker.topUps()))
	}, withTreasury(7000*milli))
}

func TestBumpsOfATopUpDoNotCountAgainstTheCap(t *testing.T) {
	scenario(t, publicPool, func(w *world, c *modelChain) {
		c.shunned = everything
		c.setBalance(0, 0)
		w.await("a top-up", func() bool { return len(w.checker.topUps()) > 0 })
		spec := w.checker.topUps()[0].Spec
		w.awaitAttempts(spec, 2)
		w.signers[0].kill()
		w.awaitAttempts(spec, 3)
		w.signers[1].kill()
		w.signers[0].start()
		w.awaitAttempts(spec, 4)
		c.shunned = nil
		w.confirms(spec)
	}, withTreasury(topUpTarget))
}

func TestATopUpThatLosesItsNonceIsMadeAgain(t *testing.T) {
	scenario(t, publicPool, func(w *world, c *modelChain) {
		first := c.head.nonces[2]
		c.shunned = func(tx *transaction) bool { return tx.paysKey() && tx.nonce == first }
		c.setBalance(0, 0)
		w.awaitPaid(c, topUpTarget)
		w.fails(order.Unincludable, w.checker.topUps()[0].Spec)
	}, withTreasury(5000*milli))
}

func TestTheDailyCapHolds(t *testing.T) {
	const dailyCap = 500 * milli
	for name, fault := range map[string]func(*world, *moment){
		"calm": func(*world, *moment) {},
		"every node restarts": func(w *world, _ *moment) {
			for _, h := range w.hosts {
				h.kill()
			}
			w.startAll()
		},
		"signers lose their disks": func(w *world, _ *moment) {
			clear(w.treasury.disks)
			w.leader().kill()
		},
		"the stores are restored":      func(w *world, m *moment) { w.goBack(m, true) },
		"the stores have a higher cap": func(w *world, _ *moment) { w.policy.Treasury.DailyCap = uint256.Int{10 * dailyCap} },
	} {
		t.Run(name, func(t *testing.T) {
			scenario(t, publicPool, func(w *world, c *modelChain) {
				before := w.mark()
				c.setBalance(0, 0)
				c.setBalance(1, 0)
				w.awaitPaid(c, dailyCap)
				require(c.head.balance(0) == dailyCap/2, "the first key has %d wei", c.head.balance(0))
				fault(w, before)
				w.run(time.Minute)
				c.setBalance(0, topUpBelow/2)
				w.run(30 * time.Second)
				require(c.head.paid() == dailyCap && w.warns(wire.TopUpsStopped), "it has paid %d wei, or does not warn", c.head.paid())
				require(w.laneView(2).Treasury.Paid == uint256.Int{dailyCap}, "the leader counts %v", w.laneView(2).Treasury)
				w.confirms(w.send(c))
			}, withTreasury(dailyCap), func(w *world) { w.inFlight = 4 })
		})
	}
}

func TestARestoreNeitherRepeatsNorHoldsATopUp(t *testing.T) {
	for _, state := range []order.State{order.Queued, order.Sent, order.Confirmed} {
		t.Run(state.String(), func(t *testing.T) {
			scenario(t, publicPool, func(w *world, c *modelChain) {
				w.signers[0].neverSigns, w.signers[1].neverSigns = true, true
				c.setBalance(0, topUpBelow/2)
				w.await("a top-up", func() bool { return len(w.checker.topUps()) > 0 })
				unsigned := w.mark()
				w.signers[0].neverSigns, w.signers[1].neverSigns = false, false
				w.awaitState(state, w.checker.topUps()[0].Spec)
				w.goBack(unsigned, true)
				w.run(time.Minute)
				paid := c.head.paid()
				require(paid >= topUpTarget-topUpBelow/2 && paid <= topUpTarget && !w.warns(wire.OrdersHeld), "it has paid %d wei, or an order is held", paid)
				c.setBalance(1, 0)
				w.awaitPaid(c, paid+topUpTarget)
			}, withTreasury(5000*milli), func(w *world) { w.inFlight = 4 })
		})
	}
}

func TestNothingIsToppedUpWhilePaused(t *testing.T) {
	for name, key := range map[string]int{"the key": 0, "the treasury": 2, "the chain": -1} {
		t.Run(name, func(t *testing.T) {
			scenario(t, publicPool, func(w *world, c *modelChain) {
				w.configure(wire.Configure{Lane: c.laneOf(key), Mode: order.Paused})
				w.run(time.Second)
				c.setBalance(0, 0)
				w.run(2 * time.Minute)
				require(len(w.checker.topUps()) == 0 && w.warns(wire.TopUpsStopped) == (key == 2), "there is a top-up, or the warning is wrong")
				w.configure(wire.Configure{Lane: c.laneOf(key), Mode: order.Active})
				w.awaitPaid(c, topUpTarget)
			}, withTreasury(5000*milli))
		})
	}
}

func TestAKeyThatSomeoneElseUsesIsNotToppedUp(t *testing.T) {
	scenario(t, publicPool, func(w *world, c *modelChain) {
		c.meddle(0, order.Call{})
		w.await("the theft", func() bool { return c.head.nonces[0] > 0 })
		c.setBalance(0, 0)
		w.run(time.Minute)
		require(len(w.checker.topUps()) == 0, "the thief is paid")
	}, withTreasury(5000*milli))
}

func TestAnEmptyTreasuryWarnsUntilItIsFunded(t *testing.T) {
	scenario(t, publicPool, func(w *world, c *modelChain) {
		c.setBalance(0, 0)
		c.setBalance(2, 0)
		w.await("a warning", func() bool { return w.warns(wire.TopUpsStopped) })
		w.confirms(w.send(c))
		require(len(w.checker.topUps()) == 0, "it promises what it lacks")
		c.setBalance(2, params.Ether)
		w.awaitPaid(c, topUpTarget)
		require(!w.warns(wire.TopUpsStopped), "it still warns")
	}, withTreasury(5000*milli))
}

func TestTheTreasurySendsNoClientsOrder(t *testing.T) {
	scenario(t, publicPool, func(w *world, c *modelChain) {
		trade, transfer := w.newOrder(c, 0), w.newOrder(c, 0)
		trade.Signer, transfer.Signer = &w.treasury.address, &w.treasury.address
		transfer.Call = order.Call{To: keyAddress(0), Value: uint256.Int{milli}}
		w.submit(trade, transfer) // As if they were saved before the key became the treasury.
		c.setBalance(0, 0)
		w.awaitPaid(c, topUpTarget)
		w.confirms(w.flow(c, 20, time.Second)...)
		require(w.warns(wire.OrdersForbidden), "nothing tells of the two orders")
		w.cancel(trade.Key)
		w.cancel(transfer.Key)
	}, withTreasury(5000*milli))
}

func TestABalanceIsWarnedOfBeforeItRunsOut(t *testing.T) {
	scenario(t, publicPool, func(w *world, c *modelChain) {
		require(w.laneView(0).Lasts == 0, "an idle key lasts %s", w.laneView(0).Lasts)
		w.flow(c, 2, 2*time.Minute)
		perMinute := c.head.spent[0] / 2
		require(!w.warns(wire.FundsLow), "it warns of ten coins")
		c.setBalance(0, 30*perMinute)
		w.flow(c, 2, 5*time.Second)
		lasts := w.laneView(0).Lasts
		require(lasts > 27*time.Minute && lasts < 33*time.Minute && w.warns(wire.FundsLow), "it says %s, or does not warn", lasts)
		c.setBalance(0, params.Ether)
		w.await("the warning's end", func() bool { return !w.warns(wire.FundsLow) })
	})
}

func TestTheCapIsWarnedOfBeforeItStopsATopUp(t *testing.T) {
	for name, capped := range map[string]bool{"used up": true, "ample": false} {
		dailyCap := uint64(5000 * milli)
		if capped {
			dailyCap = topUpTarget + milli
		}
		t.Run(name, func(t *testing.T) {
			scenario(t, publicPool, func(w *world, c *modelChain) {
				c.setBalance(0, 0)
				w.awaitPaid(c, topUpTarget)
				c.setBalance(0, 10*params.Ether)
				w.flow(c, 2, 2*time.Minute)
				require(!w.warns(wire.FundsLow), "it warns although no key needs a top-up for hours")
				perMinute := c.head.spent[0] / 2
				c.setBalance(0, topUpBelow+30*perMinute)
				w.flow(c, 2, 10*time.Second)
				require(!w.warns(wire.TopUpsStopped), "a top-up is due already")
				require(w.warns(wire.FundsLow) == capped, "half an hour before the next top-up, the warning is %t", !capped)
			}, withTreasury(dailyCap))
		})
	}
}

func TestATopUpDoesNotWaitBehindTheQueueThatItPaysFor(t *testing.T) {
	scenario(t, publicPool, func(w *world, c *modelChain) {
		c.capacity, c.gasLimit = 20*tradeGas, 20*tradeGas
		c.setBalance(0, 2*topUpBelow)
		c.setBalance(1, 2*topUpBelow)
		w.run(5 * time.Second)
		specs := make([]*order.Spec, 900) // They cost four times what the keys have.
		for i := range specs {
			specs[i] = w.newOrder(c, 0)
			specs[i].Call.Value, specs[i].Priority = uint256.Int{2 * milli}, order.Urgent
		}
		w.submit(specs...)
		w.await("the last order", func() bool {
			require(min(c.head.balance(0), c.head.balance(1)) >= topUpBelow, "a key has fallen under its mark")
			return w.order(specs[len(specs)-1]).Ended()
		})
		w.confirms(specs...)
	}, withTreasury(7000*milli))
}

func TestABurstIsPaidForInItsFirstBlock(t *testing.T) {
	pacedScenario(t, publicPool, 2*time.Second, func(w *world, c *modelChain) {
		burst := func(count int) (specs []*order.Spec) {
			for i := range count {
				specs = append(specs, w.newOrder(c, 0))
				specs[i].Call.Value = uint256.Int{10 * milli}
			}
			w.submit(specs...)
			return specs
		}
		w.confirms(burst(2)...)
		c.setBalance(0, 2*topUpBelow)
		c.setBalance(1, 2*topUpBelow)
		read := c.head.Number + 5
		w.await("the balances", func() bool { return c.head.Number == read })
		specs := burst(100)
		w.await("the last order", func() bool {
			require(min(c.head.balance(0), c.head.balance(1)) >= topUpBelow, "a key has fallen under its mark")
			return w.order(specs[len(specs)-1]).Ended()
		})
	}, withTreasury(7000*milli))
}

func TestTheTreasuryNeedNotBeAKeeper(t *testing.T) {
	throughGuard(t, "of the guard", func(w *world, c *modelChain) {
		c.denied[2] = true
		w.run(time.Second)
		w.restartExecutors()
		c.setBalance(0, 0)
		w.awaitPaid(c, topUpTarget)
		w.confirms(w.flow(c, 20, time.Second)...)
		require(w.laneView(2).Health == wire.Healthy, "its lane is %s", w.laneView(2).Health)
	}, withTreasury(5000*milli))
}

// The newest top-up's time is no better than the clock of the leader that began it.
func TestAnOpenTopUpIsFoundBehindOneThatWasBegunDaysAhead(t *testing.T) {
	scenario(t, publicPool, func(w *world, c *modelChain) {
		restartStores := func(apart time.Duration) {
			for i, s := range w.stores {
				s.kill()
				s.skew = time.Duration(i+1) * apart
				s.start()
			}
		}
		w.configure(wire.Configure{Lane: c.laneOf(1), Mode: order.Paused})
		c.setBalance(0, 0)
		c.setBalance(1, 0)
		w.await("a top-up", func() bool { return len(w.checker.topUps()) > 0 })
		w.rates.failedBalance = 1 // So only the top-up itself shows that the key is paid.
		w.run(5 * time.Second)
		restartStores(240 * time.Hour)
		w.run(5 * time.Second)
		w.configure(wire.Configure{Lane: c.laneOf(1), Mode: order.Active})
		w.await("another", func() bool { return len(w.checker.topUps()) > 1 })
		restartStores(0)
		w.run(5 * time.Second)
		w.rates = calmRates
		w.awaitPaid(c, 2*topUpTarget)
	}, withTreasury(5000*milli))
}
