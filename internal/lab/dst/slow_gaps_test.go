package dst

import (
	"fmt"
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/order"
)

// Bug 223.
func TestLostCallsAreSentAgainBesideSlowEndpoints(t *testing.T) {
	for _, slow := range []int{1, 2} {
		for _, delay := range []time.Duration{600 * time.Millisecond, 1500 * time.Millisecond} {
			variant(t, fmt.Sprintf("%d of %d take %s", slow, slow+1, delay), lostBesideSlow(slow, delay, (*world).runsWithoutNoop))
		}
	}
}

// Bug 311. No check is quick enough for a resend, so they get no-ops.
func TestLostCallsLeaveNoGapBesideAVerySlowEndpoint(t *testing.T) {
	scenario(t, publicPool, lostBesideSlow(1, 4*time.Second, (*world).runsUncharged))
}

// lostBesideSlow has the pools lose ten sound calls, while all endpoints but one are slow.
func lostBesideSlow(slow int, delay time.Duration, run func(*world, ...*order.Spec)) func(*world, *modelChain) {
	return func(w *world, c *modelChain) {
		for range slow {
			c.addNode()
		}
		w.confirms(w.send(c))
		c.shunned = calls
		specs := w.submitPlain(c, 10)
		w.awaitState(order.Sent, specs...)
		for _, n := range c.nodes[:slow] {
			n.slowBy(delay)
		}
		w.run(3 * time.Second)
		c.emptyPools()
		c.shunned = nil
		w.fills(c, 11, w.now)
		c.calm()
		run(w, specs...)
	}
}

// Bug 232.
func TestALineOfShunnedCallsIsClearedThoughTheirChecksFail(t *testing.T) {
	for name, bar := range map[string]func(*modelChain){
		"their source is down":     func(c *modelChain) { c.source.gone = "prices" },
		"their triggers are false": func(c *modelChain) { c.price-- },
	} {
		variant(t, name, func(w *world, c *modelChain) {
			w.movePrice(c, 5)
			c.shunned = calls
			line := make([]*order.Spec, 12)
			for i := range line {
				line[i] = w.newOrder(c, 0)
				line[i].Trigger, line[i].Preconditions = priceIs(order.Gt, 4), []order.Condition{*priceIs(order.Gt, 0)}
				line[i].Preconditions[0].Probe.Append = &order.Feed{Source: "prices", ID: "a"}
			}
			w.submit(line...)
			w.awaitState(order.Sent, line...)
			c.halted = true
			w.run(time.Minute) // They no longer count as fired.
			c.halted = false
			bar(c)
			w.fills(c, order.Nonce(len(line)), w.now)
			c.source.gone, c.price, c.shunned = "", 5, nil
			w.confirms(line...)
		})
	}
}

// Bug 310.
func TestAStuckLineIsClearedWhileOneEndpointOfTwoIsLateWithReceipts(t *testing.T) {
	for _, late := range []time.Duration{time.Second, 3 * time.Second, 4500 * time.Millisecond, 7 * time.Second, time.Hour} {
		t.Run(late.String(), func(t *testing.T) {
			scenario(t, publicPool, func(w *world, c *modelChain) {
				c.addNode()
				w.confirms(w.send(c))
				c.nodes[1].receiptsTake = late
				c.shunned = func(tx *transaction) bool { return calls(tx) && tx.from == keyAddress(0) }
				sendBy := func(key int) *order.Spec {
					spec := w.newOrder(c, 0)
					spec.Signer = new(keyAddress(key))
					w.submit(spec)
					return spec
				}
				const stuck = 8
				since, end := w.now, c.head.nonces[0]+stuck
				var line []*order.Spec
				for range stuck {
					line = append(line, sendBy(0))
				}
				for ; c.head.nonces[0] < end && w.now-since < gapLimit; w.run(time.Second) {
					sendBy(1)
				}
				t.Logf("with receipts %s late it took %s", late, w.now-since)
				require(c.head.nonces[0] >= end, "the gap at %d is open after %s", c.head.nonces[0], gapLimit)
				c.nodes[1].receiptsTake, c.shunned = 0, nil
				w.confirms(line...)
			}, func(w *world) { w.executorCount, w.keys = 3, 2 })
		})
	}
}

// Bug 333.
func TestABumpBesideASlowEndpoint(t *testing.T) {
	for _, delay := range []time.Duration{600 * time.Millisecond, 1500 * time.Millisecond} {
		underpriced := func(w *world, c *modelChain) *order.Spec {
			c.addNode()
			w.confirms(w.send(c))
			spec := w.newOrder(c, 0)
			spec.Preconditions, c.tipFloor = []order.Condition{*priceIs(order.Gte, c.price)}, 10*usualTip
			w.submit(spec)
			w.awaitAttempts(spec, 1)
			c.nodes[1].slowBy(delay)
			return spec
		}
		variant(t, "is signed, with "+delay.String(), func(w *world, c *modelChain) {
			spec := underpriced(w, c)
			w.fills(c, 2, w.now)
			c.calm()
			w.runsWithoutNoop(spec)
		})
		variant(t, "is not signed on the quick one's word, with "+delay.String(), func(w *world, c *modelChain) {
			underpriced(w, c)
			c.price--
			c.nodes[0].tell(wrongPrice)
			w.run(20 * time.Second)
			require(count(c.seen[order.Slot{Lane: c.laneOf(0), Nonce: 1}], calls) == 1, "it was bumped on a false precondition")
		})
	}
}
