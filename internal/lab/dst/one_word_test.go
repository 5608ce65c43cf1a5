package dst

import (
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// threeEndpoints returns the nearest.
func (w *world) threeEndpoints(c *modelChain) *node {
	c.addNode()
	c.addNode()
	w.confirms(w.send(c))
	return c.nodes[0]
}

// Bug 234.
func TestAWrongReceiptIsNotBelievedAgainWhileTheOthersAreSlow(t *testing.T) {
	scenario(t, publicPool, func(w *world, c *modelChain) {
		liar := w.threeEndpoints(c)
		c.nodes[1].receiptsTake, c.nodes[2].receiptsTake = 3*time.Second, 3*time.Second
		w.run(5 * time.Second)
		liar.tell(wrongStatus)
		since := w.now
		spec := w.send(c)
		w.confirms(spec)
		believed := 0
		for _, o := range w.checker.record(spec.Key).versions {
			if o.Inclusion != nil && o.Inclusion.Outcome != order.CallSucceeded {
				believed++
			}
		}
		require(believed <= 1, "the wrong receipt was believed %d times", believed)
		require(w.now-since < 25*time.Second, "it took %s", w.now-since)
	}, func(w *world) { w.executorCount = 3 })
}

// Bug 256.
func TestABlockThatOneEndpointShowedIsForgottenOnceItIsGone(t *testing.T) {
	for name, end := range map[string]func(*node){
		"it takes the block back": func(n *node) { n.frozen = false },
		"it goes down":            outages["it is down"],
		"it hangs":                outages["it hangs"],
	} {
		t.Run(name, func(t *testing.T) {
			scenario(t, idlePool, func(w *world, c *modelChain) {
				liar := w.threeEndpoints(c)
				w.run(10 * time.Second)
				liar.importBlock(c.seal(c.open(c.head)), c.final)
				liar.frozen = true
				w.run(1200 * time.Millisecond)
				end(liar)
				w.run(2 * blockTime)
				since := w.now
				w.send(c)
				require(w.now-since < 15*time.Second, "the order waited %s", w.now-since)
			})
		})
	}
}

func TestTheStoresTakeNoBalanceOnOneEndpointsWord(t *testing.T) {
	for name, hamper := range map[string]func(*node){
		"the others are prompt": func(*node) {},
		"the others are slow":   func(n *node) { n.slowBy(300 * time.Millisecond) },
		"the others are behind": func(n *node) { n.lag = 4 * blockTime },
	} {
		variant(t, name, func(w *world, c *modelChain) {
			liar := w.threeEndpoints(c)
			hamper(c.nodes[1])
			hamper(c.nodes[2])
			w.run(3 * time.Second)
			liar.tell(noBalance)
			heard := func() uint64 { return w.leader().running.ledger.Lanes()[0].Balance.Uint64() }
			c.funds[0] += 12345
			for range 60 {
				w.flow(c, 4, 250*time.Millisecond)
				require(heard() != 0, "the stores believe that the key has nothing")
			}
			w.run(25 * time.Second)
			require(heard() == c.head.balance(0), "the stores count %d wei, and the key has %d", heard(), c.head.balance(0))
		})
	}
}

// Bug 273.
func TestAnExecutorThatWakesSignsNothingOnTheBlockOfAnEndpointThatFrozeMeanwhile(t *testing.T) {
	scenario(t, publicPool, func(w *world, c *modelChain) {
		c.addNode()
		w.confirms(w.send(c))
		var specs []*order.Spec
		for i := range 100 {
			specs = append(specs, w.submitTimed(c, 9*time.Second+time.Duration(i)*25*time.Millisecond, time.Hour))
		}
		for _, e := range w.executors {
			e.pause(10 * time.Second)
		}
		w.run(1500 * time.Millisecond)
		c.nodes[1].frozen = true
		w.run(15 * time.Second)
		for _, spec := range specs {
			require(w.attempts(spec) == 0, "%s is signed", spec.Key)
		}
		c.calm()
		w.confirms(specs...)
	})
}

// Bug 275.
func TestAnExecutorWhoseClockIsBehindSignsNothingOnOldBlocks(t *testing.T) {
	scenario(t, publicPool, func(w *world, c *modelChain) {
		w.executors[0].skew = -time.Minute
		for _, r := range c.clients {
			r.skew = r.host.skew
		}
		c.nodes[0].lag = 20 * time.Second
		w.run(25 * time.Second)
		spec := w.submitPlain(c, 1)[0]
		w.run(20 * time.Second)
		require(w.attempts(spec) == 0, "it is signed")
		c.calm()
		w.confirms(spec)
	})
}

// Bug 235.
func TestAnEndpointsOldBalanceCausesNoSecondTopUp(t *testing.T) {
	scenario(t, publicPool, func(w *world, c *modelChain) {
		liar := w.threeEndpoints(c)
		c.nodes[1].slowBy(120 * time.Millisecond)
		c.nodes[2].slowBy(120 * time.Millisecond)
		w.run(3 * time.Second)
		liar.tell(lostTransfers)
		c.setBalance(0, 0)
		w.awaitPaid(c, topUpTarget)
	}, withTreasury(5000*milli))
}

// Bug 223.
func TestNoCallIsSentAgainOnOneEndpointsWordThatItsConditionHolds(t *testing.T) {
	for name, hamper := range map[string]func(*node){
		"the others are down": outages["it is down"],
		"the others are slow": func(n *node) { n.slowBy(600 * time.Millisecond) },
	} {
		variant(t, name, func(w *world, c *modelChain) {
			liar := w.threeEndpoints(c)
			w.movePrice(c, 5)
			c.shunned = calls
			spec := w.newOrder(c, 0)
			spec.GasLimit, spec.Preconditions = 100_000, []order.Condition{*priceIs(order.Ne, 4)}
			w.submit(spec)
			w.awaitAttempts(spec, 1)
			hamper(c.nodes[1])
			hamper(c.nodes[2])
			liar.tell(wrongPrice)
			w.movePrice(c, 4)
			w.run(1500 * time.Millisecond)
			c.emptyPools()
			c.shunned = nil
			w.run(40 * time.Second)
			c.calm()
			w.fails(order.PreconditionFailed, spec)
		})
	}
}

// Bug 310.
func TestNoOrderShowsAnOutcomeOrFeeThatOnlyOneEndpointGives(t *testing.T) {
	for name, hamper := range map[string]func(*node){
		"the others are down":   outages["it is down"],
		"the others are slow":   func(n *node) { n.slowBy(300 * time.Millisecond) },
		"the others are behind": func(n *node) { n.lag = 4 * blockTime },
	} {
		for _, l := range []lie{wrongStatus, wrongFee} {
			story := func(w *world, c *modelChain) {
				liar := w.threeEndpoints(c)
				c.shunned = calls
				spec := w.send(c)
				hamper(c.nodes[1])
				hamper(c.nodes[2])
				w.run(3 * time.Second)
				liar.tell(l)
				c.shunned = nil
				var read []*order.Order
				for range 200 {
					w.ask(wire.Request{Get: &wire.Get{Key: spec.Key}}, func(reply *wire.Reply) bool {
						read = append(read, reply.Page()...)
						return true
					})
					w.run(100 * time.Millisecond)
				}
				c.calm()
				w.confirms(spec)
				w.settle()
				w.requireOnlyTruthsTold(w.order(spec), read)
			}
			variant(t, string(l)+"/"+name, story)
			throughGuard(t, "guarded/"+string(l)+"/"+name, story)
		}
	}
}

// requireOnlyTruthsTold holds what was read and streamed of an order against its end, on a chain without reorgs.
func (w *world) requireOnlyTruthsTold(end *order.Order, read []*order.Order) {
	paid := end.PaidBefore()
	isTrue := func(in *order.Inclusion) bool {
		isATry := slices.ContainsFunc(end.Tries, func(try order.Try) bool { return reflect.DeepEqual(in, &try.Inclusion) })
		return in == nil || in.Outcome == 0 || isATry || reflect.DeepEqual(in, end.Inclusion)
	}
	for _, o := range read {
		require(isTrue(o.Inclusion) && !paid.Lt(new(o.PaidBefore())), "it showed %+v, and ends with %+v", o.Inclusion, end.Inclusion)
		for _, try := range o.Tries {
			require(isTrue(&try.Inclusion), "a try showed %+v", try.Inclusion)
		}
	}
	for _, e := range w.clients.events {
		require(e.Key != end.Spec.Key || isTrue(e.Mined), "an event showed %+v, and it ends with %+v", e.Mined, end.Inclusion)
	}
}

func TestAnOrderShowsAsIncludedOnceASecondEndpointGivesItsReceipt(t *testing.T) {
	scenario(t, publicPool, func(w *world, c *modelChain) {
		w.threeEndpoints(c)
		c.nodes[1].lag, c.nodes[2].lag = 4*blockTime, 4*blockTime
		w.run(3 * time.Second)
		spec := w.send(c)
		w.awaitState(order.Included, spec)
		for _, want := range []order.State{order.Sent, order.Included} {
			var shown order.State
			w.ask(wire.Request{Get: &wire.Get{Key: spec.Key}}, func(reply *wire.Reply) bool {
				shown = reply.Page()[0].State
				return true
			})
			w.run(6 * blockTime)
			require(shown == want, "it shows as %s, and not %s", shown, want)
		}
	}, farFromFinal)
}
