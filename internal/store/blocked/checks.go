package blocked

import (
	"time"

	"github.com/kestrel-perps/kestrel/internal/order"
)

// A sift can be wrong in the same way every time, as where a venue refuses a sender that has code. So stops also get checks,
// in a slow round, which leave them where they are unless they pass. Causes take turns in it.

const (
	// In each checkPeriod up to so many stops of each standing are checked.
	checkPeriod                = time.Second
	siftedChecks, opaqueChecks = 1, 4
	// A cause's round begins at most so often.
	siftedRound, opaqueRound = 10 * time.Second, time.Second
	// A check has about checkCalls calls. Checks take one part in checksPart of the quotas, which makes a quarter with the sifts.
	checkCalls, checksPart = 12, 20
	// Once mostMisread of a cause's stops in a row have passed a check and failed a sift, all of them are woken.
	mostMisread = 3
)

// ToCheck returns the stops that are to get a check now.
func (b *Book) ToCheck(pace Pace) (orders []*order.Order) {
	if pace.Now < b.checkAt || len(b.causes) == 0 {
		return nil
	}
	left, served := [...]int{sifted: siftedChecks, opaque: opaqueChecks, unfired: 0}, []*cause{}
	for c := range b.causeRound.all {
		had := len(orders)
		for ; left[c.standing] > 0; left[c.standing]-- {
			s := c.nextToCheck(pace.Now)
			if s == nil {
				break
			}
			orders = append(orders, s.order)
		}
		if len(orders) > had {
			served = append(served, c)
		}
	}
	for _, c := range served {
		b.causeRound.members.MoveToBack(c.seat)
	}
	b.checkAt = pace.Now + max(checkPeriod, time.Duration(len(orders))*checkCalls*checksPart*pace.CallTime)
	return orders
}

// nextToCheck returns nil between two rounds. A new cause begins with a rest, since a check has just made it.
func (c *cause) nextToCheck(now time.Duration) (next *stop) {
	period := siftedRound
	if c.standing == opaque {
		period = opaqueRound
	} else if c.roundAt == 0 {
		c.roundAt = now + period
	}
	if c.checked != nil {
		c.stops.Ascend(c.checked, func(s *stop) bool { next = s; return false })
	}
	if next == nil && now >= c.roundAt {
		next, _ = c.stops.Min()
		c.roundAt = now + period
	}
	if c.checked = nil; next != nil {
		c.checked = &stop{since: next.since, order: &order.Order{ID: next.order.ID + 1}}
	}
	return next
}

// Passed takes the word that a revision of an order has passed such a check.
func (b *Book) Passed(id order.ID, revision uint64) {
	if s := b.stops[id]; s != nil && b.has(s) && s.order.Spec.Revision == revision {
		s.doubt = proven
		b.put(s, b.hopeful, true)
	}
}

// learn takes what a sift has made of a proven stop. Others that failed alike may be as wrongly judged.
func (b *Book) learn(c *cause, siftPassed bool) {
	if c.misread++; siftPassed && c.standing != opaque {
		c.misread = 0
	}
	if c.misread >= mostMisread {
		c.misread = 0
		c.stops.Scan(func(s *stop) bool {
			s.doubt = proven
			b.wake(s)
			return true
		})
	}
}
