package audit

import (
	"bytes"
	"slices"

	"github.com/kestrel-perps/kestrel/internal/lab/carried"
)

// checkUpdates checks that a carrier makes each update call once, and only for a member that needs it.
func (j *judge) checkUpdates(name string, c *carrier) {
	for i, update := range c.Updates {
		repeats := func(earlier carried.Call) bool {
			return earlier.To == update.To && bytes.Equal(earlier.Data, update.Data)
		}
		if c.payers(uint64(i)) == 0 || slices.ContainsFunc(c.Updates[:i], repeats) || update.To == c.guard {
			j.violate(wrongCall, name, "its update call %d serves no member, repeats another, or is addressed to the guard", i)
		}
	}
}

// payers counts the members that need an update.
func (c *carrier) payers(update uint64) (count uint64) {
	for i := range c.Members {
		count += c.Members[i].Needs >> update & 1
	}
	return count
}

// checkUpdateFees checks that the members that need an update share what it was paid equally, and to the wei.
func (j *judge) checkUpdateFees(name string, c *carrier, made []carried.Record, bookings []booking, unshared uint64) {
	var paid, shown uint64
	if slices.ContainsFunc(bookings, booking.lapsed) {
		shown = unshared
	}
	least := make([]uint64, len(c.Members))
	for _, record := range made {
		if record.Outcome != carried.Succeeded {
			continue
		}
		value := low64(c.Updates[record.Index].Value)
		paid += value
		for place := range c.Members {
			if c.Members[place].Needs>>record.Index&1 == 1 {
				least[place] += value / c.payers(record.Index)
			}
		}
	}
	for _, b := range bookings {
		shown += b.Seat.UpdateFee
		if b.Seat.Place >= uint64(len(least)) { // checkCarrier has said so.
			continue
		}
		owes, needsNone := least[b.Seat.Place], c.Members[b.Seat.Place].Needs == 0
		if b.Seat.UpdateFee < owes && !b.lapsed() || needsNone && b.Seat.UpdateFee != 0 {
			j.violate(wrongShares, b.key, "it shows %d wei for update calls, and its part is %d", b.Seat.UpdateFee, owes)
		}
	}
	if shown != paid {
		j.violate(wrongShares, name, "its members show %d wei for update calls, and it paid %d", shown, paid)
	}
}
