package ledger

import "github.com/kestrel-perps/kestrel/internal/order"

// MarkSecret returns the secret of the shard's marks. It is zero before version 6, comes with the raise to it, and never changes.
func (l *Ledger) MarkSecret() *order.MarkSecret { return &l.meta.MarkSecret }

func (l *Ledger) keepSecret(secret *order.MarkSecret) {
	if secret != nil && l.version >= 6 && l.meta.MarkSecret.IsZero() {
		l.meta.MarkSecret = *secret
	}
}
