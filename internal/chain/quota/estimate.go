package quota

import (
	"math"
	"time"
)

// A provider that refuses calls has no credit left, so what gets through meanwhile is its limit. Until it has saved some again,
// it refuses any large request, even at a lower rate. So the budget eases off for that long, which wastes nothing.
// Refusals that go on regardless come at any rate, and are borne.

const (
	// window is the time over which refusals are judged.
	window = time.Second
	// shortestSpan is the least time from the first refusal to the last that shows a rate.
	shortestSpan = 400 * time.Millisecond
	// fewRefused is the share of refusals that begins no episode, and manyRefused the least that shows a limit to have fallen.
	fewRefused, manyRefused = 0.05, 0.35
	// eased is the part of a found limit that is used until the provider has saved reserve's worth.
	eased, reserve = 0.7, 500 * time.Millisecond
	// Refusals that the limit does not explain are borne after mostUnexplained windows, with a margin. A share over mostBorne never is.
	mostUnexplained, borneMargin, mostBorne = 3, 0.15, 0.7
	// A window's flow may be strayCalls short by chance, which is much of a small limit.
	strayCalls = 4
	// headroom is the part of a found limit that is used at first.
	headroom = 0.9
	// growthTime is how long a found limit takes to grow by half. After twice as long it is 13 times as high.
	// One that is on trial takes only trialTime.
	growthTime, trialTime = 15 * time.Second, 4 * time.Second
	// A true limit refuses nothing for trueCalm while it is kept to.
	trueCalm = 1500 * time.Millisecond
	// Two flows are alike if neither is over alike times the other. One that is fallen times lower is a brown-out, and grows back twice as fast.
	alike, fallen = 1.5, 3
	// usualTime is the time over which the flow that is not refused is averaged.
	usualTime = 8 * time.Second
	// lifetime is after how many such times a found limit is dropped.
	lifetime = 3
	// memory is how long a share that is borne holds.
	memory = time.Minute
)

type phase uint8

const (
	// watching has seen no refusal that is yet to be judged.
	watching phase = iota
	// measuring counts what gets through after a refusal.
	measuring
	// easing lets the provider save up.
	easing
)

// tally is the units that got through and were refused.
type tally struct{ through, refused float64 }

func (t tally) plus(u tally) tally { return tally{t.through + u.through, t.refused + u.refused} }

func (t tally) refusedShare() float64 {
	if t.refused == 0 {
		return 0
	}
	return t.refused / (t.through + t.refused)
}

// estimate learns an endpoint's limit from its refusals.
type estimate struct {
	// The window began at since, and has seen tally. flow is the units a second that got through until its last refusal.
	phase phase
	since time.Time
	tally tally
	flow  float64

	// found is the flow with which the last episode began, and foundAt is when that did. best is the highest since there was no limit.
	found, best float64
	foundAt     time.Time
	// inherited means that found is another leader's word. One of version 7 passes on its budget, which may have grown a hundredfold.
	inherited bool
	// rise is by how much found is above the one before, if that was alike.
	rise float64
	// usual is the units a second that have lately got through with no refusal.
	usual float64
	// refusedAt is when a call last was. afterCalm means that none had been for a while before the ones that are being measured.
	refusedAt time.Time
	afterCalm bool
	// onTrial means that a passing trouble is as likely as a limit: refusals never ended before found was measured,
	// or it is no more than usual, and the episode before found no such flow.
	onTrial bool
	episode episode
	lapse   lapse
	// shown is history's least limit as of the last refusal.
	history history
	shown   float64

	borne   float64
	borneAt time.Time
}

// episode is the time since a limit was measured.
type episode struct {
	// spent is the units that have got through since refusedAt.
	refusedAt time.Time
	spent     float64
	// unexplained counts the windows that had refusals at a flow under the limit, and tally is theirs.
	unexplained int
	tally       tally
}

// limit returns the units a second that may be used, or zero if no limit is known.
func (e *estimate) limit(now time.Time) float64 {
	switch e.phase {
	case easing:
		return eased * e.found
	case measuring:
		return eased * e.grown(e.since)
	default:
		return e.grown(now)
	}
}

func (e *estimate) grown(now time.Time) float64 {
	age := now.Sub(e.foundAt).Seconds() / e.growth().Seconds()
	if e.lapse.hasCome() && !e.onTrial && now.Sub(e.foundAt) < remembered {
		age = 0
	}
	if age >= lifetime {
		return 0
	}
	return headroom * e.found * math.Exp(0.1*age+0.3*age*age*age) * max(e.lapse.boost, 1)
}

// beginAtFound gives a limit the age at which it has just grown to what was found.
func (e *estimate) beginAtFound(now time.Time) { e.foundAt = now.Add(-e.growth() / 2) }

// resume returns the limit from which another leader is to go on: what was found, or what has got through since.
func (e *estimate) resume(now time.Time) float64 {
	return min(headroom*max(e.found, e.usual), e.grown(now))
}

func (e *estimate) growth() time.Duration {
	switch {
	case e.onTrial:
		return trialTime
	case e.found < e.best/fallen:
		return growthTime / 2
	}
	return growthTime
}

// add takes what has happened since the last call. No limit is taken to be under least.
func (e *estimate) add(round tally, least float64, now time.Time) {
	lasted := now.Sub(e.since)
	e.tally = e.tally.plus(round)
	if round.refused > 0 && lasted >= shortestSpan {
		e.flow = e.tally.through / lasted.Seconds()
	}
	if now.Sub(e.borneAt) >= memory {
		e.borne = 0
	}
	calm := now.Sub(e.refusedAt)
	if round.refused > 0 {
		e.refusedAt, e.shown = now, max(e.shown, e.history.leastLimit(now))
	}
	next := e.phase
	switch {
	case e.phase == easing && e.hasSaved(round, now):
		next = watching
	case round.refused > 0 && e.phase != easing && e.isConfirmed(calm >= trueCalm || e.phase == measuring && e.afterCalm, now):
		e.rise, e.onTrial, e.afterCalm = 0, false, false
		next = e.find(e.shown, now)
	case e.phase == watching && round.refused > 0:
		e.afterCalm = calm >= trueCalm
		next = measuring // This round may have spent the provider's credit, and so shows too much.
	case lasted < window:
		return
	case e.phase == watching: // A whole window had no refusal.
		e.borne = 0
		e.usual += (e.tally.through/lasted.Seconds() - e.usual) * min(lasted.Seconds()/usualTime.Seconds(), 1)
	case e.phase == measuring, e.tally.refusedShare() > mostBorne && e.flow < eased*e.found: // The limit has fallen again.
		next = e.measured(least, now)
	default:
		next = e.judge(least, now)
	}
	e.begin(next, now)
}

// begin opens a window.
func (e *estimate) begin(next phase, now time.Time) {
	e.phase, e.since, e.tally, e.flow = next, now, tally{}, 0
	if next != measuring {
		e.shown = 0
	}
}

func (e *estimate) measured(least float64, now time.Time) (next phase) {
	share, known := e.tally.refusedShare(), e.grown(now) > 0 && (!e.inherited || e.found <= fallen*max(e.flow, e.usual))
	outgrown := e.grown(now) > e.found && e.usual >= headroom*e.found
	if outgrown && e.flow == 0 {
		e.flow = e.usual // Easing has ended the refusals before they showed a rate.
	}
	switch {
	case share <= max(fewRefused, e.borne), e.flow < least:
		return watching // A moment of refusals shows nothing of a rate, and nor does an endpoint that takes next to nothing.
	case known && !outgrown && e.flow < e.found && share < manyRefused:
		return watching // A provider that saves up little refuses bursts, and stands idle between them.
	case !known:
		if e.best = 0; e.shown >= e.flow/mostAbove {
			e.flow = min(max(e.flow, e.shown), lateReports*e.shown, mostAbove*e.flow)
		}
	}
	foundAgain := known && max(e.flow/e.found, e.found/e.flow) <= alike
	e.onTrial, e.afterCalm = !e.afterCalm || !foundAgain && e.flow <= alike*e.usual, false
	if e.rise = 0; foundAgain {
		e.flow = max(e.flow, headroom*min(e.found, e.usual)) // Executors back off while it is measured, so it can be far too low.
		e.flow = min(e.flow, max(e.found, e.shown))
		e.rise = max(e.flow-e.found, 0)
	}
	return e.find(e.flow, now)
}

func (e *estimate) find(limit float64, now time.Time) (next phase) {
	e.inherited, e.history = false, nil
	e.found, e.best, e.foundAt, e.episode = limit, max(e.best, limit), now, episode{refusedAt: now}
	return easing
}

// isConfirmed reports whether refusals have come about where the found limit would bring them. They need not go on to be measured.
// Those that never ceased show that only once the budget is far past it, since a provider that saves up little refuses bursts at any rate.
func (e *estimate) isConfirmed(afterCalm bool, now time.Time) bool {
	switch grown := e.grown(now); {
	case e.found == 0, e.borne != 0, e.shown > mostAbove*e.found:
		return false
	case afterCalm && grown >= e.level() && e.shown >= headroom*e.found:
		return true
	default:
		return !e.onTrial && grown >= mostAbove*e.found && e.shown >= e.found/alike
	}
}

// hasSaved takes a round of easing.
func (e *estimate) hasSaved(round tally, now time.Time) bool {
	p := &e.episode
	p.spent += round.through
	if round.refused > 0 {
		p.refusedAt, p.spent = now, 0
	}
	return e.found*(now.Sub(p.refusedAt)-reserve).Seconds() >= p.spent || now.Sub(p.refusedAt) >= mostUnexplained*window
}

// judge takes a window of easing.
func (e *estimate) judge(call float64, now time.Time) (next phase) {
	p, flow := &e.episode, e.tally.through/now.Sub(e.since).Seconds()
	if e.tally.refused > 0 && flow < min(e.found*(1+eased)/2, e.found-strayCalls*call) {
		p.unexplained, p.tally = p.unexplained+1, p.tally.plus(e.tally)
	} else if e.tally.refused > 0 {
		e.foundAt = now // It has just been found again, and must not be outgrown by the time that easing ends.
	}
	if p.unexplained < mostUnexplained {
		return easing
	}
	if p.tally.refusedShare() > mostBorne {
		p.unexplained, p.tally, e.foundAt = 0, tally{}, now
		return easing
	}
	e.borne, e.borneAt = p.tally.refusedShare()+borneMargin, now
	e.foundAt = now.Add(-e.growth()) // Either there is no limit, or it must be measured anew.
	return watching
}
