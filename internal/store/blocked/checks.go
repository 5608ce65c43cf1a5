package blocked

import (
	"slices"
	"time"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// A sift can be wrong in the same way every time, as where a venue refuses a sender that has code. So stops also get checks,
// in a slow round, which leave them where they are unless they pass. Causes take turns in it.

const (
	// In each checkPeriod up to so many stops of each standing are checked.
	checkPeriod                = time.Second
	siftedChecks, opaqueChecks = 1, 64
	// A cause's round begins at most so often.
	siftedRound, opaqueRound = 10 * time.Second, 3 * time.Second
	// Checks take about batchCalls calls together, and checkCalls each. While other orders wait they take one part in checksPart
	// of the quotas, which makes a quarter with the sifts, and otherwise one in idleChecksPart.
	batchCalls, checkCalls, checksPart, idleChecksPart = 8, 5, 20, 4
	// mostManners is how many a function remembers.
	mostManners = 16
	// Once mostMisread of a cause's stops in a row have passed a check and failed a sift, all of them are woken.
	mostMisread = 3
)

// ToCheck returns the stops that are to get a check now.
func (b *Book) ToCheck(pace Pace) (orders []*order.Order) {
	if pace.Now < b.checkAt || len(b.causes) == 0 {
		return nil
	}
	most, each := opaqueChecks, checksPart*pace.CallTime
	if !pace.OrdersWait {
		each = idleChecksPart * pace.CallTime
	}
	if each > 0 {
		most = min(max(int(checkPeriod/each)/checkCalls, 1), most)
	}
	left, served := [...]int{sifted: siftedChecks, opaque: most, unfired: 0}, []*cause{}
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
	b.checkAt = pace.Now + max(checkPeriod, time.Duration(callsFor(len(orders)))*each)
	return orders
}

func callsFor(checks int) int { return min(checks, 1)*batchCalls + checks*checkCalls }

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

// Checked takes a lane's finding, which may be of such a check.
func (b *Book) Checked(v *wire.Verdict) {
	s := b.stops[v.Order]
	switch {
	case s == nil || !b.has(s) || s.order.Spec.Revision != v.Revision:
	case v.Failure == order.Failure{}:
		s.doubt = proven
		b.put(s, b.hopeful, true)
	case v.Failure.Reason != order.Undecided:
		if s.cause.standing == opaque { // Their checks come soon, so only an unbroken run of passes is worth waking them all.
			s.cause.misread = 0
		}
		if f, manner := s.cause.called, v.Failure.Manner(); !slices.Contains(f.manners, manner) {
			f.manners = append(f.manners[max(len(f.manners)+1-mostManners, 0):], manner)
		}
	}
}

// standingIf returns a stop's standing if its sift reverts so. A revert that no check has seen may be the sift's own doing.
func (s *stop) standingIf(reverts *order.Failure) standing {
	if manner := reverts.Manner(); manner == s.order.LastCheck.Failure.Manner() || slices.Contains(s.cause.called.manners, manner) {
		return sifted
	}
	return opaque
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
