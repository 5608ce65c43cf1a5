package dispatch

import (
	"slices"
	"time"

	"github.com/kestrel-perps/kestrel/internal/node/pki"
	"github.com/kestrel-perps/kestrel/internal/treasury"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// paymentsPeriod is how often the signers' books are compared with the leader's while nothing changes.
const paymentsPeriod = 10 * time.Second

// payments is the leader's book, which it and the signers merge into each other's.
type payments struct {
	treasury.Book
	// heard means that a signer has answered in this term. Only signers know what a lost history has signed in vain.
	heard  bool
	tellAt time.Duration
}

func (l *Leader) notePayments(list ...wire.Payment) {
	if l.payments.Merge(l.now.Wall, list...) {
		l.payments.tellAt = 0
	}
}

func (l *Leader) hearPayments(told *wire.Payments) {
	l.payments.heard = true
	l.notePayments(told.List...)
}

// noteCounted follows readTopUps.
func (l *Leader) noteCounted(t *topUps) {
	if next := t.payer.nextSlot(); t.counted == nil || *t.counted != next {
		t.counted, l.payments.tellAt = &next, 0
	}
}

// tellOfNewPayments lets the signers go on as soon as a treasury's lane can.
func (l *Leader) tellOfNewPayments() {
	for _, c := range l.chains {
		t := &c.topUps
		if t.payer != nil && t.counted != nil && *t.counted != t.payer.nextSlot() && t.soughtIn == l.ledger.Generation() && !l.ledger.Recovering() {
			l.readTopUps(c)
			l.noteCounted(t)
			l.tellPayments()
		}
	}
}

func (l *Leader) tellPayments() {
	p := &l.payments
	if p.heard && l.now.Monotonic < p.tellAt || !slices.ContainsFunc(l.chains, func(c *chainState) bool { return c.topUps.payer != nil }) {
		return
	}
	p.tellAt = l.now.Monotonic + paymentsPeriod
	message := &wire.Message{Payments: &wire.Payments{List: p.Payments(), Counts: true}}
	for _, c := range l.chains {
		if c.topUps.counted != nil {
			message.Payments.Counted = append(message.Payments.Counted, *c.topUps.counted)
		}
	}
	for _, s := range l.sessions {
		if s.Role == pki.Signer {
			s.Send(message)
		}
	}
}
