package blocked

import (
	"slices"
	"time"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// A sift can be wrong in the same way every time, as where a venue refuses a sender that has code. So stops also get checks,
// which leave them where they are unless they pass. See journal/bug-611-a-large-book-that-sifts-misjudge.md.

const (
	// In each checkPeriod up to mostChecks stops are checked. The next wait until those are answered, or for checksLost, and then rest as sifts do.
	checkPeriod, mostChecks, checksLost = time.Second, 64, 5 * time.Second
	// An opaque stop, or one whose trigger keeps moving, is checked every recheckGap. A round of the others begins after a second for each, from siftedRound to longestSiftedRound.
	recheckGap, siftedRound, longestSiftedRound = 3 * time.Second, 10 * time.Second, time.Minute
	// Checks take about batchCalls calls together, and checkCalls each. While other orders wait they take one part in checksPart
	// of the quotas, which makes a quarter with the sifts, and otherwise one in idleChecksPart.
	batchCalls, checkCalls, checksPart, idleChecksPart = 8, 5, 20, 4
	// Once mostMisread of a cause's stops in a row have passed a check and failed a sift, all of them are woken.
	mostMisread = 3
)

// claim is why a stop is to get a check. The first is the strongest.
type claim uint8

const (
	// isOpaque is that of a stop which sifts cannot judge.
	isOpaque claim = iota
	// isUnchecked is that of one which only a sift has blocked.
	isUnchecked
	// hasMoved is that of one which still reverts in a sift, though its trigger has a new value.
	hasMoved
	// hasTurn is that of any other, in a slow round.
	hasTurn
	claims
)

// checkTurns lets no claim shut out another. A turn that is not used goes to the strongest.
var checkTurns = [...]claim{isOpaque, isUnchecked, isOpaque, hasMoved, isOpaque, isUnchecked, hasMoved, hasTurn}

// checks paces them.
type checks struct {
	// unchecked has a line for each class. lines has those of each claim that are not empty.
	unchecked [classes]line
	lines     [claims]ring[*line]
	checkTurn int
	// awaited are the last that were asked for, at checkedAt, until any is answered. The next may be at checkAt.
	awaited            []order.ID
	checkedAt, checkAt time.Duration
}

// line holds stops that have one claim, oldest first.
type line struct {
	ring[*stop]
	claim claim
	seat  seat
}

// enqueue leaves a stop that is in a line where it is.
func (b *Book) enqueue(s *stop, l *line, why claim) {
	if s.line != nil {
		return
	}
	if l.len() == 0 {
		l.claim, l.seat = why, b.lines[why].add(l, false)
	}
	s.line, s.inLine = l, l.add(s, false)
}

func (b *Book) dequeue(s *stop) {
	if l := s.line; l != nil {
		if l.remove(s.inLine); l.len() == 0 {
			b.lines[l.claim].remove(l.seat)
		}
	}
	s.line, s.inLine = nil, nil
}

// ToCheck returns the stops that are to get a check now.
func (b *Book) ToCheck(pace Pace) (orders []*order.Order) {
	if b.awaited != nil && pace.Now < b.checkedAt+checksLost { // Nothing else tells what they cost the endpoints.
		b.checkAt = max(b.checkAt, min(pace.Now+restFactor*(pace.Now-b.checkedAt), b.checkedAt+checksLost))
		return nil
	}
	if pace.Now < b.checkAt || len(b.causes) == 0 {
		return nil
	}
	most, each := mostChecks, checksPart*pace.CallTime
	if !pace.OrdersWait {
		each = idleChecksPart * pace.CallTime
	}
	if each > 0 {
		most = min(max(int(checkPeriod/each)/checkCalls, 1), most)
	}
	var spent [claims]bool
	for b.awaited = nil; len(orders) < most && slices.Contains(spent[:], false); {
		why := checkTurns[b.checkTurn%len(checkTurns)]
		if spent[why] {
			why = claim(slices.Index(spent[:], false))
		}
		s := b.claimant(why, pace.Now)
		if spent[why] = s == nil; s != nil && s.checkedAt != pace.Now {
			b.dequeue(s)
			s.checkedAt, b.checkTurn = pace.Now, b.checkTurn+1
			orders, b.awaited = append(orders, s.order), append(b.awaited, s.order.ID)
		}
	}
	b.checkedAt, b.checkAt = pace.Now, pace.Now+max(checkPeriod, time.Duration(callsFor(len(orders)))*each)
	return orders
}

func callsFor(checks int) int { return min(checks, 1)*batchCalls + checks*checkCalls }

// claimant returns the next stop with a claim, or nil. Lines take turns, as causes do.
func (b *Book) claimant(why claim, now time.Duration) *stop {
	if why == isUnchecked || why == hasMoved {
		for lines, left := &b.lines[why], b.lines[why].len(); left > 0; left-- {
			if s := lines.next().first(); s.checkedAt == 0 || now-s.checkedAt >= recheckGap {
				return s
			}
		}
		return nil
	}
	for c := range b.causeRound.all {
		if c.standing == unfired || (c.standing == opaque) != (why == isOpaque) {
			continue
		}
		if s := c.nextToCheck(now); s != nil {
			b.causeRound.members.MoveToBack(c.seat)
			return s
		}
	}
	return nil
}

// nextToCheck returns nil between two rounds. A new cause begins with a rest, since a check has just made it.
func (c *cause) nextToCheck(now time.Duration) (next *stop) {
	period := min(max(time.Duration(c.stops.Len())*time.Second, siftedRound), longestSiftedRound)
	if c.standing == opaque {
		period = recheckGap
	} else if c.roundAt == 0 {
		c.roundAt = now + siftedRound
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
	if slices.Contains(b.awaited, v.Order) {
		b.awaited = nil
	}
	s := b.stops[v.Order]
	switch {
	case s == nil || !b.has(s) || s.order.Spec.Revision != v.Revision:
	case v.Failure == order.Failure{}:
		s.doubt, s.passedOn = proven, v.Block
		b.put(s, b.hopeful, true)
	case v.Failure.Reason != order.Undecided:
		if s.cause.standing == opaque { // Their checks come soon, so only an unbroken run of passes is worth waking them all.
			s.cause.misread = 0
		}
		s.cause.called.manners.add(v.Failure.Manner())
	}
}

// standingIf returns a stop's standing if its sift reverts so. A revert that no check has seen may be the sift's own doing.
func (s *stop) standingIf(reverts *order.Failure) standing {
	if manner := reverts.Manner(); manner == s.order.LastCheck.Failure.Manner() || slices.Contains(s.cause.called.manners, manner) {
		return sifted
	}
	return opaque
}

// learn takes what a sift of a block has made of a proven stop. Others that failed alike may be as wrongly judged.
// But a price that came back for a moment fails a whole batch of them so, and one that has just come back fails them on the block before.
func (b *Book) learn(s *stop, siftPassed bool, block uint64, now time.Duration) {
	c := s.cause
	switch {
	case c.standing == opaque:
		c.misread++
	case siftPassed:
		c.misread = 0
	case block >= s.passedOn && now != c.misreadAt:
		c.misread, c.misreadAt = c.misread+1, now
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
