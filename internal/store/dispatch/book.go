package dispatch

import (
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/internal/order"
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
	m.Book = &wire.BookChanges{}
	if b.told == 0 || !l.ledger.TakeBookChanges(id, m.Book, maxBookChanges, maxBookBytes) {
		b.since, b.told = l.now.Wall, 0
		m.Book.Shortlist = b.shortlist
		l.ledger.RetellBook(id, b.shortlist...)
		l.ledger.TakeBookChanges(id, m.Book, maxBookChanges, maxBookBytes)
	}
	m.Book.Since, m.Book.Number = b.since, b.told
	b.told++
}
