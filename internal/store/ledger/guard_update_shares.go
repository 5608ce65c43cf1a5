package ledger

import (
	"cmp"

	"github.com/holiman/uint256"

	"github.com/kestrel-perps/kestrel/internal/contracts"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// shareUpdates divides the gas and the value of each update call that a carrier made equally among the members that need it, to the
// last unit. It sets their UpdateFee, and returns the gas that each answers for, its own included.
func shareUpdates(parts []order.Inclusion, made []wire.UpdateReceipt, bills []wire.UpdateBill) (gas []uint64) {
	gas = make([]uint64, len(parts))
	for place := range parts {
		gas[place] = parts[place].GasUsed
	}
	for _, update := range made {
		if update.Place >= len(bills) { // Only an endpoint that is wrong says so.
			continue
		}
		bill := &bills[update.Place]
		for i, place := range bill.Payers {
			gas[place] += equalPart(uint256.NewInt(update.GasUsed), i, len(bill.Payers)).Uint64()
			if update.Succeeded && !bill.Value.IsZero() {
				share := equalPart(&bill.Value, i, len(bill.Payers))
				parts[place].UpdateFee = share.Add(share, cmp.Or(parts[place].UpdateFee, new(uint256.Int)))
			}
		}
	}
	return gas
}

// equalPart returns the ith of so many parts of a whole. The first get what is left over, a unit each.
func equalPart(whole *uint256.Int, i, parts int) *uint256.Int {
	part, left := new(uint256.Int).DivMod(whole, uint256.NewInt(uint64(parts)), new(uint256.Int))
	if left.GtUint64(uint64(i)) {
		part.AddUint64(part, 1)
	}
	return part
}

// billsOf returns those of a carrier's updates, if its receipt shows any.
func billsOf(carrier *order.Order, receipt *wire.Receipt) []wire.UpdateBill {
	if len(receipt.Updates) == 0 {
		return nil
	}
	sent, _ := contracts.DecodeCarrier(carrier.Spec.Call.Data) // The ledger has encoded it.
	return wire.UpdateBills(sent)
}
