package ledger

import "github.com/kestrel-perps/kestrel/internal/order"

// amend edits what an order has to remember. Most have nothing.
func amend(o *order.Order, edit func(*order.Amends)) {
	fresh := amends(o)
	edit(&fresh)
	if fresh == (order.Amends{}) {
		o.Amends = nil
	} else {
		o.Amends = &fresh
	}
}

func amends(o *order.Order) order.Amends {
	if o == nil || o.Amends == nil {
		return order.Amends{}
	}
	return *o.Amends
}
