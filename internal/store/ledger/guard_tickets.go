package ledger

import (
	"crypto/sha256"
	"encoding/binary"

	"github.com/kestrel-perps/kestrel/internal/order"
)

// A lane numbers tickets as it does nonces, so those of one carrier are neighbours and share a storage slot. No counter outlasts a
// rollback. But a store that goes back begins a new term, whose ID is random, and each term gives each lane a new series.

// drawTickets gives every lane a new series.
func (l *Ledger) drawTickets() {
	for _, c := range l.chains {
		for _, ln := range c.lanes {
			l.drawSeries(ln)
		}
	}
}

func (l *Ledger) drawSeries(ln *lane) {
	if l.version < 6 {
		return
	}
	term, _ := l.LastCommand()
	drawn := sha256.Sum256(append(summand{}.numbers(term, l.meta.Applied, ln.NextTicket.Series, ln.ID.ChainID), ln.ID.Signer[:]...))
	ln.NextTicket = order.Ticket{Series: max(binary.BigEndian.Uint64(drawn[:]), 1)}
}

// givesTickets reports whether a member names the tickets that its order has, and a new one for each that it lacks.
// A prerequisite that has become final since the check may still be named. A wrong one could only have the member skipped.
func (b *boarding) givesTickets(spec *order.Spec, has, named order.Tickets) bool {
	followsInTurn := has.Prerequisite.IsZero() || named.Prerequisite == has.Prerequisite || named.Second == has.Prerequisite
	followsBoth := has.Second.IsZero() || named.Second == has.Second
	if !followsInTurn || !followsBoth || !b.gives(has.Own, named.Own) {
		return false
	}
	if spec.OCO == "" {
		return named.Set.IsZero()
	}
	return b.gives(has.Set, named.Set)
}

func (b *boarding) gives(has, named order.Ticket) bool {
	if !has.IsZero() {
		return named == has
	}
	isNew := named.Series == b.next.Series && named.Number >= b.next.Number && !named.IsZero()
	b.next = named.Next()
	return isNew
}
