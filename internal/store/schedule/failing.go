package schedule

import (
	"cmp"
	"slices"
	"time"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/store/ledger"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// Orders whose checks keep failing are the oldest, and would stand before every sound one for as long as their cause lasts.
// So while checks are scarce they leave their lines, and come back in turn: one for every three other orders that are
// checked, or as a batch while three quarters of the lanes have nothing to do.
//
// They wait in files, by doubt and priority, and the files take turns. So thousands that their own limits keep out hold up no order that
// only met an outage, is only like them, or has a lower priority.

const (
	// failingPart is one in how many checks they get.
	failingPart = 4
	// An order is failing after failingNaps checks with no verdict.
	failingNaps = 2
	// mendedEarns is how many more may follow one that has gone through, since they may have shared its cause.
	mendedEarns = 2
)

// doubt is why an order counts as failing.
type doubt int

const (
	noDoubt doubt = iota
	// ofFailingKind has not failed itself.
	ofFailingKind
	hadNoVerdict
	// awaitsConfirmation has failed a check, and the next may end it.
	awaitsConfirmation
	keptOutByItsLimits
	doubts

	failingFiles = int(doubts) * int(order.Priorities)
)

// file returns where an order waits. One that is checked again stands behind those of a burst that have yet to be checked at all.
func (d doubt) file(priority order.Priority) int {
	if d == awaitsConfirmation {
		d = ofFailingKind
	}
	return int(d)*int(order.Priorities) + int(priority)
}

// failingPlace is a ticket's place among the failing. The zero value is none.
type failingPlace struct {
	file int
	// round lets a file's tags take turns, as those of a line do.
	round  uint64
	number uint64
}

// failingLine holds a chain's failing orders that wait for their turn.
type failingLine struct {
	// waiting is by file, by round, and then by when they left their lines. served is the file that had the last turn.
	waiting *tickets
	served  int
	// rounds has the round that each file is in.
	rounds [failingFiles]uint64
	// earned is how many may come back now. let holds the last of each priority that did.
	earned  float64
	let     [order.Priorities]*Ticket
	count   uint64
	streaks map[orderKind]streak
	rebound rebound
	mending mending
}

func newFailingLine() failingLine {
	return failingLine{streaks: map[orderKind]streak{}, waiting: ledger.NewTree(func(t, u *Ticket) bool {
		own, other := t.nap.failing, u.nap.failing
		return cmp.Or(cmp.Compare(own.file, other.file), cmp.Compare(own.round, other.round), cmp.Compare(own.number, other.number)) < 0
	})}
}

// failing leaves out an order that waits for its source, which stands by instead.
func (t *Ticket) failing() bool {
	return t.doubt() != noDoubt && !t.isRetry()
}

func (t *Ticket) doubt() doubt {
	switch {
	case t.failures.Strength != 0:
		return awaitsConfirmation
	case t.naps >= failingNaps && t.keptOut:
		return keptOutByItsLimits
	case t.naps >= failingNaps:
		return hadNoVerdict
	case t.chain.failing.ofFailingKind(t):
		return ofFailingKind
	}
	return noDoubt
}

// makesWay reports whether a ticket must wait for its turn among the failing, where a batch has room for so many more.
func (t *Ticket) makesWay(room int) bool {
	c := t.chain
	scarce := c.ready()+c.sleeping[wire.ForLane] > room || c.failing.waiting.Len() > 0
	return scarce && !t.let && t.failing() && !c.failing.mending.excuses(t)
}

func (s *Scheduler) awaitTurn(t *Ticket) {
	line, why := &t.chain.failing, t.doubt()
	line.count++
	place := failingPlace{file: why.file(t.priority()), number: line.count}
	last := &t.tag.failingRounds[place.file/int(order.Priorities)]
	place.round = max(*last, line.rounds[place.file]) + 1
	*last = place.round
	s.sleep(t, nap{reason: t.obstacle(), until: never, failing: place, keepsTurn: why == ofFailingKind})
	line.waiting.Set(t)
}

// next returns the first ticket of the file whose turn it is, or nil. It passes over some priorities.
func (l *failingLine) next(passed [order.Priorities]bool) (next *Ticket) {
	var front Ticket
	for i := 1; i <= failingFiles && next == nil; i++ {
		front.nap.failing.file = (l.served + i) % failingFiles
		l.waiting.Ascend(&front, func(t *Ticket) bool {
			if !passed[t.priority()] {
				next = t
			}
			return false
		})
	}
	return next
}

// taken notes that a ticket has gone into a batch.
func (l *failingLine) taken(t *Ticket) {
	if !t.let {
		l.earn(1.0 / (failingPart - 1))
	}
	t.let = false
}

func (l *failingLine) earn(turns float64) { l.earned = min(l.earned+turns, float64(l.waiting.Len())) }

// letEarned readies the failing orders whose turns the others have earned.
func (s *Scheduler) letEarned(c *Chain) {
	c.failing.forgetStreaks(s.now.Monotonic)
	for ; c.failing.earned >= 1 && c.failing.waiting.Len() > 0; c.failing.earned-- {
		s.let(c.failing.next([order.Priorities]bool{}))
	}
}

// letIdle readies a batch of them if lanes have nothing else to do, and reports whether it did. Lanes that wait for the next
// batch's time are not idle: failing orders are the oldest, and would fill every batch ahead of those that are ready, or tied to a lane.
func (s *Scheduler) letIdle(c *Chain) bool {
	hasTied := func(ln *Lane) bool { return ln.tied.Len() > 0 && ln.working() }
	if c.failing.waiting.Len() == 0 || c.awaitsNextBlock(s.now.Monotonic) || c.pacedUntil() > s.now.Monotonic && (c.ready() > 0 || slices.ContainsFunc(c.lanes, hasTied)) {
		return false
	}
	busy, room := 0, 0
	for _, ln := range c.lanes {
		if ln.batch != nil {
			busy++
		} else if s.free(ln) {
			room = max(room, min(ln.room, c.room(len(c.lanes))))
		}
	}
	if busy >= max(len(c.lanes)/failingPart, 1) {
		return false
	}
	var untaken [order.Priorities]bool
	for priority, last := range c.failing.let {
		untaken[priority] = last != nil && last.let && last.state == ready
	}
	for count := range min(room, s.limits.setAside()) {
		t := c.failing.next(untaken)
		// All that are let stand ahead of any new order, so the quota must soon have paid for them.
		if t == nil || !t.batched && count >= cheapBatch && time.Duration(count)*c.orderTime > quotaAhead {
			return count > 0
		}
		s.let(t)
	}
	return room > 0
}

func (s *Scheduler) let(t *Ticket) {
	line := &t.chain.failing
	line.rounds[t.nap.failing.file] = t.nap.failing.round
	t.let, line.let[t.priority()], line.served = true, t, t.nap.failing.file
	s.enter(t, ready)
}
