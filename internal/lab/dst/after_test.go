package dst

import (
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
	}
	return slices.ContainsFunc(line, func(p *record) bool {
		first := slices.IndexFunc(p.versions, hadSucceeded)
		return first >= 0 && slices.ContainsFunc(p.versions[first:], func(v *order.Order) bool { return !hadSucceeded(v) && (v.Failure != nil || v.Inclusion != nil) })
	})
}

func TestAfter(t *testing.T) {
	pair := func(w *world, c *modelChain) (entry, exit *order.Spec) {
		entry, exit = w.newOrder(c, 0), w.newOrder(c, 0)
		exit.After, exit.Preconditions = entry.Key, []order.Condition{*condition(readPosition, 0, order.Eq, 1)}
		return entry, exit
	}
	threeLanes := func(name string, story func(*world, *modelChain)) {
		t.Run(name, func(t *testing.T) { scenario(t, publicPool, story, threeKeys) })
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
