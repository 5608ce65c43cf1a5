package wire

import "github.com/kestrel-perps/kestrel/internal/order"

// Page returns the reply's Orders, which have no signatures.
func (r *Reply) Page() []*order.Order {
	orders := make([]*order.Order, len(r.Orders))
	for i, o := range r.Orders {
		orders[i] = o.Order()
	}
	return orders
}
