package ledger

import "github.com/kestrel-perps/kestrel/internal/order"

// mayStartTry reports whether an order may get a slot. Every try, the first too, passes here as it is journaled.
func (l *Ledger) mayStartTry(o *order.Order) bool { return o.State == order.Queued && !l.awaitsHold(o) }
