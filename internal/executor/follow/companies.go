package follow

import (
	"slices"
	"time"

	"github.com/kestrel-perps/kestrel/internal/order"
)

// A trigger that rests behind its feed's update call shares a call of the lens only with that feed's others. So a read costs a call
// for each such feed, and a quota may never pay for one of many in time. See journal/bug-997-many-feeds-behind-a-quota.md.

// After the budget has failed a prompt read of more, only fewFeeds are near, and the sweep reads as many at a time.
// That lasts for trialRation, and for longRation once the budget is seen to pay for few. One that pays for nothing may only have a hiccup.
const fewFeeds, trialRation, longRation = 8, 2 * time.Second, time.Minute

// feedPlaces bounds the feeds whose update calls some reads make. If nil, it bounds nothing.
type feedPlaces struct {
	taken []order.Feed
	most  int
}

// admits gives a probe's feed a place if it needs one, and reports whether it has all that it needs.
func (f *feedPlaces) admits(one *probe) bool {
	if f == nil || !one.updated || slices.Contains(f.taken, *one.Append) {
		return true
	}
	if len(f.taken) == f.most {
		return false
	}
	f.taken = append(f.taken, *one.Append)
	return true
}

// rationFeeds follows a prompt read, which may have lacked the budget.
func (p *probes) rationFeeds(lacked bool) {
	places := feedPlaces{most: fewFeeds}
	switch {
	case p.now < p.feedsRationedUntil:
		p.paysForFewFeeds = !lacked
	case !slices.ContainsFunc(p.prompt, func(one *probe) bool { return !places.admits(one) }):
	case !lacked:
		p.paysForFewFeeds = false
	case p.paysForFewFeeds:
		p.feedsRationedUntil = p.now + longRation
	default:
		p.feedsRationedUntil = p.now + trialRation
	}
}

// placesForFeeds returns those of a new read. It has none while one of some others reads a feed, or they would all wait for the same quota.
func (p *probes) placesForFeeds(others []part) *feedPlaces {
	if p.now >= p.feedsRationedUntil {
		return nil
	}
	for _, read := range others {
		if slices.ContainsFunc(read.probes, func(one *probe) bool { return one.updated }) {
			return &feedPlaces{}
		}
	}
	return &feedPlaces{most: fewFeeds}
}

// nearPlacesForFeeds leaves the sweep more of the quota while it is behind.
func (p *probes) nearPlacesForFeeds() *feedPlaces {
	places := p.placesForFeeds(nil)
	if places != nil && p.sweep.inLens.behind(p.now) {
		places.most = fewDirect
	}
	return places
}

// leftProbe was next in the sweep, and had no place for its feed.
type leftProbe struct {
	*probe
	wasHurried bool
}

func (s *sweep) putBack(left []leftProbe) {
	for _, one := range left {
		if s.awaitUntil(one.probe, one.sweepAt); one.wasHurried {
			s.hurry(one.probe)
		}
	}
}
