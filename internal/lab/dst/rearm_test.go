package dst

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/order"
)

// An order and its successors are a line. Clients know only its first key, and it has at most one effect.

var rearming = []order.Reason{order.PreconditionFailed, order.SimulationReverted, order.FeeLimit, order.Unincludable}

func (r *record) isSuccessor() bool { return strings.Contains(r.key, "/") }

// first returns the record of the key that began a record's line.
func (k *checker) first(r *record) *record {
	key, _, _ := strings.Cut(r.key, "/")
	return k.record(key)
}

// line returns the records of a key's line as it is saved now, oldest first.
func (k *checker) line(r *record) []*record {
	line := []*record{k.first(r)}
	for o := line[0].order(); o != nil && o.Successor != ""; o = line[len(line)-1].order() {
		line = append(line, k.record(o.Successor))
	}
	return line
}

func (k *checker) newest(r *record) *record {
	line := k.line(r)
	return line[len(line)-1]
}

// auditRearm holds an order that has just ended to the rule for successors, and tells the checker what to expect of one.
func (k *checker) auditRearm(r *record) {
	o, first := r.order(), k.first(r)
	may := o.Spec.Rearm > 0 && o.Inclusion != nil && o.Inclusion.Outcome == order.NoopMined && slices.Contains(rearming, o.Failure.Reason)
	won := o.Spec.OCO != "" && slices.ContainsFunc(k.turns[setOf(o.Spec)], func(other *record) bool { return other.order().State == order.Confirmed })
	if o.Successor == "" {
		stopped := first.cancelling || won || o.Deadline != 0 && k.w.maybePast(o.Deadline) || k.w.chain(o.Spec.ChainID).finalReorged()
		require(!may || stopped, "%s has no successor: %v", r.key, o.Failure)
		return
	}
	k.w.counts["successors"]++
	// A recovery gives back the successor of a no-op that only the lost history held.
	lostNoop := k.recovering && o.Spec.Rearm > 0 && o.Failure.Reason == order.NonceTaken && k.w.chain(o.Spec.ChainID).transactions[o.Inclusion.Hash].noop()
	require(may && !won || lostNoop, "%s has a successor after %v", r.key, o.Failure)
	require(len(first.cancelAnswers) == 0 || k.rollbacks > 0, "%s has a successor after its cancellation", r.key)
	spec := *o.Spec
	spec.Key, spec.Rearm = fmt.Sprint(first.key, "/", len(k.line(r))-1), spec.Rearm-1
	require(o.Successor == spec.Key, "%s names %s as its successor", r.key, o.Successor)
	k.submitting(&spec)
}

// lapsed returns a stop with two rearms, whose call is being replaced because its precondition has turned false.
func (w *world) lapsed(c *modelChain, reshape func(*order.Spec)) *order.Spec {
	spec := w.atPrice(c, 0)
	spec.Trigger, spec.Rearm = priceIs(order.Lte, 0), 2
	reshape(spec)
	w.dropped(c, spec, func(int) { c.price = 1 })
	w.await("the no-op", func() bool { return w.order(spec).Newest().Kind == order.Noop })
	return spec
}

func TestRearm(t *testing.T) {
	asItIs := func(*order.Spec) {}
	ends := func(w *world, c *modelChain, spec *order.Spec, effects int64) {
		c.shunned = calls
		w.fails(order.PreconditionFailed, spec)
		c.price, c.shunned = 0, nil
		w.run(5 * time.Second)
		require(c.head.market.positions[0] == effects, "its line has %d effects", c.head.market.positions[0])
	}
	variant(t, "runs a stop whose first call lapsed", func(w *world, c *modelChain) {
		ends(w, c, w.lapsed(c, asItIs), 1)
	})
	variant(t, "not if it was cancelled during the no-op", func(w *world, c *modelChain) {
		spec := w.lapsed(c, asItIs)
		w.cancel(spec.Key)
		w.run(time.Second)
		ends(w, c, spec, 0)
	})
	variant(t, "or once the no-op was in a block", func(w *world, c *modelChain) {
		spec := w.lapsed(c, asItIs)
		c.shunned = calls
		w.awaitState(order.Included, spec)
		w.cancel(spec.Key)
		ends(w, c, spec, 0)
	})
	variant(t, "or if it expired during the no-op", func(w *world, c *modelChain) {
		spec := w.lapsed(c, func(spec *order.Spec) { spec.ExpiresAt = w.wall().Add(15 * time.Second) })
		w.run(15 * time.Second)
		ends(w, c, spec, 0)
	})
	variant(t, "or if the call beats its no-op", func(w *world, c *modelChain) {
		spec := w.lapsed(c, asItIs)
		c.price, c.favoured = 0, firstAttempt
		w.confirms(spec)
	})
	variant(t, "or if a reorg undoes the final no-op", func(w *world, c *modelChain) {
		spec := w.lapsed(c, asItIs)
		c.shunned = calls
		w.fails(order.PreconditionFailed, spec)
		c.favoured = firstAttempt
		w.undo(c, spec, false)
		c.price, c.shunned = 0, nil
		w.run(5 * time.Second)
		require(c.head.market.positions[0] == 1, "its line has %d effects", c.head.market.positions[0])
	})
}
