package order

import (
	"cmp"

	"github.com/holiman/uint256"

	"github.com/kestrel-perps/kestrel/internal/contracts"
)

// All of an order's tries are paid from one MaxFee. No-ops do not count, since a nonce must be filled whatever that costs.
// Nor does what other orders, a source or a delay have caused. An order from before version 8 also leaves out its Overhead.

// IsOwnDoing reports whether a call, or its order's own terms, caused an outcome.
func (in *Inclusion) IsOwnDoing(runsFirst bool) bool {
	if in.RanInVain() {
		return runsFirst
	}
	if in.Outcome != Skipped {
		return in.Outcome == CallSucceeded
	}
	switch in.Record.Outcome {
	case contracts.ConditionFalse, contracts.ConditionUnread, contracts.NoCode, contracts.Refused, contracts.TicketUsed:
		return true
	default:
		return false
	}
}

func (in *Inclusion) isOwnSkip() bool { return in.Outcome == Skipped && in.IsOwnDoing(false) }

// Spent returns what an outcome takes of its order's MaxFee. paysSkips is as in a Seat.
func (in *Inclusion) Spent(runsFirst, paysSkips, paysUpdates bool) *uint256.Int {
	if runsFirst && in.RanInVain() || paysSkips && in.isOwnSkip() {
		return in.cost(paysUpdates)
	}
	return new(uint256.Int)
}

func (in *Inclusion) cost(withUpdates bool) *uint256.Int {
	if withUpdates && in.UpdateFee != nil {
		return new(uint256.Int).Add(&in.Fee, in.UpdateFee)
	}
	return in.Fee.Clone()
}

// overhead takes any try's seat.
func (s *Seat) overhead() *Overhead {
	if s == nil {
		return nil
	}
	return s.Overhead
}

// CostAt returns the most that a member with so much gas of its own can cost at a price.
func (v *Overhead) CostAt(price, gas uint64) *uint256.Int {
	v = cmp.Or(v, &Overhead{})
	cost := Fees{Gas: gas + v.Gas, Cap: price}.MaxFee()
	return cost.Add(&cost, &v.Fee)
}

// PriceWithin returns the highest price at which that is no more than an amount.
func (v *Overhead) PriceWithin(amount *uint256.Int, gas uint64) *uint256.Int {
	v = cmp.Or(v, &Overhead{})
	forGas := Less(amount, &v.Fee)
	return forGas.Div(forGas, uint256.NewInt(gas+v.Gas))
}

// Spent is that of the try's Inclusion.
func (t *Try) Spent() *uint256.Int {
	return t.Inclusion.Spent(t.Seat.RunsFirst(), t.Seat != nil && t.Seat.PaysSkips, t.Seat.overhead() != nil)
}

// PriceOfVainTries returns the lowest price that an order's MaxFee had to allow for the skips and reverts that it has paid for, or zero.
func (o *Order) PriceOfVainTries() (lowest uint64) {
	for i := range o.Tries {
		if price := o.Tries[i].priceInVain(); price != 0 {
			lowest = min(cmp.Or(lowest, price), price)
		}
	}
	return lowest
}

// priceInVain is zero for any other try. One with no Price needed an eighth more than it paid.
func (t *Try) priceInVain() uint64 {
	switch in := &t.Inclusion; {
	case t.Seat != nil && t.Seat.Price != 0 && (in.isOwnSkip() || t.CountsAsRevert()):
		return t.Seat.Price
	case t.CountsAsRevert():
		price, _ := new(uint256.Int).MulDivOverflow(&in.Fee, uint256.NewInt(9), uint256.NewInt(8*in.GasUsed))
		return price.Uint64()
	}
	return 0
}

// CostAt returns the most that a guarded try can take of its order's MaxFee, at a price for gas.
func (t *Try) CostAt(price uint64) *uint256.Int {
	return t.Seat.Overhead.CostAt(price, t.Seat.Gas+t.Attempts[0].Fees.MarkGas)
}

// SignedCost is CostAt the highest price that its carrier has offered.
func (t *Try) SignedCost() *uint256.Int {
	return t.CostAt((&Order{Attempts: t.Attempts}).DearestCall().Fees.Cap)
}

// PriceWithin returns the highest price at which a guarded try costs no more than an amount.
func (t *Try) PriceWithin(amount *uint256.Int) *uint256.Int {
	return t.Seat.Overhead.PriceWithin(amount, t.Seat.Gas+t.Attempts[0].Fees.MarkGas)
}

// Unspent returns what the earlier tries that are mined have left of Spec.MaxFee.
func (o *Order) Unspent() *uint256.Int {
	left := o.Spec.MaxFee.Clone()
	if o.Amends != nil {
		left = Less(left, &o.Amends.LostFees)
	}
	if o.Forgotten != nil {
		left = Less(left, &o.Forgotten.Spent)
	}
	for i := range o.Tries {
		left = Less(left, o.Tries[i].Spent())
	}
	return left
}

// Unreserved is Unspent, less what is kept for the earlier tries that are not mined.
func (o *Order) Unreserved() *uint256.Int {
	left := o.Unspent()
	for i := range o.Tries {
		if try := &o.Tries[i]; try.Open {
			left = Less(left, try.Seat.Reserved)
		}
	}
	return left
}

// MaxFee returns the most that the order's current or next try may cost, or zero if it has no such limit.
func (o *Order) MaxFee() uint256.Int {
	switch {
	case o.IsCarrier():
		return o.Manifest.MaxFee
	case o.Spec.MaxFee.IsZero():
		return o.Spec.MaxFee
	}
	return AsLimit(o.Unreserved())
}

// AsLimit returns an amount as a MaxFee, where zero would be no limit. One wei pays for no transaction either.
func AsLimit(amount *uint256.Int) uint256.Int {
	if amount.IsZero() {
		return *uint256.NewInt(1)
	}
	return *amount
}

// SpecToSign returns the spec as a lane must obey it: with the MaxFee that is left.
func (o *Order) SpecToSign() *Spec {
	left := o.MaxFee()
	if left == o.Spec.MaxFee {
		return o.Spec
	}
	spec := *o.Spec
	spec.MaxFee = left
	return &spec
}

// Less returns what is left of a after b, which may be nil or greater.
func Less(a, b *uint256.Int) *uint256.Int {
	switch {
	case b == nil:
		return a.Clone()
	case a.Lt(b):
		return new(uint256.Int)
	}
	return new(uint256.Int).Sub(a, b)
}
