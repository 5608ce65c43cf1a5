package endpoint

import (
	"cmp"
	"slices"
	"time"

	"github.com/kestrel-perps/kestrel/internal/chain"
)

// What is watched at every block is agreed once the two quickest endpoints have answered, so a third's answer is paid for and seldom used.
// See journal/cheap-triggers.md.

const (
	// allWatchPeriod is how often a block is watched on every endpoint all the same. That times the others, and shows their lies.
	allWatchPeriod = 3 * time.Second
	// maxPairPatience is the most that a stop may lose when one of the two hangs.
	maxPairPatience = 300 * time.Millisecond
	// Behind a backlog it may lose maxBacklogPatience, and each view of its read gets at least viewPatience.
	maxBacklogPatience, viewPatience = 600 * time.Millisecond, 600 * time.Microsecond
)

// leaveToPair leaves a read of triggers or of a fingerprint to the two quickest endpoints, unless a third would then be too late to stand in.
// In a backlog an answer that is late is most likely queued behind checks, and each further try would make more of those late.
func (p *Part) leaveToPair(now time.Time) {
	s, queries := p.set, p.reading.queries
	isOther := func(q chain.Query) bool { return q.Kind != chain.Call && q.Kind != chain.Fingerprint }
	if s.profile.SlowBlocks() || p.block.Number%s.blocksIn(allWatchPeriod) == 0 || slices.ContainsFunc(queries, isOther) {
		return
	}
	patient := slices.ContainsFunc(queries, func(q chain.Query) bool { return q.Patient })
	ready := s.all.those(func(e *Endpoint) bool {
		hasBlock := p.has(e) || s.soonHas(e, p.block, near, now) || s.mayHaveUnshown(e, p.block, now)
		return hasBlock && e.counts() && e.State(Queries, now) == Sound && p.waitsFor(e, p.need, now) && e.Budget.Rest(now) == 0
	})
	if len(ready) < 2 {
		return
	}
	slices.SortStableFunc(ready, func(a, b *Endpoint) int {
		return cmp.Or(falseFirst(a.Budget.overdrawn(now), b.Budget.overdrawn(now)), cmp.Compare(a.pace(Queries), b.pace(Queries)))
	})
	switch patience := max(ready[0].usual(Queries), ready[1].usual(Queries)) + 2*near; {
	case patient:
		p.leaveTo(ready[:2], min(patience+time.Duration(p.units)*viewPatience, maxBacklogPatience))
		p.heavy = len(s.all.those((*Endpoint).Reachable)) > 2 // A heavy read gets its canary from a third.
	case patience <= maxPairPatience:
		p.leaveTo(ready[:2], patience)
	}
}
