package wire

import (
	"github.com/kestrel-perps/kestrel/internal/contracts"
	"github.com/kestrel-perps/kestrel/internal/order"
)

// noteCarrier adds what the ledger needs to know of a carrier that its journal may have lost.
func (tx *Transaction) noteCarrier(carrier *contracts.Carrier) {
	tx.Updates, tx.Starts = UpdateBills(carrier), make([]*order.Call, len(carrier.Members))
	for place := range carrier.Members {
		m := &carrier.Members[place]
		stem := order.Call{To: m.Call.To, Value: m.Value, Data: m.Call.Data}
		tx.Members = append(tx.Members, stem.Extended(m.Call.Tail).Digest())
		if len(m.Call.Tail) > 0 {
			tx.Starts[place] = stem.Extended(m.Call.Tail[:1]).Start()
		}
	}
}

// UpdateBills returns those of a carrier's updates.
func UpdateBills(carrier *contracts.Carrier) (bills []UpdateBill) {
	for i := range carrier.Updates {
		bill := UpdateBill{Value: carrier.Updates[i].Value}
		for place := range carrier.Members {
			if carrier.Members[place].Needs>>i&1 == 1 {
				bill.Payers = append(bill.Payers, place)
			}
		}
		bills = append(bills, bill)
	}
	return bills
}
