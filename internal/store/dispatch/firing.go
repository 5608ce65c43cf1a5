package dispatch

import (
	"github.com/kestrel-perps/kestrel/internal/store/ledger"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// Readings that fire more stops than one operation may are repeated until they fire no more. They have entries of their own, so that
// some are replicated while another is applied, and no order waits for a place in the log. See journal/firing.md.

// keepFiring takes an observation whose readings have left stops unfired.
func (l *Leader) keepFiring(c *chainState, seen *wire.Observation) {
	if c.firing == nil || seen.At.Number >= c.firing.At.Number {
		c.firing = &wire.Observation{ChainID: seen.ChainID, Epoch: seen.Epoch, At: seen.At, Readings: l.ledger.Firing(seen.ChainID, seen.Readings)}
	}
}

// sendFirings keeps such entries under way.
func (l *Leader) sendFirings() {
	for p := &l.proposals; p.firings < min(l.ledger.FiringsAhead(), maxFiringsInFlight); p.firings++ {
		sent := entry{sentAt: l.now.Monotonic, fires: true}
		if sent.take(new(l.firings()), l.cfg.Limits.Bytes); len(sent.proposals) == 0 {
			return
		}
		l.send(sent)
	}
}

// firings returns an entry's operations for them.
func (l *Leader) firings() (list []proposal) {
	for _, c := range l.chains {
		rest := c.firing
		if rest == nil {
			continue
		}
		op := ledger.Op{Observation: new(*rest), Holdups: l.holdupsOfChain(c)}
		list = append(list, proposal{op: op, size: op.Msgsize(), then: func(out ledger.Outcome) {
			switch {
			case c.firing != rest:
			case out.Followed != nil && out.Followed.Overflowed:
				rest.Readings = l.ledger.Firing(rest.ChainID, rest.Readings)
			default:
				c.firing = nil
			}
		}})
	}
	return list
}
