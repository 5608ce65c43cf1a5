package policy

import (
	"slices"

	"github.com/kestrel-perps/kestrel/internal/contracts"
	"github.com/kestrel-perps/kestrel/internal/order"
)

// LeastOverhead returns what is known of an order's overhead before it is checked, or nil if it goes plain.
func (r *Rules) LeastOverhead(spec *order.Spec) *order.Overhead {
	if !r.Carries(spec) {
		return nil
	}
	least := &order.Overhead{Gas: contracts.LeastOverhead}
	var paid []order.Feed
	for feed := range spec.Feeds() {
		if update := r.Update(feed); update != nil && !slices.Contains(paid, feed) {
			paid = append(paid, feed)
			least.Fee.Add(&least.Fee, &update.Value)
		}
	}
	return least
}
