package dispatch

import (
	"math"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/store/ledger"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// maxBookChanges and maxBookBytes bound the changes in one message.
const maxBookChanges, maxBookBytes = 4000, 512 << 10

// book is what the leader knows of a follower's trigger calls.
type book struct {
	// since names the series of changes that it is told, and told counts their messages.
	since order.Time
	told  uint64
	// oldestAt is when its oldest reading was made, and unlisted how many unreadable calls it has not named.
	oldestAt time.Duration
	unlisted int
	// shortlist is the last that any follower has reported.
	shortlist []common.Hash
	// submitted is the next message's Submitted. announced means that the follower has been asked to fetch it, which may next be done at announceAt.
	submitted, announced bool
	announceAt           time.Duration
}

// note takes an order's change. Only a client's act is worth a read between blocks: a stop that rests again has just been checked.
func (b *book) note(change ledger.Change) {
	if o := change.New; o.State == order.Waiting && o.Spec.Trigger != nil && !o.Scheduled {
		b.submitted = b.submitted || change.Old == nil || change.Old.Spec.Revision < o.Spec.Revision
	}
}

// announceTriggers wakes a follower that would hear of new triggers only after the next block. It returns when it must next be called.
func (l *Leader) announceTriggers(c *chainState) time.Duration {
	switch b := &c.book; {
	case !b.submitted || b.announced || c.holder == nil || c.deferred || c.advance.applying:
	case l.now.Monotonic < b.announceAt:
		return b.announceAt
	default:
		b.announced, b.announceAt = true, l.now.Monotonic+wire.NewTriggersPeriod
		c.holder.Send(&wire.Message{NewTriggers: c.state.ID})
	}
	return math.MaxInt64
}

// forget has the follower told everything again.
func (b *book) forget() { b.told = 0 }

func (b *book) hear(report *wire.BookReport, now time.Duration) {
	if !report.Inherited {
		b.oldestAt = now - report.Oldest
	}
	b.unlisted = report.Unlisted
	if len(report.Shortlist) > 0 {
		b.shortlist = report.Shortlist
	}
	if report.Lost {
		b.forget()
	}
}

// triggerAge returns the age of a chain's oldest trigger reading, or zero if it has no triggers.
func (l *Leader) triggerAge(c *chainState) time.Duration {
	if l.ledger.Watched(c.state.ID) == 0 {
		return 0
	}
	if c.book.oldestAt == 0 {
		return l.now.Monotonic - l.began.Monotonic
	}
	return l.now.Monotonic - c.book.oldestAt
}

func (l *Leader) tellBook(c *chainState, m *wire.ChainState) {
	b, id := &c.book, c.state.ID
	m.Book = &wire.BookChanges{Submitted: b.submitted, Backlog: c.queue.ChecksWait()}
	b.submitted, b.announced = false, false
	if b.told == 0 || !l.ledger.TakeBookChanges(id, m.Book, maxBookChanges, maxBookBytes) {
		b.since, b.told = l.now.Wall, 0
		m.Book.Shortlist = b.shortlist
		l.ledger.RetellBook(id, b.shortlist...)
		l.ledger.TakeBookChanges(id, m.Book, maxBookChanges, maxBookBytes)
	}
	m.Book.Since, m.Book.Number = b.since, b.told
	b.told++
}
