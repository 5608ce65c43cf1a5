package ledger

import "github.com/kestrel-perps/kestrel/internal/order"

// asKnown returns a failure as the ledger's version names it. Up to version 6, every delay was unincludable.
func (l *Ledger) asKnown(why order.Failure) *order.Failure {
	if why.Reason == order.Delayed && l.version < delaysVersion {
		why.Reason = order.Unincludable
	}
	return &why
}
