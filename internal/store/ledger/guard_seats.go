package ledger

import (
	"github.com/kestrel-perps/kestrel/internal/order"
)

// openSeats returns those of an order's tries whose carriers' slots are not final.
func openSeats(o *order.Order) (seats []*order.Seat) {
	if o.IsMember() && !o.Ended() {
		seats = append(seats, o.Seat)
	}
	for i := range o.Tries {
		if o.Tries[i].Open {
			seats = append(seats, o.Tries[i].Seat)
		}
	}
	return seats
}

// reseat gives a try a copy of its seat to edit.
func reseat(try *order.Try) *order.Seat {
	try.Seat = new(*try.Seat)
	return try.Seat
}

// shows reports whether an order's current try is in a carrier.
func shows(o *order.Order, carrier order.ID) bool { return o.IsMember() && o.Seat.Carrier == carrier }

// tryIn returns the index of an order's earlier try in a carrier, or -1.
func tryIn(o *order.Order, carrier order.ID) int {
	return findTry(o, func(t *order.Try) bool { return inCarrier(t, carrier) })
}

func inCarrier(try *order.Try, carrier order.ID) bool {
	return try.Seat != nil && try.Seat.Carrier == carrier
}

func ranInCarrier(try *order.Try) bool {
	return try.Seat != nil && try.Inclusion.Outcome == order.CallSucceeded
}

// minedAs returns what has used a try's slot, or nil.
func minedAs(try *order.Try) *order.Inclusion {
	if try.Inclusion.Outcome == 0 {
		return nil
	}
	return &try.Inclusion
}

func findTry(o *order.Order, chosen func(*order.Try) bool) int {
	for i := range o.Tries {
		if chosen(&o.Tries[i]) {
			return i
		}
	}
	return -1
}

func countTries(o *order.Order, chosen func(*order.Try) bool) (count int) {
	for i := range o.Tries {
		if chosen(&o.Tries[i]) {
			count++
		}
	}
	return count
}
