package quota

import "time"

// Refusals show a limit only while they last. So a learnt one lapses once no order waits for it, and is only remembered. If the provider
// refuses the next burst where that limit says, the burst levels off there at once. See journal/learnt-quotas.md.

// calmAfter is how long no call must have been refused, and no order have waited, for a limit to lapse.
const calmAfter = 600 * time.Millisecond

// demand is what the budget has just held back.
type demand struct {
	// orders are checks and sends, and reads are following and sweeps.
	orders, reads bool
}

// calm is since when nothing has borne a limit out.
type calm struct {
	refusedAt, awaitedAt time.Time
	// excess is the units that have lately got through beyond what a lapsed limit allows.
	excess float64
}

// lapses takes a round under a limit. Reads may wait for ever, and would flood the provider without one. So while they wait it is kept,
// until orders come.
func (e *estimate) lapses(round tally, held demand, now time.Time) bool {
	c := &e.calm
	if round.refused > 0 {
		c.refusedAt = now
	}
	isCalm := now.Sub(c.refusedAt) >= calmAfter && now.Sub(c.awaitedAt) >= calmAfter
	if held.orders {
		c.awaitedAt = now
	}
	return isCalm && (held.orders || !held.reads)
}

// recall takes a round under a limit that has lapsed. It is forgotten if more gets through than a provider with that limit could have saved.
func (e *estimate) recall(round tally, lasted time.Duration, now time.Time) {
	c, most := &e.calm, alike*e.found
	switch c.excess = max(c.excess+round.through-most*lasted.Seconds(), 0); {
	case c.excess > most*window.Seconds():
		e.lapsed, e.found, e.calm = false, 0, calm{}
	case round.refused > 0:
		e.lapsed, e.foundAt, e.calm = false, now, calm{refusedAt: now, awaitedAt: now}
	}
}
