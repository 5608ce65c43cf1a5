package ledger

import (
	"cmp"
	"slices"
	"time"

	"github.com/kestrel-perps/kestrel/internal/order"
)

// An order that ends takes memory until a checkpoint has it. So a long backlog ends at a pace that the disk and the
// collector keep up with, and not as fast as entries come. See journal/end-of-a-stall.md.
const (
	pacesBacklogFrom = 8
	// LongBacklog is how many orders may wait for finality before that.
	LongBacklog = 100_000
	// backlogPace is the time for each, besides two for each new order.
	backlogPace = 40 * time.Microsecond
	// maxBacklogRest bounds a pause, which a clock that went back would otherwise stretch.
	maxBacklogRest = 100 * time.Millisecond
)

// Ending is the pace at which final orders end. Stores that differ in it fork, so only the simulation sets another.
type Ending struct {
	LongBacklog uint64
	PerApply    int
	Each        time.Duration
}

// settlementsDue returns how many orders this command may end, besides two for each that it has created.
func (l *Ledger) settlementsDue() int {
	if l.now < l.meta.SettleAt && l.meta.SettleAt <= l.now.Add(maxBacklogRest) {
		return 0
	}
	return l.Ending.PerApply
}

func (l *Ledger) paces(waiting uint64) bool {
	return l.version >= pacesBacklogFrom && waiting > l.Ending.LongBacklog
}

// chainsToSettle puts a chain with a backlog last, so that the others' orders do not wait for it.
func (l *Ledger) chainsToSettle(waiting uint64) []*chain {
	chains := l.sortedChains()
	if l.paces(waiting) {
		slices.SortStableFunc(chains, func(a, b *chain) int { return cmp.Compare(a.slotsToSettle(), b.slotsToSettle()) })
	}
	return chains
}

func (c *chain) slotsToSettle() (slots order.Nonce) {
	for _, ln := range c.lanes {
		slots += max(ln.SettleTo, ln.Final) - ln.Final
	}
	return slots
}

// paceSettlements makes later commands rest for the orders that this one has ended, of those that were waiting.
func (l *Ledger) paceSettlements(waiting uint64, created int) {
	if ended := int(waiting) - int(l.meta.Counts[order.Included]) - 2*created; l.paces(waiting) && ended > 0 {
		l.meta.SettleAt = l.now.Add(min(time.Duration(ended)*l.Ending.Each, maxBacklogRest))
	}
}
