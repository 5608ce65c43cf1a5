package quota

import "time"

// Refusals show a limit only while they last. So a learnt one lapses once they have ended and no order waits for it, and is then only
// where the next burst begins. The budget doubles as fast as it is spent while work waits, until the provider refuses some or has taken more
// than that limit would let it. But a limit that orders have waited for, with no refusal, is likely a true one. The next burst levels
// off there, unless urgent orders wait. See journal/learnt-quotas.md.

const (
	// calmAfter is how long no call must have been refused, and no order have waited, for a limit to lapse.
	calmAfter = 600 * time.Millisecond
	// sendsSettle is how long lanes whose sends have waited may take no orders, while they check those calls again.
	sendsSettle = time.Second
	// remembered is how long a limit that has lapsed is kept, unless it is on trial.
	remembered = 10 * time.Minute
)

// demand says whether the budget has just held back checks or sends, sends, urgent checks, and any work at all.
type demand struct{ orders, sends, urgent, any bool }

// lapse is what decides whether a found limit still holds.
type lapse struct {
	// neededAt is when a call was last refused, or an order last waited.
	neededAt time.Time
	// boost multiplies a limit that has lapsed. It is zero until then.
	boost float64
	// spent is the units that have got through while work waited, and have yet to earn a doubling.
	spent float64
	// excess is the units that have lately got through beyond any limit that is alike.
	excess float64
	// bound means that orders have waited for the limit while no call was refused.
	bound bool
}

func (l *lapse) hasCome() bool { return l.boost > 0 }

// raise doubles the budget once a round's worth of it has got through. Waiting alone shows too little.
func (l *lapse) raise(through, worth float64) {
	if l.spent += through; l.spent >= worth {
		l.boost, l.spent = 2*l.boost, l.spent-worth
	}
}

// review takes a round, before its refusals are judged.
func (e *estimate) review(round tally, held demand, lasted time.Duration, now time.Time) {
	l, most := &e.lapse, alike*e.found
	l.excess = max(l.excess+round.through-most*lasted.Seconds(), 0)
	if held.sends {
		l.neededAt = now.Add(sendsSettle)
	} else if (round.refused > 0 || held.orders) && now.After(l.neededAt) {
		l.neededAt = now
	}
	// A passing trouble leaves a backlog too, so one on trial is put to the test as soon as the provider has saved up again.
	afterCalm := now.Sub(e.refusedAt) >= trueCalm
	isDoubted := e.onTrial && afterCalm && e.phase == watching && round.refused == 0
	l.bound = !e.onTrial && (l.bound || held.orders && afterCalm && !l.hasCome())
	switch {
	case e.grown(now) == 0, l.hasCome() && l.excess > most*window.Seconds():
		e.found, e.lapse = 0, lapse{neededAt: l.neededAt}
	case l.hasCome() && round.refused > 0:
		isProved := afterCalm && l.boost > 1
		e.foundAt, e.onTrial, l.boost = now, e.onTrial && !isProved, 0
	case l.boost == 1 && l.bound && held.orders && !held.urgent:
		l.boost = 0
		e.beginAtFound(now)
	case l.hasCome() && held.any:
		l.raise(round.through, e.grown(now)*roundPeriod.Seconds())
	case l.hasCome():
		l.boost, l.spent = max(l.boost/2, 1), 0
	case isDoubted || now.Sub(l.neededAt) >= calmAfter:
		l.boost, l.spent = 1, 0
		e.begin(watching, now)
	}
}
