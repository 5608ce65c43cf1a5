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
	if from < ln.Base {
		for saved := range idsOf(l.disk.Scan(slotKey(order.Slot{Lane: id, Nonce: from}), slotKey(order.Slot{Lane: id, Nonce: ln.Base}))) {
			keys = append(keys, orderKey(saved))
		}
	}
	for _, value := range l.disk.GetAll(keys) {
		if len(value) > 0 {
			orders = append(orders, new(order.Order))
			mustDecode(value, orders[len(orders)-1])
		}
	}
	for nonce := max(from, ln.Base); nonce < ln.Next; nonce++ {
		if o := l.order(ln.orderAt(nonce)); o != nil {
			orders = append(orders, o)
		}
	}
	return orders
}
