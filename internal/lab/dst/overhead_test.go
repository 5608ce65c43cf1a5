package dst

import (
	"slices"
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/order"
)

// guardedTradeGas is what a max_fee must cover for a guarded trade whose limit is tradeGas, in round figures.
const guardedTradeGas = 5 * tradeGas / 2

func keptForOverhead(overhead *order.Overhead, price uint64) uint64 {
	if overhead == nil {
		return 0
	}
	return overhead.Gas*price + overhead.Fee.Uint64()
}

func updateFeeCounted(try *order.Try) uint64 {
	if try.Seat == nil || try.Seat.Overhead == nil || try.Inclusion.UpdateFee == nil {
		return 0
	}
	return try.Inclusion.UpdateFee.Uint64()
}

// overheadAtMost returns what the manual lets a guarded trade's overhead come to.
func overheadAtMost(spec *order.Spec, price uint64) uint64 {
	feeds := uint64(len(slices.Collect(spec.Feeds())))
	return (90_000+2*tradeGas+feeds*100_000)*price + feeds*updateFee
}

// auditWholeCost requires that all which the chain has taken for an order's own calls and skips is within its max_fee. Of a
// carrier that held nothing else, that is the whole fee, whatever share the order shows.
func (k *checker) auditWholeCost(r *record, o *order.Order) {
	if k.w.foundedAt != 0 || o.Spec.MaxFee.IsZero() || !o.Ended() || o.Spec.Revision != 0 || len(r.saved) > 0 && !r.saved[len(r.saved)-1].Equal(o.Spec) {
		return
	}
	c, cost := k.w.chain(o.Spec.ChainID), uint64(0)
	for try := range o.AllTries {
		in := &try.Inclusion
		if try.Seat == nil || try.Undone || in.Outcome != order.CallSucceeded && !paidForSkip(try) && (!in.RanInVain() || try.Seat.Place > 0) {
			continue
		}
		fee := in.Fee.Uint64()
		if i := slices.IndexFunc(r.seats, func(s *seat) bool { return s.carrier.slot == try.Slot }); i >= 0 && try.Seat.Members == 1 {
			if receipt := r.seats[i].carrier.receiptIn(c.head); receipt != nil {
				fee = receipt.fee
			}
		}
		if cost += fee; in.UpdateFee != nil {
			cost += in.UpdateFee.Uint64()
		}
	}
	require(!o.Spec.MaxFee.LtUint64(cost) || c.finalReorged() || k.rollbacks > 0, "%s has cost %d wei, and its max_fee is %s", r.key, cost, &o.Spec.MaxFee)
}

// Bug 231.
func TestAGuardedOrderCostsNoMoreThanItsMaxFee(t *testing.T) {
	throughGuard(t, "though it burns its limit after every bump", func(w *world, c *modelChain) {
		burner := w.newOrder(c, 0)
		burner.Call, burner.GasLimit, burner.MaxFee[0] = w.call(trap, 0, anyPrice), tradeGas, 2*usualBaseFee*guardedTradeGas
		carrier := w.together(c, burner)
		w.run(10 * time.Second)
		c.shunned = nil
		w.fails(order.Reverted, burner)
		paid := carrier.receiptIn(c.head).fee
		require(paid <= burner.MaxFee[0], "its carrier paid %d%% of its max_fee", 100*paid/burner.MaxFee[0])
	})
	throughGuard(t, "with its update fee", func(w *world, c *modelChain) {
		spec := fed(w.newOrder(c, 0), updates[0].Feed.Source, "a")
		spec.GasLimit, spec.MaxFee[0] = tradeGas, 3*usualBaseFee*guardedTradeGas
		w.together(c, spec)
		w.run(10 * time.Second)
		o := w.order(spec)
		fees := o.DearestCall().Fees
		require(o.Seat.Overhead.Fee.Uint64() == updateFee, "it keeps %s wei for its update", &o.Seat.Overhead.Fee)
		require((tradeGas+o.Seat.Overhead.Gas+fees.MarkGas)*fees.Cap+updateFee <= spec.MaxFee[0], "it offers %d a gas", fees.Cap)
		c.shunned = nil
		w.confirms(spec)
	})
}

func TestAnOrderFromVersion7PaysForNoOverhead(t *testing.T) {
	throughGuard(t, "and so trades where a later one waits", func(w *world, c *modelChain) {
		spec := w.newOrder(c, 0)
		spec.GasLimit, spec.MaxFee[0] = tradeGas, 2*usualBaseFee*tradeGas
		w.submit(spec)
		w.confirms(spec)
	}, func(w *world) { w.foundedAt = 7 })
	throughGuard(t, "which is told why", func(w *world, c *modelChain) {
		spec := w.newOrder(c, 0)
		spec.GasLimit, spec.MaxFee[0] = tradeGas, 2*usualBaseFee*tradeGas
		w.submit(spec)
		w.run(10 * time.Second)
		require(w.order(spec).State == order.Queued && w.order(spec).LastCheck != nil, "it is %s", w.order(spec).State)
		c.baseFee = usualBaseFee / 2
		w.confirms(spec)
	})
}
