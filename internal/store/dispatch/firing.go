package dispatch

import (
	"github.com/kestrel-perps/kestrel/internal/store/ledger"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// firing repeats readings that fire more stops than one operation may, an entry at a time. Orders are signed in between.
type firing struct {
	// rest has the newest such readings, and proposed means that some are on their way to the log.
	rest     *wire.Observation
	proposed bool
}

// fireRest takes an observation that has been applied.
func (l *Leader) fireRest(c *chainState, seen *wire.Observation) {
	f := &c.firing
	if l.ledger.TakeOverflow(c.state.ID) && (f.rest == nil || seen.At.Number >= f.rest.At.Number) {
		f.rest = &wire.Observation{ChainID: seen.ChainID, Epoch: seen.Epoch, At: seen.At, Readings: l.ledger.Firing(seen.ChainID, seen.Readings)}
	}
	if rest := f.rest; rest != nil && !f.proposed {
		f.rest, f.proposed = nil, true
		l.propose(ledger.Op{Observation: rest, Holdups: l.holdupsOfChain(c)}, func(ledger.Outcome) {
			f.proposed = false
			l.fireRest(c, rest)
		})
	}
}
