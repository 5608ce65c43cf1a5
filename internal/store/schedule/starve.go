package schedule

import (
	"time"

	"github.com/kestrel-perps/kestrel/internal/order"
)

// Starve notes that a signed call's check gets no bytes from its holder's adapter. That lasts until its next check is overdue.
func (ln *Lane) Starve(spec *order.Spec, now time.Duration) {
	for feed := range spec.Feeds() {
		ln.unfed[feed] = max(ln.unfed[feed], now+adapterPatience)
	}
}
