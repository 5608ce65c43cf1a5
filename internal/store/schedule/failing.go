package schedule

import (
	"slices"
	"time"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/store/ledger"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// Orders whose checks keep failing are the oldest, and would stand before every sound one for as long as their cause lasts.
// So while checks are scarce they leave their lines, and come back in turn: one for every three other orders that are
// checked, or as a batch while three quarters of the lanes have nothing to do.

const (
	// failingPart is one in how many checks they get.
	failingPart = 4
	// An order is failing after failingNaps checks with no verdict. So is a stop that has failed and fired again within refiring.
	failingNaps, refiring = 2, time.Minute
	// mendedEarns is how many more may follow one that has gone through, since they may have shared its cause.
	mendedEarns = 2
)

// failingLine holds a chain's failing orders that wait for their turn.
type failingLine struct {
	// waiting is by priority, and then by when they left their lines.
	waiting *tickets
	// earned is how many may come back now. let holds the last of each priority that did.
	earned  float64
	let     [order.Priorities]*Ticket
	count   uint64
	streaks map[orderKind]streak
}

func newFailingLine() failingLine {
	return failingLine{streaks: map[orderKind]streak{}, waiting: ledger.NewTree(func(t, u *Ticket) bool {
		own, other := slices.Index(serviceOrder[:], t.priority()), slices.Index(serviceOrder[:], u.priority())
		return own < other || own == other && t.nap.failing < u.nap.failing
	})}
}

// failing leaves out an order that waits for its source, which stands by instead.
func (t *Ticket) failing() bool {
	return (t.failsItself() || t.chain.failing.ofFailingKind(t)) && !t.isRetry()
}

func (t *Ticket) failsItself() bool {
	check := t.order.LastCheck
	refired := check != nil && check.RestUntil != 0 && t.order.DueAt.Sub(check.At) < refiring
	return t.naps >= failingNaps || t.failures.Strength != 0 || refired
}

// makesWay reports whether a ticket must wait for its turn among the failing, where a batch has room for so many more.
func (t *Ticket) makesWay(room int) bool {
	c := t.chain
	scarce := c.ready()+c.sleeping[wire.ForLane] > room || c.failing.waiting.Len() > 0
	return scarce && !t.let && t.failing()
}

func (s *Scheduler) awaitTurn(t *Ticket) {
	line := &t.chain.failing
	line.count++
	s.sleep(t, nap{reason: wire.ForCheck, until: never, failing: line.count, keepsTurn: !t.failsItself()})
	line.waiting.Set(t)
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
		s.let(first(c.failing.waiting))
	}
}

// letIdle readies a batch of them if lanes have nothing else to do, and reports whether it did.
func (s *Scheduler) letIdle(c *Chain) bool {
	if c.failing.waiting.Len() == 0 {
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
	last := c.failing.let[first(c.failing.waiting).priority()]
	if busy >= max(len(c.lanes)/failingPart, 1) || last != nil && last.let && last.state == ready {
		return false
	}
	for range min(room, c.failing.waiting.Len()) {
		s.let(first(c.failing.waiting))
	}
	return room > 0
}

func (s *Scheduler) let(t *Ticket) {
	t.let, t.chain.failing.let[t.priority()] = true, t
	s.enter(t, ready)
}
