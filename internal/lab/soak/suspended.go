package soak

import (
	"slices"
	"strings"
	"time"
)

// Suspension is one that the operator set and lifted.
type Suspension struct {
	ChainID uint64
	// Prefix is that of the keys that it covers. Without one it covers the venue that a watch keeps.
	Prefix string
	// Must lasts from the reply that set it until the request to lift it, and May from its request until the lift's reply.
	Must, May Span
	// Cancels means that its lift cancelled the orders that had been due.
	Cancels bool
	// Due are the numbers of some orders that were listed as queued or signed under it.
	Due []int
}

// suspensionsOf returns those that cover an order, or a watch's runs if that is nil.
func (c *court) suspensionsOf(o *Order) (covering []Suspension) {
	for _, s := range c.Suspensions {
		if s.ChainID == c.ID && (o == nil && s.Prefix == "" || o != nil && s.Prefix != "" && strings.HasPrefix(o.key(), s.Prefix)) {
			covering = append(covering, s)
		}
	}
	return covering
}

// signedUnder reports whether a call got its nonce while one of some suspensions had to be in force.
func (c *court) signedUnder(suspensions []Suspension, t *tx) bool {
	at := c.signed[t.slot]
	return slices.ContainsFunc(suspensions, func(s Suspension) bool {
		return at > s.Must.From+int64(clockSlack) && at < s.Must.To-int64(clockSlack)
	})
}

// judgeSuspended requires that no covered order gets a try, and that a lift which cancels leaves none that was due.
func (c *court) judgeSuspended(o *Order) {
	covering, calls := c.suspensionsOf(o), c.stories[o.N].calls
	if slices.ContainsFunc(calls, func(t *tx) bool { return c.signedUnder(covering, t) }) {
		c.fails(o, "signed_suspended", "it has %d transactions%s", len(calls), c.where(c.stories[o.N]))
	}
	for _, s := range covering {
		wasDue := slices.Contains(s.Due, o.N) || o.Kind == plain && o.Accepted != 0 && o.Accepted < s.Must.To
		if s.Cancels && wasDue && slices.ContainsFunc(calls, func(t *tx) bool { return c.signed[t.slot] > s.Must.To+int64(clockSlack) }) {
			c.fails(o, "ran_after_cancel", "it was due under a suspension, and got a try after its lift at %s", clock(s.Must.To))
			continue
		}
		if o.Born < s.Must.From || o.Accepted == 0 || o.Accepted > s.Must.To {
			continue
		}
		if c.counts["accepted under a suspension"]++; s.Cancels && o.Kind == plain && c.ran(o.N) {
			c.fails(o, "ran_after_cancel", "a lift was to cancel it at %s", clock(s.Must.To))
		}
	}
}

func (c *court) cancelledByLift(o *Order, e End) bool {
	return slices.ContainsFunc(c.suspensionsOf(o), func(s Suspension) bool {
		return s.Cancels && s.Must.To < e.Seen && c.mayBeDue(o, s.May.To)
	})
}

// mayBeDue reports whether an order can have been due by a time. A lift leaves any other alone.
func (c *court) mayBeDue(o *Order, by int64) bool {
	if max(o.Born, o.window().From-int64(clockSlack)) >= by {
		return false
	}
	for _, b := range c.blocks {
		if !o.isStop() || b.fired && b.Time < by && (b.replaced == 0 || b.replaced > o.Born-int64(c.MaxHeadAge)) {
			return true
		}
	}
	return false
}

// unsuspended returns the time that counts against Kestrel between two moments, less that in which some suspensions may have been in force.
func unsuspended(freeBy func(int64) time.Duration, suspensions []Suspension, from, to int64) time.Duration {
	free := freeBy(to) - freeBy(from)
	for _, s := range suspensions {
		if s.May.overlaps(from, to) {
			free -= freeBy(min(s.May.To, to)) - freeBy(max(s.May.From, from))
		}
	}
	return free
}
