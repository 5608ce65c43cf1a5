package dispatch

import (
	"slices"

	"github.com/kestrel-perps/kestrel/internal/store/ledger"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// Readings that fire more stops than one operation may are repeated at the end of every entry, until they fire no more. So one entry is
// replicated while another is applied, and orders are signed in between. See journal/firing.md.

// keepFiring takes an observation whose readings have left stops unfired.
func (l *Leader) keepFiring(c *chainState, seen *wire.Observation) {
	if c.firing == nil || seen.At.Number >= c.firing.At.Number {
		c.firing = &wire.Observation{ChainID: seen.ChainID, Epoch: seen.Epoch, At: seen.At, Readings: l.ledger.Firing(seen.ChainID, seen.Readings)}
	}
}

func (l *Leader) isFiring() bool {
	return slices.ContainsFunc(l.chains, func(c *chainState) bool { return c.firing != nil })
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
