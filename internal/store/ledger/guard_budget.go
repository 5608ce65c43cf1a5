package ledger

import (
	"cmp"
	"slices"

	"github.com/holiman/uint256"

	"github.com/kestrel-perps/kestrel/internal/order"
)

// An order's unmined tries are in the hands of several lanes, which all bump them. So each gets a part of its max_fee, and its carrier
// a limit to match. See journal/bug-231-two-tries-one-max-fee.md.

// paysSkips reports whether an order's max_fee covers its own skips. One from before version 7 keeps the meaning that it had.
func (l *Ledger) paysSkips(o *order.Order) bool {
	return l.sumsTries() && (o.ID == 0 || o.ID > l.meta.LastBefore7)
}

// reserveFees edits an order, so that just its earlier tries that are unmined have a part of its max_fee.
func reserveFees(o *order.Order) {
	for i := range o.Tries {
		try := &o.Tries[i]
		needsPart := try.Open && minedAs(try) == nil && !o.Spec.MaxFee.IsZero()
		if try.Seat == nil || needsPart == (try.Seat.Reserved != nil) {
			continue
		}
		var part *uint256.Int
		if needsPart {
			part = partFor(try, order.Less(o.Unreserved(), signedCost(o)))
		}
		o.Tries = slices.Clone(o.Tries)
		reseat(&o.Tries[i]).Reserved = part
	}
}

// partFor returns what a try that is given up keeps of an amount: half, or what its carrier can already cost it.
func partFor(try *order.Try, amount *uint256.Int) *uint256.Int {
	return slices.MaxFunc([]*uint256.Int{new(uint256.Int).Rsh(amount, 1), try.SignedCost()}, (*uint256.Int).Cmp)
}

// signedCost returns that of an order's current try if it is in an unmined carrier, or else zero.
func signedCost(o *order.Order) *uint256.Int {
	if !o.IsMember() || o.Inclusion != nil {
		return new(uint256.Int)
	}
	return o.CurrentTry().SignedCost()
}

// isOverdrawn reports whether an order's unmined tries could cost more than it has left. Only a reorg, a revision or version 6 brings that about.
func isOverdrawn(o *order.Order) bool {
	owed := signedCost(o)
	for i := range o.Tries {
		if seat := o.Tries[i].Seat; seat != nil && seat.Reserved != nil {
			owed.Add(owed, seat.Reserved)
		}
	}
	return owed.Gt(o.Unspent())
}

// keepWithinMaxFee lowers the limit of an unmined try's carrier to that try's part. If the order cannot afford one that it has given up, it stops that.
func (l *Ledger) keepWithinMaxFee(o *order.Order, try *order.Try, carrier *order.Order) {
	if o.Spec.MaxFee.IsZero() || succeeded(o) {
		return
	}
	if try.Seat.Reserved != nil && isOverdrawn(o) {
		l.stopUnmined(carrier, carrierStopped)
		return
	}
	price := try.PriceWithin(cmp.Or(try.Seat.Reserved, o.Unreserved()))
	whole, vast := price.MulOverflow(price, uint256.NewInt(carrier.Attempts[0].Fees.Limit()))
	if limit, had := order.AsLimit(whole), &carrier.Manifest.MaxFee; !vast && (had.IsZero() || limit.Lt(had)) {
		l.update(carrier, func(carrier *order.Order) {
			carrier.Manifest = new(*carrier.Manifest)
			carrier.Manifest.MaxFee = limit
		})
	}
}

// costOfAnother returns what must be left for a try like this one to be signed now.
func (l *Ledger) costOfAnother(try *order.Try) *uint256.Int {
	market, offered := &l.chains[try.Slot.Lane.ChainID].Debt, try.Attempts[0].Fees.Cap
	return try.CostAt(cmp.Or(market.BaseFee+market.BaseFee/8+market.Tip, offered))
}

// affordsToLeave reports whether an order could pay for another try beside its current one. If not, it keeps all its max_fee for that one's bumps.
func (l *Ledger) affordsToLeave(o *order.Order) bool {
	if !l.sumsTries() || o.Spec.MaxFee.IsZero() {
		return true
	}
	try, left := o.CurrentTry(), o.Unreserved()
	return !order.Less(left, partFor(try, left)).Lt(l.costOfAnother(try))
}

// mostToPay returns the largest share of a carrier's fee that an order with a max_fee takes for an outcome.
func (l *Ledger) mostToPay(o *order.Order, part *order.Inclusion, place int) uint256.Int {
	switch {
	case l.version < sumsTriesFrom:
		return o.MaxFee()
	case !part.IsOwnDoing(place == 0):
		return o.Spec.MaxFee
	case o.Spec.CountsOverhead:
		return *order.Less(o.Unspent(), part.UpdateFee)
	}
	return *o.Unspent()
}
