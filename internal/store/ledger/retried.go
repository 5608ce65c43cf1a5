package ledger

import "github.com/kestrel-perps/kestrel/internal/order"

// Retried returns an unsigned order that has had a try, or nil.
func (l *Ledger) Retried(id order.ID) *order.Order {
	if o := l.order(id); o != nil && len(o.Tries) > 0 && !o.HasSlot() {
		return o
	}
	return nil
}
