package dst

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

func threeKeys(w *world) { w.keys = 3 }

func (w *world) atPrice(c *modelChain, price int64) *order.Spec {
	spec := w.newOrder(c, 0)
	spec.Preconditions = []order.Condition{*priceIs(order.Eq, price)}
	return spec
}

func TestAFalseCheckCountsOnlyOnABlockMadeAfterTheOrder(t *testing.T) {
	for _, f := range []flavour{publicPool, idlePool} {
		for _, lag := range []time.Duration{2 * blockTime, 4 * blockTime, 8 * blockTime} {
			t.Run(f.name+"/"+lag.String(), func(t *testing.T) {
				scenario(t, f, func(w *world, c *modelChain) {
					c.nodes[0].lag = lag
					for price := range int64(12) {
						c.price = -price
						w.run(blockTime)
					}
					c.price = 1
					w.await("the block that the client sees", func() bool { return c.head.market.price == 1 })
					sound, untrue := w.atPrice(c, 1), w.atPrice(c, 2)
					w.submit(sound, untrue)
					w.confirms(sound)
					w.fails(order.PreconditionFailed, untrue)
				})
			})
		}
	}
}

func TestAFalseOrderFailsInBoundedTimeWhereNoBlockComes(t *testing.T) {
	scenario(t, idleRollup, func(w *world, c *modelChain) {
		began, head, untrue := w.now, c.head, w.atPrice(c, 2)
		w.submit(untrue)
		w.fails(order.PreconditionFailed, untrue)
		require(c.head == head && w.now-began < c.MaxHeadAge+3*time.Second, "it took %s", w.now-began)
	})
}

func TestAnAddressWithoutRightsIsPassedOverAndNamed(t *testing.T) {
	scenario(t, publicPool, func(w *world, c *modelChain) {
		named := func(key int) bool {
			return slices.ContainsFunc(w.leader().running.leader.Warnings(), func(warning wire.Warning) bool {
				return warning.Kind == wire.AddressLacksRights && strings.Contains(warning.Detail, keyAddress(key).Hex())
			})
		}
		c.denied = [keyRoom]bool{true, true, false}
		w.run(time.Second)
		w.confirms(w.flow(c, 20, 3*time.Second)...)
		require(named(0) && named(1) && !named(2), "the warnings are %v", w.leader().running.leader.Warnings())

		before := w.counts["calls denied"]
		w.confirms(w.flow(c, 20, 2*time.Second)...)
		require(w.counts["calls denied"] == before, "they were given %d more orders", w.counts["calls denied"]-before)

		hopeless := w.newOrder(c, 0)
		hopeless.Call = w.call(broken, 0, anyPrice)
		w.submit(hopeless)
		w.fails(order.SimulationReverted, hopeless)

		c.denied = [keyRoom]bool{}
		w.flow(c, 2, 15*time.Second)
		require(!named(0) && !named(1), "the warnings outlive their cause")
	}, threeKeys)
}

// dropped has an order signed, and then lost by the nodes, so that it must be checked and sent again.
func (w *world) dropped(c *modelChain, spec *order.Spec, meanwhile func(key int)) {
	c.shunned = everything
	w.submit(spec)
	w.awaitAttempts(spec, 1)
	meanwhile(keyOf(w.order(spec).Signer))
	w.run(1500 * time.Millisecond)
	c.emptyPools()
}

func TestARecheckStopsACallOnlyForItsOwnFailure(t *testing.T) {
	for name, fault := range map[string]func(c *modelChain, key int){
		"its address loses its rights": func(c *modelChain, key int) { c.denied[key] = true },
		"the node caps gas":            func(c *modelChain, _ int) { c.gasCapped = true },
		"the node caps fees":           func(c *modelChain, _ int) { c.feeCapped = c.nodes[0] },
		"blocks shrink":                func(c *modelChain, _ int) { c.gasLimit = 80_000 },
	} {
		t.Run(name, func(t *testing.T) {
			scenario(t, publicPool, func(w *world, c *modelChain) {
				spec := w.newOrder(c, 0)
				spec.GasLimit = 100_000
				w.dropped(c, spec, func(key int) { fault(c, key) })
				w.run(8 * time.Second)
				c.calm()
				w.confirms(spec)
			}, threeKeys)
		})
	}
	variant(t, "its precondition turns false", func(w *world, c *modelChain) {
		spec := w.atPrice(c, 0)
		w.dropped(c, spec, func(int) { c.price = 1 })
		c.shunned = calls
		w.fails(order.PreconditionFailed, spec)
	})
}

func TestAGasLimitThatWeChoseIsChosenAgain(t *testing.T) {
	scenario(t, publicPool, func(w *world, c *modelChain) {
		spec := w.newOrder(c, 0)
		w.dropped(c, spec, func(int) { c.gasLimit = 80_000 })
		c.shunned = nil
		w.confirms(spec)
		attempts := w.order(spec).Attempts
		require(attempts[0].Fees.Gas > 80_000 && attempts[len(attempts)-1].Fees.Gas == 80_000, "the attempts are %+v", attempts)
	})
}

func TestOneSignersPolicyIsNoVerdict(t *testing.T) {
	for _, s := range []slip{emptyAllowList, lowCeiling} {
		variant(t, s.name, func(w *world, c *modelChain) {
			for _, odd := range w.signers {
				w.restartWith(odd, s)
				w.run(avoidSigner)
				w.confirms(w.submitPlain(c, 50)...)
			}
		})
	}
	variant(t, "the other is down", func(w *world, c *modelChain) {
		spec := w.newOrder(c, 0)
		spec.Call = w.call(forbidden, 0, anyPrice)
		w.signers[1].kill()
		w.submit(spec)
		w.confirms(w.flow(c, 10, 3*time.Second)...)
		require(!w.order(spec).Ended(), "one signer's word ended it")
		w.signers[1].start()
		w.await("its being held", func() bool {
			return strings.HasPrefix(w.order(spec).LastCheck.Failure.Detail, "the policy now forbids it")
		})
		w.confirms(w.flow(c, 10, 3*time.Second)...)
		require(w.order(spec).State == order.Queued, "it is %s", w.order(spec).State)
	})
}

// unsent returns orders that are journaled, and that have reached no node.
func (w *world) unsent(c *modelChain, count int) []*order.Spec {
	c.feeCapped = c.nodes[0]
	specs := w.submitPlain(c, count)
	w.awaitState(order.Sent, specs...)
	w.configure(wire.Configure{Lane: order.LaneID{ChainID: c.ID}, Mode: order.Paused})
	w.run(time.Second)
	c.feeCapped = nil
	return specs
}

func TestAPauseHoldsACallThatNoNodeHasHad(t *testing.T) {
	variant(t, "until it ends", func(w *world, c *modelChain) {
		specs := w.unsent(c, 2)
		w.run(40 * time.Second)
		w.restartExecutors()
		w.run(40 * time.Second)
		require(len(c.seen) == 0, "the chain has seen %d slots", len(c.seen))
		w.resume(c)
		w.confirms(specs...)
	})
	variant(t, "even if a later one is cancelled", func(w *world, c *modelChain) {
		specs := w.unsent(c, 3)
		w.cancel(specs[2].Key)
		w.run(2 * gapLimit)
		for _, seen := range c.seen {
			require(!slices.ContainsFunc(seen, calls), "a call went out")
		}
		w.resume(c)
		w.fails(order.Cancelled, specs[2])
		w.runsWithoutNoop(specs[:2]...)
	})
}

func TestAReorgCannotMineExclusiveOrdersOutOfTurn(t *testing.T) {
	scenario(t, publicPool, func(w *world, c *modelChain) {
		specs := make([]*order.Spec, 12)
		for i := range specs {
			specs[i] = w.newOrder(c, 0)
			specs[i].Exclusive = true
		}
		w.submit(specs...)
		for range 8 {
			w.run(3 * blockTime)
			c.reorg(finalityBlocks, true)
		}
		w.confirms(specs...)
		var mined []*receipt
		for b := c.head; b != nil; b = b.parent {
			mined = append(slices.Clone(b.receipts), mined...)
		}
		for i, spec := range specs {
			require(mined[i].call.Equal(spec.Call), "%s is not the %dth to be mined", spec.Key, i)
		}
	}, threeKeys)
}
