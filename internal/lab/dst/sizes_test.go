package dst

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/lab/carried"
	"github.com/kestrel-perps/kestrel/internal/order"
)

// membersOf returns how many a transaction carries.
func membersOf(tx *transaction) int {
	carrier, err := carried.Decode(tx.call.Data)
	if err != nil {
		return 0
	}
	return len(carrier.Members)
}

// mayBeTooLarge reports whether an order is a carrier of several members, and blocks have lately ignored it, or such a one that it has stood behind.
func (k *checker) mayBeTooLarge(c *modelChain, o *order.Order) bool {
	hasCompany := func(o *order.Order) bool { return o != nil && o.IsCarrier() && len(o.Manifest.Members) > 1 }
	wasOpen := func(nonce order.Nonce) bool {
		return c.since(o, func(b *block) bool { return b.nonces[keyOf(o.Signer)] <= nonce })
	}
	for slot := o.Slot(); hasCompany(o) && k.at(slot) != nil && wasOpen(slot.Nonce); slot.Nonce-- {
		if hasCompany(k.at(slot)) && c.latelyIgnored(k.at(slot)) {
			return true
		}
	}
	return false
}

// latelyIgnored reports whether two blocks have left out a call that has stood first in its lane for 3 s, and one within a minute had the gas for it.
func (c *modelChain) latelyIgnored(o *order.Order) bool {
	skips, hadRoom, stoodFrom := 0, false, c.w.signatureAt(o.Attempts[0].Signature[:]).proposed
	c.since(o, func(b *block) bool {
		hadIt := slices.ContainsFunc(o.Attempts, func(a order.Attempt) bool {
			tx := c.transactions[a.Hash]
			return tx != nil && tx.arrived < b.minedAt
		})
		if hadIt && b.nonces[keyOf(o.Signer)] == o.Nonce {
			if skips++; skips == 1 {
				stoodFrom = max(stoodFrom, b.parent.minedAt)
			}
			hadRoom = hadRoom || b.GasUsed+o.Spec.GasLimit <= b.GasLimit && c.w.now-b.minedAt < time.Minute
		}
		return false
	})
	return skips >= 2 && hadRoom && c.w.now-stoodFrom >= 3*time.Second
}

// roomy lets a lane take a whole burst.
func roomy(w *world) { w.inFlight = 64 }

// slicesOf submits orders that expire in 20 s.
func (w *world) slicesOf(c *modelChain, count int) []*order.Spec {
	specs := make([]*order.Spec, count)
	for i := range specs {
		specs[i] = w.newOrder(c, 0)
		specs[i].ExpiresAt = w.wall().Add(20 * time.Second)
	}
	w.submit(specs...)
	return specs
}

// largestCompany returns the most members of any carrier that was signed for some orders.
func (w *world) largestCompany(specs []*order.Spec) (most int) {
	for _, spec := range specs {
		for _, s := range w.seats(spec) {
			most = max(most, len(s.carrier.seats))
		}
	}
	return most
}

// burst confirms 200 orders, and returns their largest company.
func (w *world) burst(c *modelChain) int {
	specs := w.submitPlain(c, 200)
	w.confirms(specs...)
	return w.largestCompany(specs)
}

// usualCompany is that of a second burst. A first one's carriers are sized by a guess of their gas.
func (w *world) usualCompany(c *modelChain) int {
	w.burst(c)
	return w.burst(c)
}

// Bug 505.
func TestOrdersDoNotExpireOnAChainThatTakesOnlySmallCarriers(t *testing.T) {
	limits := map[string]func(*transaction) bool{
		"bytes":        func(tx *transaction) bool { return len(tx.call.Data) > 2500 },
		"fewer bytes":  func(tx *transaction) bool { return len(tx.call.Data) > 1000 },
		"gas":          func(tx *transaction) bool { return tx.fees.Gas > 3_000_000 },
		"lone members": func(tx *transaction) bool { return membersOf(tx) > 1 },
	}
	shows := map[string]func(*modelChain, func(*transaction) bool){
		"never mined": func(c *modelChain, over func(*transaction) bool) { c.shunned = over },
		"refused":     func(c *modelChain, over func(*transaction) bool) { c.refuses = over },
	}
	for limit, over := range limits {
		for how, show := range shows {
			for _, keys := range []int{1, maxKeys} {
				t.Run(fmt.Sprint(limit, "/", how, "/", keys, " keys"), func(t *testing.T) {
					pacedScenario(t, publicPool, time.Second, func(w *world, c *modelChain) {
						w.confirms(w.send(c))
						show(c, over)
						var specs []*order.Spec
						for range 6 {
							specs = append(specs, w.slicesOf(c, 100)...)
							w.run(8 * time.Second)
						}
						w.confirms(specs...)
						require(w.counts["carriers' attempts: noop"] > 0, "no carrier met the limit")
					}, guarded, roomy, withKeys(keys))
				})
			}
		}
	}
}

func TestALearntSizeHoldsAndThenGrowsBack(t *testing.T) {
	pacedScenario(t, publicPool, time.Second, func(w *world, c *modelChain) {
		usual := w.usualCompany(c)
		c.shunned = func(tx *transaction) bool { return membersOf(tx) > usual*2/3 }
		w.burst(c)
		w.run(15 * time.Second) // Only what was learnt is left.
		noops := w.counts["carriers' attempts: noop"]
		require(w.burst(c) <= usual*2/3 && w.counts["carriers' attempts: noop"] == noops, "the limit was met again at once")
		c.shunned = nil
		w.run(time.Minute)
		require(w.burst(c) > usual*2/3, "carriers have stayed small")
	}, guarded, roomy, withKeys(maxKeys))
}

func TestOtherTroubleTeachesNoSize(t *testing.T) {
	for name, trouble := range map[string]func(w *world, c *modelChain, specs []*order.Spec){
		"empty blocks": func(_ *world, c *modelChain, _ []*order.Spec) { c.shunned = everything },
		"no blocks":    func(_ *world, c *modelChain, _ []*order.Spec) { c.halted = true },
		"a silent node": func(w *world, c *modelChain, specs []*order.Spec) {
			w.awaitState(order.Sent, specs[0])
			c.nodes[0].hangs = true
		},
		"a fee spike": func(_ *world, c *modelChain, _ []*order.Spec) { c.baseFee = 60 * gwei },
		"dearer tips": func(_ *world, c *modelChain, _ []*order.Spec) { c.tipFloor = 3 * usualTip },
		"full blocks": func(_ *world, c *modelChain, _ []*order.Spec) { c.mostMined = 1 },
		"a hostile member": func(_ *world, c *modelChain, specs []*order.Spec) {
			c.shunned = func(tx *transaction) bool { return carries(tx, specs[7]) }
		},
	} {
		t.Run(name, func(t *testing.T) {
			pacedScenario(t, publicPool, time.Second, func(w *world, c *modelChain) {
				usual := w.usualCompany(c)
				specs := w.submitPlain(c, 400)
				trouble(w, c, specs)
				w.run(21 * time.Second)
				c.calm()
				c.mostMined = 0
				w.confirms(specs...)
				after := w.burst(c)
				require(after > usual*2/3, "carriers had %d members, and now have %d", usual, after)
			}, guarded, roomy, withKeys(maxKeys))
		})
	}
}

func carries(tx *transaction, spec *order.Spec) bool {
	carrier, err := carried.Decode(tx.call.Data)
	return err == nil && slices.ContainsFunc(carrier.Members, func(m carried.Member) bool { return slices.Equal(m.Call.Data, spec.Call.Data) })
}

func TestACarrierThatWasMinedLateExcusesNoLaterOnesEarlyNoop(t *testing.T) {
	pacedScenario(t, publicPool, time.Second, func(w *world, c *modelChain) {
		until := c.head.Number + 3
		c.shunned = func(*transaction) bool { return c.head.Number < until }
		carrierOf := func(specs []*order.Spec) *order.Order {
			w.confirms(specs...)
			return w.checker.at(w.seats(specs[len(specs)-1])[0].carrier.slot)
		}
		late := carrierOf(w.submitPlain(c, 10))
		w.run(5 * time.Second)
		prompt := carrierOf(w.submitPlain(c, 10))
		require(len(prompt.Manifest.Members) > 1 && w.checker.mayBeTooLarge(c, late), "no carrier of several was ignored")
		require(!w.checker.mayBeTooLarge(c, prompt), "the checker would let the later one have a no-op at once")
	}, guarded, roomy, withKeys(1))
}

// The halves of a carrier that blocks pass over by chance may be mined with it, after receipts have changed what carriers are expected to use.
func TestACarrierThatIsMinedAfterAllTeachesNoSize(t *testing.T) {
	pacedScenario(t, publicPool, time.Second, func(w *world, c *modelChain) {
		specs, until := w.submitPlain(c, 400), c.head.Number+2
		c.shunned = func(tx *transaction) bool { return tx.from == keyAddress(1) && c.head.Number < until }
		w.confirms(specs...)
		require(w.counts["members' tries given up"] > 0, "no carrier was left")
		usual, after := w.largestCompany(specs), w.burst(c)
		require(after > usual*2/3 && w.counts["carriers' attempts: noop"] == 0, "carriers had %d members, and now have %d", usual, after)
	}, guarded, roomy, withKeys(maxKeys))
}

// Bug 616.
func TestBlocksThatComeInABurstGiveNoCarrierItsNoop(t *testing.T) {
	pacedScenario(t, publicPool, time.Second, func(w *world, c *modelChain) {
		specs := []*order.Spec{w.newOrder(c, 0), w.newOrder(c, 0)}
		w.together(c, specs...)
		for range 20 {
			c.mine(true)
			w.run(100 * time.Millisecond)
		}
		c.shunned = nil
		w.confirms(specs...)
		require(w.counts["carriers' attempts: noop"] == 0, "a carrier of 2 s got its no-op")
	}, guarded, roomy, withKeys(1))
}

// Bug 616.
func TestACarrierThatAReorgHasUndoneTeachesNoSize(t *testing.T) {
	pacedScenario(t, publicPool, time.Second, func(w *world, c *modelChain) {
		usual := w.usualCompany(c)
		from := c.head.Number
		specs := w.submitPlain(c, 10)
		w.awaitState(order.Included, specs...)
		undone := w.seats(specs[len(specs)-1])[0].carrier.slot
		c.shunned = func(tx *transaction) bool {
			return tx.from == undone.Lane.Signer && tx.nonce == undone.Nonce && calls(tx)
		}
		c.reorg(c.head.Number-from, false)
		w.run(10 * time.Second)
		c.shunned = nil
		after := w.burst(c)
		require(after > usual/2, "carriers had %d members, and now have %d", usual, after)
	}, guarded, roomy, withKeys(maxKeys))
}

// Bug 616. The halves are mined only since they offer more.
func TestACarrierThatTippedTooLittleTeachesNoSize(t *testing.T) {
	pacedScenario(t, publicPool, time.Second, func(w *world, c *modelChain) {
		first := w.burst(c)
		specs := w.submitPlain(c, 400)
		c.tipFloor = 3 * usualTip
		w.run(21 * time.Second)
		c.calm()
		w.confirms(specs...)
		after := w.burst(c)
		require(after > first/2, "carriers had %d members, and now have %d", first, after)
	}, guarded, roomy, withKeys(maxKeys))
}
