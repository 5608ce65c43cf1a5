package order

import (
	"cmp"
	"math"
	"slices"

	"github.com/holiman/uint256"
)

// An order has a series of tries under one key, each in a slot of its own. The current one is in the order's Signer, Nonce,
// Attempts, Appended and Inclusion. Once a final block has made it void it moves to Tries, and the order is unsigned again.

// DefaultRearm is how many further tries no-ops may cost an order that does not say. Each holds a lane up, so a call that
// no miner takes must not come back for ever.
const DefaultRearm = 3

// DefaultRetries is how many further tries reverts on chain may cost a stop that does not say. Each is paid for.
const DefaultRetries = 3

// outlastsFencesFrom is the first version whose tries leave an order with no Rearms another after a recovery.
const outlastsFencesFrom = 7

// EndsOrder reports whether a reason is the order's own, so that it gets no further try. Any other only ends a try.
func (r Reason) EndsOrder() bool { return r == Cancelled || r == Expired || r == Superseded }

// MayPass reports whether a reason for a no-op is trouble that a lane's holder has met. If that passes before the no-op is mined,
// the call may outbid it, from version 6. The store's own reasons stand.
func (r Reason) MayPass() bool {
	return r == PreconditionFailed || r == SimulationReverted || r == FeeLimit || r.IsForTime() || r == Policy
}

// IsForTime reports whether a reason for a no-op is only that its call was not mined in time.
func (r Reason) IsForTime() bool { return r == Unincludable || r == Delayed }

// Rearms returns how many further tries may follow the no-ops of the order's tries.
func (o *Order) Rearms() int {
	switch s := o.Spec; {
	case s.Rearm != 0:
		return int(s.Rearm)
	case s.Once || s.NoRearm || IsSuccessor(s.Key) || o.FillsFence():
		return 0
	case o.HasSlot() && o.SignedIn == 0: // An earlier version kept no record of a cancellation that came after its no-op.
		return 0
	}
	return DefaultRearm
}

// Retries returns how many further tries may follow calls that revert on chain.
func (s *Spec) Retries() int {
	if s.RetriesByDefault {
		return DefaultRetries
	}
	return int(s.RetryReverts)
}

// MayTryAfterNoop reports whether a no-op in the order's slot would leave it another try.
// A recovery's fence and a delay are no fault of the call, so their no-ops do not count. Nor do a guard's skips, or a no-op for another member's sake.
func (o *Order) MayTryAfterNoop() bool {
	if o.Failure != nil && o.Failure.Reason == Fenced {
		return o.Rearms() > 0 || o.SignedIn >= outlastsFencesFrom && !o.Spec.Once
	}
	if o.IsMember() && o.Seat.Excused || o.Failure != nil && o.Failure.Reason == Delayed {
		return !o.Spec.Once
	}
	noops := 0
	for i := range o.Tries {
		if o.Tries[i].CountsAsNoop() {
			noops++
		}
	}
	return noops < o.Rearms()
}

// IsLaterTry reports whether the order's slot follows another try of that order, or of any that it carries.
func (o *Order) IsLaterTry() bool {
	if o.IsCarrier() {
		return slices.ContainsFunc(o.Manifest.Members, func(m Member) bool { return m.Later })
	}
	return len(o.Tries) > 0
}

// IsLastTry reports whether a no-op in the order's slot would end that order, or any that it carries.
func (o *Order) IsLastTry() bool {
	if o.IsCarrier() {
		return slices.ContainsFunc(o.Manifest.Members, func(m Member) bool { return m.Last })
	}
	return !o.MayTryAfterNoop()
}

// CountsAsNoop reports whether a try counts against its order's Rearms. One that was given up unmined does until a block says otherwise.
func (t *Try) CountsAsNoop() bool {
	outcome, excused := t.Inclusion.Outcome, t.Failure.Reason == Fenced || t.Seat != nil && t.Seat.Excused
	delayed := outcome != 0 && t.Failure.Reason == Delayed
	return outcome != CallReverted && outcome != Skipped && !excused && !delayed
}

// CountsAsRevert reports whether a try counts against its order's Retries and MaxFee.
func (t *Try) CountsAsRevert() bool { return t.Inclusion.RanInVain() && t.Seat.RunsFirst() }

// outlastsSpikesFrom is the first version whose reverts leave an order to wait for a lower price. The leader ends that wait.
const outlastsSpikesFrom = 9

// MayTryAfterRevert reports whether an order whose call has reverted may have another try. What its max_fee leaves must allow
// one like it to be signed at some price. mined is its whole transaction.
func (o *Order) MayTryAfterRevert(mined *Inclusion) bool {
	needed := o.feeToSignAgain(mined)
	return o.Reverts() < o.Spec.Retries() && (o.Spec.MaxFee.IsZero() || !o.Unspent().Lt(needed.Add(needed, o.Inclusion.cost(o.Seat.overhead() != nil))))
}

// feeToSignAgain returns what a max_fee must cover for a call like the one that was mined: its whole gas limit and any overhead, at a wei for a gas.
// Before version 9 that was at a price an eighth higher than it paid.
func (o *Order) feeToSignAgain(mined *Inclusion) *uint256.Int {
	gas := o.Attempts[0].Fees.Gas
	if o.IsMember() {
		gas = o.Seat.Gas
	}
	if o.SignedIn >= 7 {
		gas += o.Attempts[0].Fees.MarkGas
	}
	if o.SignedIn >= outlastsSpikesFrom {
		return o.Seat.overhead().CostAt(1, gas)
	}
	overhead := cmp.Or(o.Seat.overhead(), &Overhead{})
	fee, _ := new(uint256.Int).MulDivOverflow(&mined.Fee, uint256.NewInt(9*(gas+overhead.Gas)), uint256.NewInt(8*mined.GasUsed))
	return fee.Add(fee, &overhead.Fee)
}

// Reverts counts the earlier tries whose calls reverted, those of a lost history too.
func (o *Order) Reverts() (count int) {
	if o.Amends != nil {
		count = o.Amends.LostReverts
	}
	for i := range o.Tries {
		if o.Tries[i].CountsAsRevert() {
			count++
		}
	}
	return count
}

// AllTries visits the earlier tries, and then the current one.
func (o *Order) AllTries(yield func(*Try) bool) {
	for i := range o.Tries {
		if !yield(&o.Tries[i]) {
			return
		}
	}
	if o.HasSlot() {
		yield(o.CurrentTry())
	}
}

// CurrentTry returns that of an order which has a slot, without a Failure.
func (o *Order) CurrentTry() *Try {
	current := Try{Slot: o.Slot(), Revision: o.Spec.Revision, Attempts: o.Attempts, SignedIn: o.SignedIn, Seat: o.Seat, Open: o.IsMember() && !o.Ended()}
	if o.Inclusion != nil {
		current.Inclusion = *o.Inclusion
	}
	if o.Revised != nil {
		current.Terms = o.Terms()
	}
	if o.Amends != nil {
		current.Undone, current.Anew = o.Amends.Undone, o.Amends.Anew
	}
	return &current
}

// TriesBefore counts the earlier tries.
func (o *Order) TriesBefore() int {
	if o.Forgotten != nil {
		return len(o.Tries) + o.Forgotten.Tries
	}
	return len(o.Tries)
}

// PaidBefore returns the wei that the earlier tries have paid in fees, those of a lost history too.
func (o *Order) PaidBefore() (paid uint256.Int) {
	if o.Forgotten != nil {
		paid = o.Forgotten.Fees
	}
	if o.Amends != nil {
		paid.Add(&paid, &o.Amends.LostPaid)
	}
	for i := range o.Tries {
		paid.Add(&paid, &o.Tries[i].Inclusion.Fee)
	}
	return paid
}

// MayOutbidNoop reports whether the order's call may replace its own no-op, once the trouble that led to it has passed.
// A cancellation, a deadline or the store's own reason for a no-op takes the place of that trouble in Failure.
func (o *Order) MayOutbidNoop() bool {
	return o.State == Sent && o.SignedIn != 0 && o.Newest().Kind == Noop && o.Failure != nil && o.Failure.Reason.MayPass()
}

// HasUndoneTry reports whether the reorg of a final block has reopened the slot of an earlier try.
func (o *Order) HasUndoneTry() bool {
	return slices.ContainsFunc(o.Tries, func(t Try) bool { return t.Undone })
}

// TryIn returns the index of the earlier try that had a slot, or -1.
func (o *Order) TryIn(slot Slot) int {
	return slices.IndexFunc(o.Tries, func(t Try) bool { return t.Slot == slot })
}

// InSlot returns what one of the order's slots holds. That is the order itself, unless an earlier try had the slot. For such a try
// it is an order that has failed there, with Void set, so that a lane can treat the slot like any other. It may lack the call.
func (o *Order) InSlot(slot Slot) *Order {
	i := o.TryIn(slot)
	if i < 0 {
		return o
	}
	try := &o.Tries[i]
	void := &Order{
		ID: o.ID, Spec: o.Spec, State: Failed, AcceptedAt: o.AcceptedAt, EndedAt: try.EndedAt, Failure: &try.Failure, Signer: slot.Lane.Signer, Nonce: slot.Nonce,
		Attempts: try.Attempts, Inclusion: &try.Inclusion, Appended: try.Appended, SignedIn: try.SignedIn, SubmittedBy: o.SubmittedBy, Seat: try.Seat, Void: o,
	}
	if t := try.Terms; t != nil {
		void.Spec, void.Deadline, void.SubmittedBy = t.Spec, t.Deadline, t.SubmittedBy
	} else if try.Revision != o.Spec.Revision {
		void.SubmittedBy = "" // That token is no longer known.
		void.Spec = &Spec{Key: o.Spec.Key, ChainID: slot.Lane.ChainID, Revision: try.Revision, Exclusive: o.Spec.Exclusive, OCO: o.Spec.OCO}
	}
	if try.Undone {
		void.Amends = &Amends{Undone: true, Anew: try.Anew}
	}
	return void
}

// FirstSlotFrom returns the order's first slot on a lane from a nonce on. It must have one.
func (o *Order) FirstSlotFrom(from Slot) Slot {
	first := Slot{Lane: from.Lane, Nonce: math.MaxUint64}
	consider := func(slot Slot) {
		if slot.Lane == from.Lane && slot.Nonce >= from.Nonce {
			first.Nonce = min(first.Nonce, slot.Nonce)
		}
	}
	if o.HasSlot() {
		consider(o.Slot())
	}
	for i := range o.Tries {
		consider(o.Tries[i].Slot)
	}
	return first
}
