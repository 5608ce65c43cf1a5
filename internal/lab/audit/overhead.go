package audit

import (
	"cmp"

	"github.com/kestrel-perps/kestrel/internal/lab/carried"
)

// From version 8, a guarded order's max_fee also covers the guard's own gas and its update fees.

// checkWholeCost checks what the chain has taken for an order's own calls and false conditions, up to this try. Of a carrier that held
// nothing else, that is the whole fee, whatever share the order shows.
func (j *judge) checkWholeCost(s *story) {
	var cost uint64
	for _, try := range s.allTries() {
		r, isNoop, own := try.mined()
		if !own || isNoop || !try.isMember() || try.spec == nil || try.spec.Revision != s.spec.Revision {
			continue
		}
		switch seat := try.last.Seat; {
		case !r.succeeded && r.record.Outcome != carried.ConditionFalse && (!r.calledInVain() || seat.Place > 0):
		case seat.Size == 1:
			cost += r.paid + seat.UpdateFee
		default:
			cost += seat.Share + seat.UpdateFee
		}
	}
	if !cmp.Or(s.whole, s).mayBeFrom7 {
		j.checkFee(s, cost)
	}
}

// overhead returns as much as the manual lets another try need beside its call, at a price: the guard's gas, what its updates
// have used, and what it has used itself if it has conditions.
func (s *story) overhead(price uint64) (wei uint64) {
	const guardsGas, eachUpdatesSlack = 90_000, 50_000
	for _, try := range s.allTries() {
		r, _, own := try.mined()
		if !own || !try.isMember() {
			continue
		}
		gas := uint64(guardsGas)
		if len(s.spec.Trigger)+len(s.spec.Preconditions)+len(s.spec.Postconditions) > 0 {
			gas += try.last.Seat.GasUsed
		}
		for _, update := range r.updates {
			gas += update.GasUsed + eachUpdatesSlack
		}
		wei = max(wei, gas*price+try.last.Seat.UpdateFee*(1+try.last.Seat.Size))
	}
	return wei
}
