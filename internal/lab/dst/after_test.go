package dst

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// sometimesFollow makes a new order depend on the last of its tag, whatever became of that.
func (w *world) sometimesFollow(spec *order.Spec) {
	if !w.chance(0.12) {
		return
	}
	for _, earlier := range slices.Backward(w.clients.specs) {
		if earlier.Key != spec.Key && tagOf(earlier) == tagOf(spec) {
			spec.After = earlier.Key
			return
		}
	}
}

func hadSucceeded(o *order.Order) bool {
	return o.Inclusion != nil && o.Inclusion.Outcome == order.CallSucceeded
}

// auditAfter holds an order's first signature to what it was to follow.
func (k *checker) auditAfter(r *record, checked *block) {
	o := r.order()
	if o.Spec.After == "" {
		return
	}
	k.w.counts["signed after another"]++
	p := k.newest(k.record(o.Spec.After)).order()
	require(p != nil && hadSucceeded(p), "%s is signed before %s has succeeded", r.key, o.Spec.After)
	if p.Adoption != nil {
		return
	}
	c := k.w.chain(p.Spec.ChainID)
	require(p.State == order.Confirmed || c.AfterIncluded, "%s is signed before %s is final", r.key, p.Spec.Key)
	require(p.Spec.ChainID != o.Spec.ChainID || consumed(checked, p) || c.undid(p), "%s is checked at a block without %s", r.key, p.Spec.Key)
	require(p.State == order.Confirmed || p.Slot().Lane == o.Slot().Lane, "a reorg could put %s before %s", r.key, p.Spec.Key)
	mined := c.blocks[p.Inclusion.Block.Hash].receipt(p.Signer, p.Nonce)
	require(mined != nil && !mined.reverted && !mined.noop() || c.misled, "%s is signed on a false report of %s", r.key, p.Spec.Key)
}

// lostPrerequisite reports whether what an order was to follow has failed or, if the order was signed, has been undone.
func (k *checker) lostPrerequisite(o *order.Order) bool {
	line := k.line(k.record(o.Spec.After))
	if p := line[len(line)-1].order(); !o.HasSlot() {
		return p != nil && p.State == order.Failed
	} else if o.Ended() && p.State == order.Failed {
		return true
	}
	return slices.ContainsFunc(line, func(p *record) bool {
		first := slices.IndexFunc(p.versions, hadSucceeded)
		return first >= 0 && slices.ContainsFunc(p.versions[first:], func(v *order.Order) bool { return !hadSucceeded(v) && (v.Failure != nil || v.Inclusion != nil) })
	})
}

// auditRelease holds a no-op, as it first reaches a chain, against the signed calls that it would let run without their prerequisite.
// Each must have had its own no-op sent before or, on a sequencer, have had time to be dropped.
func (k *checker) auditRelease(c *modelChain, noop *transaction) {
	id := order.LaneID{ChainID: c.ID, Signer: noop.from}
	p := k.at(order.Slot{Lane: id, Nonce: noop.nonce})
	if p == nil || noop.outside || slices.ContainsFunc(c.seen[p.Slot()], func(tx *transaction) bool { return tx != noop && tx.noop() }) {
		return
	}
	first := slices.IndexFunc(p.Attempts, func(a order.Attempt) bool { return a.Kind == order.Noop })
	for nonce := noop.nonce + 1; first >= 0 && nonce < k.lane(id).Next; nonce++ {
		d := k.at(order.Slot{Lane: id, Nonce: nonce})
		if d == nil || d.Spec.After != order.FirstKey(p.Spec.Key) {
			continue
		}
		stoppedAt := k.w.signatureAt(p.Attempts[first].Signature[:]).proposed
		// A no-op that was signed before the later call may have been on its way.
		if d.Dependency == order.Met || d.Ended() || p.Ended() || stoppedAt <= k.w.signatureAt(d.Attempts[0].Signature[:]).proposed {
			continue
		}
		k.w.counts["no-ops ahead of a dependent"]++
		// Nodes may have refused or lost its no-op for 10 s.
		displaced := slices.ContainsFunc(c.seen[d.Slot()], (*transaction).noop) || k.w.now-stoppedAt >= 10*time.Second
		if c.sequencer {
			// An endpoint may sit on a send for longer than its sender waits.
			displaced = k.w.now-stoppedAt >= 4*sequencerHold || !slices.ContainsFunc(c.seen[d.Slot()], func(tx *transaction) bool { return !tx.noop() && k.w.now-tx.sent < sequencerHold })
		}
		require(displaced, "the no-op of %s goes out while the call of %s may wait behind it", p.Spec.Key, d.Spec.Key)
	}
}

// auditTurn requires a confirmed order to say whether it ran without its prerequisite.
func (k *checker) auditTurn(c *modelChain, o *order.Order) {
	if o.Spec.After == "" || o.State != order.Confirmed || o.Adoption != nil || c.undid(o) ||
		slices.ContainsFunc(k.line(k.record(o.Spec.After)), func(p *record) bool { return c.undid(p.order()) }) {
		return
	}
	k.auditItsTurn(o)
}

func (k *checker) auditItsTurn(o *order.Order) {
	inTurn := slices.ContainsFunc(k.line(k.record(o.Spec.After)), func(p *record) bool {
		return p.order().State == order.Confirmed || hadSucceeded(p.order())
	})
	if o.Dependency == order.OutOfTurn {
		k.w.counts["ran out of turn"]++
		// Only a later try, or a call that was mined again, can have succeeded since.
		p := k.record(o.Spec.After).order()
		inTurn = p.State != order.Confirmed || len(p.Tries) > 0 || k.ranAgainAfter(p, o)
	}
	require(inTurn, "%s says wrongly whether it ran out of turn: %d", o.Spec.Key, o.Dependency)
}

// ranAgainAfter reports whether the reorg of a final block undid p, and its own chain had not mined it again before o ran.
func (k *checker) ranAgainAfter(p, o *order.Order) bool {
	its, head := k.w.chain(p.Spec.ChainID), k.w.chain(o.Spec.ChainID).head
	return its.undid(p) && consumed(head, o) && (!consumed(its.head, p) || !ranBefore(its.head.consumer(p), p, head.consumer(o), o))
}

// ranBefore takes two orders and their blocks. A fork mines all its blocks at one time, so only two chains are compared by that.
func ranBefore(its *block, p *order.Order, others *block, o *order.Order) bool {
	if p.Spec.ChainID != o.Spec.ChainID {
		return its.minedAt < others.minedAt
	}
	place := func(b *block, o *order.Order) int {
		return slices.IndexFunc(b.receipts, func(r *receipt) bool { return r.from == o.Signer && r.nonce == o.Nonce })
	}
	return its.Number < others.Number || its == others && place(its, p) < place(others, o)
}

func goingEarly(w *world) { w.afterIncluded = true }

// sequencerHold is how long a sequencer keeps a call whose nonce is ahead.
const sequencerHold = time.Second

// guardedPair returns an entry that needs the price to stay where it is, and an exit after it that needs nothing.
func (w *world) guardedPair(c *modelChain) (entry, exit *order.Spec) {
	entry, exit = w.newOrder(c, 0), w.newOrder(c, 0)
	entry.Preconditions, exit.After = []order.Condition{*priceIs(order.Gte, c.price)}, entry.Key
	return entry, exit
}

// undoPrerequisite lets a reorg take an entry away, and its precondition with it, as soon as its exit is signed.
func undoPrerequisite(w *world, c *modelChain) {
	entry, exit := w.guardedPair(c)
	w.submit(entry, exit)
	var watch func()
	watch = func() {
		if o := w.order(exit); w.healed || o.Ended() {
			return
		} else if !o.HasSlot() {
			w.after(c.BlockTime/2, watch)
			return
		}
		c.price--
		c.reorg(finalityBlocks, w.chance(0.2))
	}
	watch()
}

func TestAnOrderDoesNotRunWhenAReorgUndoesItsPrerequisite(t *testing.T) {
	// strand leaves the last order's call with the nodes, and has them forget the others.
	strand := func(w *world, c *modelChain, specs ...*order.Spec) {
		last := specs[len(specs)-1]
		c.shunned = func(tx *transaction) bool { return bytes.Equal(tx.call.Data, last.Call.Data) }
		w.submit(specs...)
		w.awaitAttempts(last, 1)
		c.price--
		c.reorg(finalityBlocks, false)
		c.shunned = nil
		if o := w.order(last); c.sequencer {
			w.after(sequencerHold, func() { delete(c.nodes[0].pool[keyOf(o.Signer)], o.Nonce) })
		}
	}
	for _, f := range []flavour{publicPool, privatePool, sequencer} {
		t.Run(f.name+", and the entry's precondition", func(t *testing.T) {
			scenario(t, f, func(w *world, c *modelChain) {
				entry, exit := w.guardedPair(c)
				strand(w, c, entry, exit)
				w.fails(order.PreconditionFailed, entry)
				w.fails(order.DependencyFailed, exit)
				w.confirms(w.send(c))
			}, goingEarly)
		})
		t.Run(f.name+", two orders back and with a new holder", func(t *testing.T) {
			scenario(t, f, func(w *world, c *modelChain) {
				entry, exit := w.guardedPair(c)
				last := w.newOrder(c, 0)
				last.After = exit.Key
				strand(w, c, entry, exit, last)
				w.await("the entry's no-op", func() bool { return w.order(entry).Failure != nil })
				w.restartExecutors()
				w.fails(order.DependencyFailed, exit)
				w.fails(order.DependencyFailed, last)
			}, goingEarly)
		})
		t.Run(f.name+", which is sent again and reverts", func(t *testing.T) {
			scenario(t, f, func(w *world, c *modelChain) {
				entry, exit := w.guardedPair(c)
				entry.Preconditions, entry.Call = nil, w.call(trade, 0, int8(c.price))
				entry.SkipSimulate, entry.GasLimit = true, tradeGas
				w.submit(entry, exit)
				w.awaitState(order.Included, exit)
				c.price--
				c.reorg(finalityBlocks, false)
				w.fails(order.Reverted, entry)
				w.fails(order.DependencyFailed, exit)
			}, goingEarly)
		})
	}
}

// The lane sends an earlier no-op, and then waits for over 10 s at the entry, whose trigger has turned false.
func TestTheWaitToDisplaceAnExitBeginsWhenItsNoopCanBeSent(t *testing.T) {
	scenario(t, publicPool, func(w *world, c *modelChain) {
		c.shunned = everything
		earlier := w.send(c)
		w.cancel(earlier.Key)
		w.await("a no-op", func() bool { return w.order(earlier).Newest().Kind == order.Noop })
		entry, exit := w.guardedPair(c)
		entry.Trigger, entry.Preconditions = &entry.Preconditions[0], nil
		w.submit(entry, exit)
		w.awaitAttempts(entry, 1)
		c.shunned = func(tx *transaction) bool { return bytes.Equal(tx.call.Data, exit.Call.Data) }
		w.awaitAttempts(exit, 1)
		c.price--
		c.reorg(finalityBlocks, false)
		c.shunned = nil
		w.run(time.Second)
		w.cancel(exit.Key)
		c.reorg(finalityBlocks, false)
		w.fills(c, 3, w.now)
		require(w.order(exit).State != order.Confirmed, "the exit has run")
		w.cancel(entry.Key)
	}, goingEarly)
}

func TestMinersCannotRunAnOrderWithoutItsPrerequisiteByDefault(t *testing.T) {
	scenario(t, publicPool, func(w *world, c *modelChain) {
		entry, exit := w.guardedPair(c)
		entry.Call = w.call(trade, 0, int8(c.price))
		w.submit(entry, exit)
		w.awaitState(order.Included, entry)
		w.run(blockTime)
		c.price--
		c.reorg(finalityBlocks, true)
		w.fails(order.Reverted, entry)
		w.fails(order.DependencyFailed, exit)
		require(!w.order(exit).HasSlot(), "it was signed")
	}, func(w *world) { w.afterIncluded = false })
}

func TestAnOrderThatGoesEarlySaysSoIfMinersTakeBothCallsAgain(t *testing.T) {
	scenario(t, publicPool, func(w *world, c *modelChain) {
		entry, exit := w.guardedPair(c)
		entry.Call = w.call(trade, 0, int8(c.price))
		w.submit(entry, exit)
		w.awaitState(order.Included, exit)
		require(w.order(exit).Dependency != order.OutOfTurn, "it says so too early")
		c.price--
		c.reorg(finalityBlocks, true)
		w.fails(order.Reverted, entry)
		w.confirms(exit)
		require(w.order(exit).Dependency == order.OutOfTurn, "it does not say so")
	}, goingEarly)
}

func TestAfter(t *testing.T) {
	pair := func(w *world, c *modelChain) (entry, exit *order.Spec) {
		entry, exit = w.newOrder(c, 0), w.newOrder(c, 0)
		exit.After, exit.Preconditions = entry.Key, []order.Condition{*condition(readPosition, 0, order.Eq, 1)}
		return entry, exit
	}
	threeLanes := func(name string, story func(*world, *modelChain)) {
		t.Run(name, func(t *testing.T) { scenario(t, publicPool, story, threeKeys, goingEarly) })
	}
	threeLanes("sees the effect of the order behind it in its batch", func(w *world, c *modelChain) {
		entry, exit := pair(w, c)
		w.submit(exit, entry)
		w.awaitState(order.Sent, exit)
		require(w.order(entry).State == order.Included, "it waited until the entry was %s", w.order(entry).State)
		w.confirms(entry, exit)
	})
	threeLanes("outlasts an election and a reorg of both", func(w *world, c *modelChain) {
		entry, exit := pair(w, c)
		c.shunned = calls
		w.submit(exit, entry)
		w.awaitState(order.Sent, entry)
		w.leader().kill()
		w.run(2 * time.Second)
		c.shunned = nil
		w.awaitState(order.Included, exit)
		c.reorg(finalityBlocks-1, true)
		w.confirms(entry, exit)
	})
	threeLanes("leaves the entry's drained lane once the entry is final", func(w *world, c *modelChain) {
		entry, exit := pair(w, c)
		w.submit(entry, exit)
		w.awaitState(order.Sent, entry)
		w.configure(wire.Configure{Lane: w.order(entry).Slot().Lane, Mode: order.Draining})
		w.confirms(exit)
		require(w.order(exit).Signer != w.order(entry).Signer, "it was signed before the lane was drained")
	})
	threeLanes("fails on its own false check before the entry is final", func(w *world, c *modelChain) {
		entry, exit := pair(w, c)
		exit.Preconditions[0].Op, exit.MinBlock = order.Ne, c.head.Number
		w.submit(entry, exit)
		w.fails(order.PreconditionFailed, exit)
		require(w.order(entry).State == order.Included, "it waited until the entry was %s", w.order(entry).State)
	})
}

func TestAnUndoneExitIsSentAgainOnlyBehindItsEntry(t *testing.T) {
	for name, pace := range map[string]time.Duration{"quick blocks": blockTime, "slow blocks": 12 * time.Second} {
		t.Run(name, func(t *testing.T) {
			pacedScenario(t, publicPool, pace, func(w *world, c *modelChain) {
				entry, exit := w.newOrder(c, 0), w.newOrder(c, 0)
				entry.Signer, exit.Signer, exit.After = new(keyAddress(1)), new(keyAddress(0)), entry.Key
				w.submit(entry, exit)
				w.confirms(entry, exit)
				w.undo(c, entry, false)
				for _, undone := range []bool{true, false} {
					w.await("the new ends", func() bool { return (w.order(exit).Amends != nil) == undone })
				}
				first, second := w.order(entry), w.order(exit)
				require(second.State == order.Confirmed && second.Dependency != order.OutOfTurn && first.Inclusion.Block.Number < second.Inclusion.Block.Number,
					"the entry is in block %d, and the exit is %s in %d", first.Inclusion.Block.Number, second.State, second.Inclusion.Block.Number)
			}, func(w *world) { w.keys = 2 })
		})
	}
}

func TestAnUndoneExitWhoseEntryCannotBeSentHoldsItsLaneForUnderAMinute(t *testing.T) {
	scenario(t, publicPool, func(w *world, c *modelChain) {
		entry, exit := w.newOrder(c, 0), w.newOrder(c, 0)
		entry.Signer, exit.Signer, exit.After = new(keyAddress(1)), new(keyAddress(0)), entry.Key
		w.submit(entry, exit)
		w.confirms(entry, exit)
		c.funds[1] = 0
		w.undo(c, entry, false)
		w.run(time.Minute)
		require(c.head.nonces[1] == w.order(entry).Nonce, "the entry has been mined")
		require(c.head.nonces[0] > w.order(exit).Nonce && w.order(exit).State == order.Failed, "the exit is %s, and its lane at nonce %d", w.order(exit).State, c.head.nonces[0])
		c.funds[1] = usualFunds
	}, func(w *world) { w.keys = 2 })
}

func TestAnUndoneExitWhoseAdoptedEntryIsUnfundedHoldsItsLaneForUnderAMinute(t *testing.T) {
	scenario(t, publicPool, func(w *world, c *modelChain) {
		entry, exit := w.newOrder(c, 0), w.newOrder(c, 0)
		entry.Trigger, exit.Signer, exit.After = priceIs(order.Eq, 1), new(keyAddress(0)), entry.Key
		w.submit(entry, exit)
		w.run(time.Second)
		byHand := c.meddle(1, entry.Call)
		adopt := wire.Adopt{Key: entry.Key, Hash: byHand.hash, Indexed: true}
		w.ask(wire.Request{Recover: &wire.Recover{Adopt: []wire.Adopt{adopt}}}, func(*wire.Reply) bool { return w.order(entry).Ended() })
		w.await("the adoption", func() bool { return w.order(entry).Ended() })
		w.resume(c)
		w.configure(wire.Configure{Lane: w.lanes[1], Mode: order.Active})
		w.confirms(exit)
		c.funds[1] = 0
		w.undo(c, entry, false)
		w.run(time.Minute)
		require(c.head.nonces[1] == byHand.nonce, "the entry's nonce has been used")
		require(c.head.nonces[0] > w.order(exit).Nonce && w.order(exit).State == order.Failed, "the exit is %s, and its lane at nonce %d", w.order(exit).State, c.head.nonces[0])
		c.funds[1], c.refuses = usualFunds, everything
		for _, n := range c.nodes {
			n.pool[1][byHand.nonce] = byHand
		}
		w.await("the entry's new end", func() bool { return w.order(entry).Amends == nil })
		c.refuses = nil
	}, func(w *world) { w.keys = 2 })
}

// undoneBehind leaves an undone exit that waits for its entry, while nodes refuse some transactions.
func (w *world) undoneBehind(c *modelChain, refused func(*transaction) bool) (exit *order.Spec) {
	entry, exit := w.newOrder(c, 0), w.newOrder(c, 0)
	entry.Signer, exit.Signer, exit.After = new(keyAddress(1)), new(keyAddress(0)), entry.Key
	w.submit(entry, exit)
	w.confirms(entry, exit)
	c.refuses = refused
	w.undo(c, entry, false)
	return exit
}

func TestAnOutageOfSendsCostsNoUndoneExit(t *testing.T) {
	scenario(t, publicPool, func(w *world, c *modelChain) {
		exit := w.undoneBehind(c, everything)
		w.run(36 * time.Second)
		c.refuses = nil
		w.await("its new end", func() bool { return w.order(exit).Amends == nil })
		require(w.order(exit).State == order.Confirmed, "it has failed: %+v", w.order(exit).Failure)
	}, func(w *world) { w.keys = 2 })
}

// Nodes refuse all that the entry's address sends, its no-op too.
func TestAnUndoneExitBehindABannedAddressHoldsItsLaneForUnderAMinute(t *testing.T) {
	scenario(t, publicPool, func(w *world, c *modelChain) {
		w.beyondRemedy = true
		exit := w.undoneBehind(c, func(tx *transaction) bool { return tx.from == keyAddress(1) })
		w.run(time.Minute)
		require(c.head.nonces[0] > w.order(exit).Nonce, "its nonce is a gap")
		c.refuses = nil
	}, func(w *world) { w.keys = 2 })
}
