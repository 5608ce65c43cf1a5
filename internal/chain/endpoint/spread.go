package endpoint

import (
	"cmp"
	"slices"
	"time"

	"github.com/kestrel-perps/kestrel/internal/chain/quota"
)

// A provider runs only so much gas in a second. Where credit does not tell them apart, every executor would give its large carriers
// to the same two, and leave the others idle. So the leader deals them out in turn. See journal/provider-gas.md.

// choose returns two of some endpoints, which are in the order of richerFirst. Two that are near are the exchange's own, and keep all.
func (p *Part) choose(ready panel, now time.Time) panel {
	large := p.largeCarrier()
	if large == nil || max(ready[0].roundTrip(), ready[1].roundTrip()) <= near {
		return ready[:2]
	}
	alike := ready.those(func(e *Endpoint) bool {
		return p.set.erratic(e) == p.set.erratic(ready[0]) && e.Budget.Credit(quota.Check, now) == ready[0].Budget.Credit(quota.Check, now)
	})
	if len(alike) <= 2 {
		return ready[:2]
	}
	slices.SortFunc(alike, func(a, b *Endpoint) int { return cmp.Compare(a.Place, b.Place) })
	first := int(large.Deal % uint64(len(alike)))
	return panel{alike[first], alike[(first+1)%len(alike)]}
}
