package endpoint

import (
	"cmp"
	"slices"
	"time"

	"github.com/kestrel-perps/kestrel/internal/chain/quota"
)

// A provider runs only so much gas in a second. Where credit does not tell them apart, every executor would give its large carriers
// to the same two, and leave the others idle. So the leader deals them out in turn. See journal/provider-gas.md.

// A poll that found an endpoint near is old after nearLasts, or after nearBlocks if that is longer.
const nearLasts, nearBlocks = 5 * time.Second, 5

// confirmNear polls the endpoints that were near long ago. One that pushes its heads is otherwise polled once a minute, and
// its route may have changed. See journal/dealing-by-gas.md.
func (s *Set) confirmNear(now time.Time) {
	for _, e := range s.all {
		if e.roundTrip() <= near && now.Sub(e.lastPoll) > max(nearLasts, nearBlocks*s.profile.BlockTime) {
			s.poll(e)
		}
	}
}

// choose returns two of some endpoints, which are in the order of richerFirst. Two that are near are the exchange's own, and keep all.
func (p *Part) choose(ready panel, now time.Time) panel {
	large := p.largeCarrier()
	if large == nil || large.Deal == 0 {
		return ready[:2]
	}
	if p.set.confirmNear(now); max(ready[0].roundTrip(), ready[1].roundTrip()) <= near {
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
