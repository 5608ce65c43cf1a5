package ledger_test

import (
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/contracts"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/store/ledger"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

func maySpend(wei uint64) func(*order.Spec) {
	return func(s *order.Spec) { s.MaxFee.SetUint64(wei) }
}

// bumpTo offers a carrier at a price. Each member of the rig has 100 gas.
func (r *guardRig) bumpTo(slot order.Slot, price uint64) error {
	o := r.At(slot)
	tx := wire.Unsigned{Order: o.ID, Nonce: slot.Nonce, Position: len(o.Attempts), Kind: order.FeeBump, Fees: order.Fees{Gas: 1000, Cap: price}}
	return r.offer(slot.Lane, tx, order.CarrierName, o.Spec.Call).Refusal
}

func TestOpenTriesShareOneMaxFee(t *testing.T) {
	runGuarded(t, func(r *guardRig) {
		r.accept(spec("a", maySpend(10_000)))
		first := r.carry(laneA, "a")
		r.refuses(r.bumpTo(first, 20), nil)
		r.leave(first)
		for _, slot := range []order.Slot{first, r.carry(laneB, "a")} {
			r.refuses(r.bumpTo(slot, 51), ledger.ErrFees)
			r.refuses(r.bumpTo(slot, 50), nil)
			if told := r.At(slot).SpecToSign().MaxFee.Uint64(); told != 50*1000 {
				r.Fatalf("its lane is told of a limit of %d", told)
			}
		}
	})
}

func TestAnOrderThatCannotPayForTwoTriesGoesAgainAfterItsNoop(t *testing.T) {
	runGuarded(t, func(r *guardRig) {
		r.accept(spec("a", maySpend(10_000)))
		first := r.carry(laneA, "a")
		r.refuses(r.bumpTo(first, 100), nil)
		r.leave(first)
		r.expect("a", order.Sent, "")
		r.refuses(r.replace(first, order.Noop), nil)
		r.include(laneA)
		r.refuses(r.bumpTo(r.carry(laneB, "a"), 100), nil)
	})
}

func TestTheUpgradeStopsATryThatItsOrderCannotAfford(t *testing.T) {
	runGuardedAt6(t, func(r *guardRig) {
		r.accept(spec("a", maySpend(10_000)))
		first := r.leave(r.carry(laneA, "a"))
		second := r.carry(laneB, "a")
		r.refuses(r.bumpTo(first, 80), nil)
		r.refuses(r.bumpTo(second, 80), nil)
		r.do(ledger.Op{Raise: ledger.Format})
		r.refuses(r.bumpTo(first, 79), ledger.ErrStopped)
		r.refuses(r.bumpTo(second, 90), ledger.ErrFees)
	})
}

func TestOnlyItsOwnSkipsSpendAnOrdersMaxFee(t *testing.T) {
	const skips = 40
	runGuarded(t, func(r *guardRig) {
		r.accept(spec("a", r.lastsADay, maySpend(skips*guardedFee+50)))
		for n := range skips {
			r.finalize()
			r.pass(10 * time.Minute)
			r.meets([]contracts.Outcome{contracts.NotReached, contracts.TimePassed, contracts.UpdateFailed}[n%3])
			r.meets(contracts.ConditionFalse)
		}
		if r.finalize(); r.Order("a").SpecToSign().MaxFee.Uint64() != 50 {
			r.Errorf("it may still spend %s wei", &r.Order("a").SpecToSign().MaxFee)
		}
	})
}

func TestSkipsStayFreeForAnOrderFromBeforeTheUpgrade(t *testing.T) {
	runGuardedAt6(t, func(r *guardRig) {
		r.accept(spec("a", maySpend(guardedFee)))
		r.do(ledger.Op{Raise: ledger.Format})
		r.meets(contracts.ConditionFalse)
		r.meets(contracts.Succeeded)
		r.expect("a", order.Included, "")
	})
}

func TestAnOrderKeepsItsWholeMaxFeeWhileTheMarketHoldsItsCarrier(t *testing.T) {
	runGuarded(t, func(r *guardRig) {
		r.accept(spec("a", maySpend(10_000)))
		first := r.carry(laneA, "a")
		r.observe(wire.Observation{Blocks: []wire.Block{r.block(r.Chain(1).Cursor.Number + 1)}, Debt: &order.Debt{BaseFee: 250}})
		r.leave(first)
		r.expect("a", order.Sent, "")
		r.refuses(r.bumpTo(first, 100), nil)
	})
}
