package ledger

import "github.com/kestrel-perps/kestrel/internal/order"

// LastSlots returns the orders in a lane's last nonces, oldest first. It reads the disk, and leaves out those that are not on it.
func (l *Ledger) LastSlots(id order.LaneID, count order.Nonce) (orders []*order.Order) {
	_, ln := l.lane(id)
	if ln == nil {
		return nil
	}
	from := ln.Next - min(count, ln.Next)
	var keys [][]byte
	var nonces []order.Nonce
	if from < ln.Base {
		for key, saved := range l.disk.Scan(slotKey(order.Slot{Lane: id, Nonce: from}), slotKey(order.Slot{Lane: id, Nonce: ln.Base})) {
			keys, nonces = append(keys, orderKey(decodeID(saved))), append(nonces, order.Nonce(lastNumber(key)))
		}
	}
	for i, value := range l.disk.GetAll(keys) {
		if len(value) > 0 {
			o := new(order.Order)
			mustDecode(value, o)
			orders = append(orders, o.InSlot(order.Slot{Lane: id, Nonce: nonces[i]}))
		}
	}
	for nonce := max(from, ln.Base); nonce < ln.Next; nonce++ {
		if o := l.inSlot(ln, nonce); o != nil {
			orders = append(orders, o)
		}
	}
	return orders
}
