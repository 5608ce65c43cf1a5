package dst

import (
	"slices"
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/lab/audit"
	"github.com/kestrel-perps/kestrel/internal/order"
)

// triesTip reports whether a no-op had cause to try a lower tip: its lane was free, a trial was due, and an order on its chain could not carry it.
// That one was lately short-lived, or its max_fee keeps it unsigned, or it is urgent like all that were lately mined.
func (k *checker) triesTip(noop *order.Order) bool {
	before := k.slots[order.Slot{Lane: noop.Slot().Lane, Nonce: noop.Nonce - 1}]
	if before != nil && !slices.ContainsFunc(before.versions, func(o *order.Order) bool { return o.Inclusion != nil }) {
		return false
	}
	c, at := k.w.chain(noop.Spec.ChainID), k.proposedAt(noop)
	span := max(15*time.Second, 8*c.BlockTime)
	near := func(spec *order.Spec, deadline order.Time) bool {
		return spec.ChainID == noop.Spec.ChainID && deadline != 0 && deadline.Sub(at) < span+time.Second && at.Sub(deadline) < 2*span
	}
	onlyUrgent := !k.minedOrdinaryCall(c, k.w.now+at.Sub(k.w.wall()))
	return k.trialIsDue(noop) && slices.ContainsFunc(k.records, func(r *record) bool { // An order is in line before it is saved, and may never be.
		o := r.order()
		if o != nil && o.Spec.ChainID == c.ID && (pricedOut(o, noop) || onlyUrgent && latelyUrgent(o, at, span)) {
			return true
		}
		return slices.ContainsFunc(r.sent, func(spec *order.Spec) bool { return near(spec, spec.ExpiresAt) }) ||
			slices.ContainsFunc(r.versions, func(o *order.Order) bool { return o.State == order.Queued && near(o.Spec, o.Deadline) })
	})
}

// pricedOut reports whether an order is unsigned, with a max_fee that may not cover the offer of which a no-op tries a quarter.
func pricedOut(o, noop *order.Order) bool {
	fees := noop.Attempts[0].Fees
	affords := o.Spec.GasLimit > 0 && len(o.Tries) == 0 && !o.Spec.MaxFee.LtUint64(o.Spec.GasLimit*(fees.Cap+4*(fees.Tip+1)))
	return o.State == order.Queued && !o.Spec.MaxFee.IsZero() && !affords
}

func latelyUrgent(o *order.Order, at order.Time, span time.Duration) bool {
	return o.Spec.Priority == order.Urgent && o.HasSlot() && (!o.Ended() || at.Sub(o.EndedAt) < 2*span)
}

// minedOrdinaryCall reports whether the present leader saw a call that is not urgent mined in the 15 s before a time.
// It may have asked for a no-op before it heard of the last blocks.
func (k *checker) minedOrdinaryCall(c *modelChain, at time.Duration) bool {
	const lately, unheard = 15 * time.Second, 3 * time.Second
	term := k.log[len(k.log)-1].Term
	elected := k.log[slices.IndexFunc(k.log, func(e logged) bool { return e.Term == term })].at
	return slices.ContainsFunc(k.records, func(r *record) bool {
		o := r.order()
		if o == nil || o.Spec.ChainID != c.ID || o.Spec.Priority == order.Urgent || !o.HasSlot() || o.Inclusion == nil || o.Newest().Kind == order.Noop {
			return false
		}
		b := c.head.ancestor(o.Inclusion.Block.Number)
		return b.BlockRef == o.Inclusion.Block && b.minedAt > max(elected, at-lately) && b.minedAt < at-unheard
	})
}

// proposedAt is the true time of an order's first signature. The journal's is only a guess while the time is disputed.
func (k *checker) proposedAt(o *order.Order) order.Time {
	return k.w.wall().Add(k.w.signatureAt(o.Attempts[0].Signature[:]).proposed - k.w.now)
}

// trialIsDue holds a new no-op against the others of its term, since the last call that two blocks passed over.
func (k *checker) trialIsDue(noop *order.Order) bool {
	r, c := k.keys[noop.Spec.Key], k.w.chain(noop.Spec.ChainID)
	if len(r.versions) > 1 {
		return true
	}
	term := k.log[len(k.log)-1].Term
	if c.trialTerm != term {
		c.trials, c.trialTerm = nil, term
	}
	c.trials = append(c.trials, audit.Trial{At: k.proposedAt(noop).Std(), Tip: noop.Attempts[0].Fees.Tip})
	since, tooMany := audit.TooManyTrials(c.trials, c.BlockTime, func(time.Time) int { return 0 })
	return !tooMany || slices.ContainsFunc(k.records, func(r *record) bool {
		o := r.order()
		if o == nil || !o.HasSlot() || o.FillsFence() || o.Spec.ChainID != c.ID {
			return false
		}
		until := c.head
		if consumed(until, o) {
			until = until.consumer(o).parent
		}
		return until.Number >= o.Attempts[0].Checked.Number+2 && k.w.wall().Add(until.minedAt+c.BlockTime-k.w.now).Std().After(since)
	})
}

// Endpoints suggest what was last paid, and once suggest far more.
func TestAPassingRiseFallsAndNoShortLivedOrderIsSpentOnThat(t *testing.T) {
	for name, floor := range map[string]uint64{"passing": 0, "true": 300 * usualTip} {
		t.Run(name, func(t *testing.T) {
			scenario(t, publicPool, func(w *world, c *modelChain) {
				c.tipFloor, c.suggestedTip = floor, 2000*usualTip
				w.run(3 * time.Second)
				var specs []*order.Spec
				for range 100 {
					spec := w.submitTimed(c, 0, 3*blockTime)
					w.run(blockTime)
					specs, c.suggestedTip = append(specs, spec), w.order(spec).Attempts[0].Fees.Tip
					require(c.suggestedTip >= floor, "order %d offers only %d", len(specs), c.suggestedTip)
				}
				require(c.suggestedTip <= 4*max(floor, usualTip), "the tip stays at %d", c.suggestedTip)
				w.confirms(specs...)
				trials := len(w.checker.records) - len(specs)
				require(trials <= 9, "that took %d no-ops", trials)
			})
		})
	}
}

func TestAShortLivedOrderIsMinedWhereMinersWantMoreThanNodesSuggest(t *testing.T) {
	scenario(t, publicPool, func(w *world, c *modelChain) {
		c.tipFloor = 20 * usualTip
		for range 10 {
			w.submitTimed(c, 0, 2*time.Second)
			w.run(3 * time.Second)
		}
		last := w.submitTimed(c, 0, 2*time.Second)
		w.run(10 * time.Second)
		require(w.order(last).Failure == nil, "the eleventh in a row has failed: %+v", w.order(last).Failure)
	})
}

func TestNoShortLivedOrderIsLostWhileTheMinersFloorIsLearntAndForgotten(t *testing.T) {
	scenario(t, publicPool, func(w *world, c *modelChain) {
		c.tipFloor = 20 * usualTip
		var specs []*order.Spec
		for range 40 {
			specs = append(specs, w.submitTimed(c, 0, 3*time.Second))
			w.run(4 * time.Second)
		}
		w.confirms(specs...)
	})
}

func TestAShortLivedOrdersTipIsBoundedWhileBlocksTakeNothingAndThenFalls(t *testing.T) {
	scenario(t, publicPool, func(w *world, c *modelChain) {
		offers := func() uint64 {
			spec := w.submitTimed(c, 0, 3*time.Second)
			if w.run(4 * time.Second); !w.order(spec).HasSlot() {
				return 0
			}
			return w.order(spec).Attempts[0].Fees.Tip
		}
		usual := offers()
		c.shunned = calls
		for range 15 {
			tip := offers()
			require(tip <= 64*usual, "the tip has gone from %d to %d", usual, tip)
		}
		c.shunned = nil
		for range 15 {
			offers()
		}
		require(offers() <= usual, "the tip has stayed up")
	})
}
