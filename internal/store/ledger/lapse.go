package ledger

import (
	"cmp"

	"github.com/holiman/uint256"

	"github.com/kestrel-perps/kestrel/internal/order"
)

// A try in a carrier is open until a final block shows that it cannot run. If that comes before its slot is final, the try lapses.
// It then never changes, so neither does an order that has ended. What its carrier still pays for it is the carrier's own.
// See journal/lapsed-tries.md.

var anotherTryRan = order.Failure{Reason: order.Unincludable, Detail: "another try of the order ran first"}

// lapse edits an open try. What a block that is not final did with it could still change, so it is dropped.
func lapse(try *order.Try, why order.Failure, now order.Time) {
	try.Open, try.Inclusion, try.Failure, try.EndedAt = false, order.Inclusion{}, why, now
	reseat(try).Lapsed = true
}

func lapsed(try *order.Try) bool { return try.Seat != nil && try.Seat.Lapsed }

// closeOtherTries edits an order that has just confirmed, so that its ticket is used for good.
func (l *Ledger) closeOtherTries(o *order.Order) {
	for i := range o.Tries {
		switch try := &o.Tries[i]; {
		case !try.Open:
		case minedAs(try) != nil && try.Inclusion.Block.Number <= l.chains[try.Slot.Lane.ChainID].Final:
			try.Open, try.EndedAt = false, l.now
		default:
			lapse(try, anotherTryRan, l.now)
		}
	}
}

// returnShares gives carriers the shares that a change of an order has dropped.
func (l *Ledger) returnShares(old, fresh *order.Order) {
	for i := range old.Tries {
		was := &old.Tries[i]
		if !was.Open || was.Inclusion.Fee.IsZero() || takesPart(fresh, was.Seat.Carrier) {
			continue
		}
		l.update(l.order(was.Seat.Carrier), func(carrier *order.Order) {
			carrier.Inclusion = new(*carrier.Inclusion)
			unshare(carrier.Inclusion, &was.Inclusion)
		})
	}
}

func unshare(whole, part *order.Inclusion) {
	if part.UpdateFee != nil {
		whole.UpdateFee = new(uint256.Int).Add(cmp.Or(whole.UpdateFee, new(uint256.Int)), part.UpdateFee)
	}
	if share := &part.Fee; !share.IsZero() {
		whole.Unshared = new(uint256.Int).Add(cmp.Or(whole.Unshared, new(uint256.Int)), share)
	}
}

// takesPart reports whether an order still shows what becomes of one of its carriers.
func takesPart(o *order.Order, carrier order.ID) bool {
	i := tryIn(o, carrier)
	return shows(o, carrier) || i >= 0 && !lapsed(&o.Tries[i])
}

// isOpenIn reports whether a carrier can still run an order.
func isOpenIn(o *order.Order, carrier order.ID) bool {
	i := tryIn(o, carrier)
	return shows(o, carrier) && !o.Ended() || i >= 0 && o.Tries[i].Open
}
