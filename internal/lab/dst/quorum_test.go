package dst

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// outages are the ways in which one endpoint stops counting. calm ends each.
var outages = map[string]func(*node){
	"it is down":           func(n *node) { n.tell(silence) },
	"it hangs":             func(n *node) { n.hangs = true },
	"it fails its canary":  func(n *node) { n.tell(zeros) },
	"its nonces are false": func(n *node) { n.tell(everyNonce) },
	"its head is stuck":    func(n *node) { n.frozen = true },
	"it is too slow":       func(n *node) { n.slowBy(1200 * time.Millisecond) },
}

// endpointsWarn reports whether an executor has a warning of a kind about a chain's endpoints, with some words in it.
func (c *modelChain) endpointsWarn(kind wire.WarningKind, words string) bool {
	return slices.ContainsFunc(c.clients, func(r *rpcClient) bool {
		return !r.dead && slices.ContainsFunc(r.warnings, func(w wire.Warning) bool { return w.Kind == kind && strings.Contains(w.Detail, words) })
	})
}

// restingStop rests until the price is under 1.
func (w *world) restingStop(c *modelChain) *order.Spec {
	w.movePrice(c, 5)
	stop := w.newOrder(c, 1)
	stop.Trigger = priceIs(order.Lt, 1)
	w.submit(stop)
	w.run(2 * time.Second)
	return stop
}

// Calls that need a bump are signed before the outage. It outlasts the time in which a blocked nonce gets its no-op.
func TestWithTwoEndpointsAnOutageIsWaitedOutAndShown(t *testing.T) {
	for _, f := range []flavour{publicPool, idlePool} {
		for name, strike := range outages {
			t.Run(f.name+"/"+name, func(t *testing.T) {
				scenario(t, f, func(w *world, c *modelChain) {
					c.addNode()
					w.confirms(w.send(c))
					stop := w.restingStop(c)
					c.tipFloor = 3 * usualTip
					signed := []*order.Spec{w.send(c), w.send(c)}
					strike(c.nodes[1])
					w.movePrice(c, 4)
					w.run(15 * time.Second)
					later := w.newOrder(c, 0)
					w.submit(later)
					w.movePrice(c, 0)
					w.run(15 * time.Second)
					for range 90 {
						require(c.endpointsWarn(wire.EndpointsTooFew, "RPC endpoint 1 "), "the wait is not shown")
						w.run(time.Second)
					}
					require(w.attempts(later)+w.attempts(stop) == 0, "a call was signed on one endpoint's word")
					c.calm()
					w.confirms(append(signed, later, stop)...)
					w.await("the warning's end", func() bool { return !c.endpointsWarn(wire.EndpointsTooFew, "") })
				})
			})
		}
	}
}

// The checker holds each signature and each end against the chain.
func TestALiarIsNotBelievedWhileTheOtherEndpointIsOut(t *testing.T) {
	for _, l := range []lie{wrongPrice, contractReverts, successes, nextNonce, earlyFinality, losingFork, wrongStatus, lostReceipts} {
		for _, name := range []string{"it is down", "it hangs", "it fails its canary"} {
			variant(t, string(l)+"/"+name, func(w *world, c *modelChain) {
				c.addNode()
				w.confirms(w.send(c))
				stop, fired := w.restingStop(c), w.newOrder(c, 2)
				fired.Trigger, fired.Preconditions = priceIs(order.Eq, 5), []order.Condition{*priceIs(order.Eq, 5)}
				mined := w.send(c)
				w.awaitState(order.Included, mined)
				c.tipFloor = 3 * usualTip
				w.submit(fired)
				w.awaitState(order.Sent, fired)
				outages[name](c.nodes[0])
				c.nodes[1].tell(l)
				specs := w.flow(c, 1, 5*time.Second)
				w.run(80 * time.Second)
				c.calm()
				w.confirms(append(specs, mined, fired)...)
				require(w.order(stop).State == order.Waiting, "the stop fired on a price that did not move")
			})
		}
	}
}

func TestAnEndpointThatHasJustMendedLeavesNoOtherToBeBelievedAlone(t *testing.T) {
	for _, l := range []lie{wrongPrice, wrongStatus, losingFork} {
		variant(t, string(l), func(w *world, c *modelChain) {
			c.addNode()
			stop := w.restingStop(c)
			c.nodes[0].tell(zeros)
			specs := w.flow(c, 10, 700*time.Millisecond)
			c.nodes[0].tell("")
			w.run(500 * time.Millisecond)
			c.nodes[1].tell(l)
			specs = append(specs, w.flow(c, 10, 3500*time.Millisecond)...)
			c.nodes[1].tell("")
			w.confirms(specs...)
			require(w.order(stop).State == order.Waiting, "the stop fired on a price that did not move")
		})
	}
}

func TestAFinalBlockThatStandsStillIsADispute(t *testing.T) {
	for name, least := range map[string]int{"by default": 0, "where one opinion is enough": 1} {
		t.Run(name, func(t *testing.T) {
			scenario(t, publicPool, func(w *world, c *modelChain) {
				c.MinEndpoints = least
				c.addNode()
				w.confirms(w.send(c))
				c.nodes[0].stuckFinal = true
				spec := w.send(c)
				w.run(90 * time.Second)
				require(w.order(spec).State == order.Included, "it is %s", w.order(spec).State)
				require(c.endpointsWarn(wire.EndpointsDisagree, "calls blocks final sooner"), "the wait is not shown")
				c.addNode()
				w.confirms(spec)
				w.await("the warning's end", func() bool { return !c.endpointsWarn(wire.EndpointsDisagree, "") })
			}, func(w *world) { w.addChain(publicPool, blockTime, 1, false) })
		})
	}
}

func TestNoopsAndResendsThatNeedNoCheckGoOnWithOneEndpointOfTwo(t *testing.T) {
	scenario(t, publicPool, func(w *world, c *modelChain) {
		c.addNode()
		w.confirms(w.send(c))
		c.shunned = func(tx *transaction) bool { return !tx.noop() }
		kept, dropped := w.newOrder(c, 0), w.newOrder(c, 0)
		kept.GasLimit, kept.SkipSimulate, kept.Preconditions = 100_000, true, nil
		w.submit(kept)
		w.awaitAttempts(kept, 1)
		dropped.ExpiresAt = w.wall().Add(20 * time.Second)
		w.submit(dropped)
		w.awaitState(order.Sent, dropped)
		c.nodes[1].tell(silence)
		w.run(5 * time.Second)
		w.crash(w.leader().host)
		w.restartExecutors()
		w.run(10 * time.Second)
		c.emptyPools()
		c.shunned = func(tx *transaction) bool { return !tx.noop() && tx.nonce != w.order(kept).Nonce }
		w.awaitState(order.Included, kept, dropped)
		w.run(10 * time.Second)
		require(!w.order(kept).Ended() && !w.order(dropped).Ended(), "an order has ended on one endpoint's word")
		c.calm()
		w.confirms(kept)
		w.fails(order.Expired, dropped)
	})
}

func TestWorkMovesToAnExecutorThatHearsBothEndpoints(t *testing.T) {
	for name, victim := range map[string]func(*world) *host{
		"the holder": (*world).holder, "the follower": func(w *world) *host { return w.follower(w.chains[0]) },
	} {
		variant(t, name, func(w *world, c *modelChain) {
			c.addNode()
			stop, deaf := w.restingStop(c), victim(w)
			for _, r := range c.clients {
				if r.host == deaf {
					r.hidden = c.nodes[1]
				}
			}
			w.run(detourLimit)
			since := w.now
			w.movePrice(c, 0)
			w.confirms(stop, w.send(c))
			require(w.now-since < 5*time.Second, "it took %s", w.now-since)
		})
	}
}

func TestWithOneOpinionAllowedAnOutageStopsNothing(t *testing.T) {
	for name, strike := range outages {
		variant(t, name, func(w *world, c *modelChain) {
			c.MinEndpoints = 1
			c.addNode()
			w.confirms(w.send(c))
			strike(c.nodes[1])
			w.confirms(w.flow(c, 8, 2*time.Second)...)
		})
	}
}

func TestAnOrderThatReadsNothingIsNotSignedOnOneEndpointsBlock(t *testing.T) {
	scenario(t, publicPool, func(w *world, c *modelChain) {
		c.addNode()
		w.confirms(w.send(c))
		c.nodes[0].tell(silence)
		c.nodes[1].tell(losingFork)
		spec := w.newOrder(c, 0)
		spec.GasLimit, spec.SkipSimulate, spec.Preconditions = 100_000, true, nil
		w.submit(spec)
		w.run(20 * time.Second)
		require(w.attempts(spec) == 0, "it is signed")
		c.calm()
		w.confirms(spec)
	})
}
