package schedule

import (
	"cmp"
	"slices"
	"time"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// While nothing is signed, an order without a verdict may only have met an outage. The first write shows that it is over, and comes
// from whichever order was being tried. So it calls them all back, and what would pass them in it is checked again behind them.
// That happens once to each. Those that stay silent then take their turns among the failing. See journal/after-an-outage.md.

// leastOutage is how long an order must have been silent, with nothing signed.
const leastOutage = time.Second

// mending is what a chain knows of its last outage.
type mending struct {
	// writtenAt is when the last write of new orders came, and resumedAt when the first of the term did, or the first after justFired without one.
	writtenAt, resumedAt time.Duration
	// The orders that fell silent after began were called back at recalledAt. first had the highest priority.
	began, recalledAt time.Duration
	first             *Ticket
	// trust is how many more of their checks may end in silence, before the rest make way again.
	trust int
}

// InTurn returns a write that is Named, without the new orders that would pass those of a higher priority which an outage has set aside.
func (s *Scheduler) InTurn(ln *Lane, write *wire.Journal, now Clock) *wire.Journal {
	b, m := ln.batchOf(write), &ln.chain.failing.mending
	if b == nil || len(write.Txs) == 0 || write.Txs[0].Tx.Kind != order.Original {
		return write
	}
	if s.now = now; now.Monotonic-m.writtenAt >= leastOutage {
		s.recallSilent(ln.chain)
	}
	if m.writtenAt == 0 || now.Monotonic-m.writtenAt >= justFired {
		m.resumedAt = now.Monotonic
	}
	if m.writtenAt = now.Monotonic; m.first == nil || b.handedAt >= m.recalledAt {
		return write
	}
	passes := func(signed wire.Signed) bool {
		return !slices.ContainsFunc(b.tickets, func(t *Ticket) bool { return !m.first.outranks(t) && signed.Tx.IsFor(t.order.ID) })
	}
	kept := *write
	if i := slices.IndexFunc(write.Txs, passes); i >= 0 {
		kept.Txs = write.Txs[:i]
	}
	return &kept
}

func (s *Scheduler) recallSilent(c *Chain) {
	m, now := &c.failing.mending, s.now.Monotonic
	m.began, m.recalledAt, m.first, m.trust = m.writtenAt, now, nil, cheapBatch
	s.sweep(&c.sweeps.silent, c.silent, func(t *Ticket) {
		if t.awaitsCheck() && m.excuses(t) {
			m.first = cmp.Or(m.first, t)
			s.enter(t, ready)
		}
	})
}

// excuses reports whether a ticket's silence is put down to the outage, so that it need not make way.
func (m *mending) excuses(t *Ticket) bool {
	return m.trust > 0 && t.recalls == 0 && t.silence.since > m.began && t.silence.since <= m.recalledAt-leastOutage
}

// note takes a ticket whose check has either got it signed, or given no verdict.
func (m *mending) note(t *Ticket, signed bool) {
	switch {
	case !m.excuses(t):
	case signed:
		m.trust = min(m.trust+1, cheapBatch)
	default:
		m.trust, t.recalls = m.trust-1, 1
	}
}
