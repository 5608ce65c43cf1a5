package ledger

import (
	"slices"

	"github.com/kestrel-perps/kestrel/internal/wire"
)

// Delivered returns the number of the event up to which a webhook has had all, and whether the ledger knows the webhook.
func (l *Ledger) Delivered(webhook string) (through uint64, known bool) {
	if i := l.findWebhook(webhook); i >= 0 {
		return l.meta.Delivered[i].Through, true
	}
	return 0, false
}

func (l *Ledger) findWebhook(name string) int {
	return slices.IndexFunc(l.meta.Delivered, func(d wire.Delivery) bool { return d.Webhook == name })
}

// noteDelivered never moves a webhook back, nor past the newest event, which would skip those to come.
func (l *Ledger) noteDelivered(d *wire.Delivery) {
	switch i := l.findWebhook(d.Webhook); {
	case l.version < 4 || d.Through > l.meta.LastEvent:
	case i < 0:
		l.meta.Delivered = append(l.meta.Delivered, *d)
	case d.Through > l.meta.Delivered[i].Through:
		l.meta.Delivered[i] = *d
	}
}
