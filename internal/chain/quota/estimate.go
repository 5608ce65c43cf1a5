package quota

import (
	"math"
	"time"
)

// A provider that refuses calls has no credit left, so what gets through meanwhile is its limit. If refusals go on, the
// budget falls further by their share. That soon ends those of a true limit. Others come at any rate, and are borne.

const (
	// window is the time over which refusals are judged. A cut takes one to show, since checks that have passed are still sent.
	window = time.Second
	// shortestSpan is the least time from the first refusal to the last that shows a rate.
	shortestSpan = 400 * time.Millisecond
	// fewRefused is the share of refusals that begins no episode.
	fewRefused = 0.05
	// An episode ends after quietWindows in a row with no refusal.
	quietWindows = 3
	// Refusals that outlast mostCuts are borne, with a margin. A share over mostBorne begins a new episode.
	mostCuts, borneMargin, mostBorne = 5, 0.15, 0.7
	// deepestCut is the most that a later cut takes.
	deepestCut = 0.2
	// headroom is the part of a found limit that is used at first.
	headroom = 0.9
	// growthTime is how long a found limit takes to grow by half. After twice as long it is 13 times as high.
	// One that is on trial takes only trialTime.
	growthTime, trialTime = 15 * time.Second, 4 * time.Second
	// Two flows are alike if neither is over alike times the other.
	alike = 1.5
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
	// settling waits for the first cut of an episode to show, and cutting makes the later ones.
	settling
	cutting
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

	// found is the flow with which the last episode began, and foundAt is when that did.
	found   float64
	foundAt time.Time
	// usual is the units a second that have lately got through with no refusal.
	usual float64
	// onTrial means that found is no more than that, and that the episode before found no such flow. A passing trouble is then
	// as likely as a limit.
	onTrial bool
	episode episode

	borne   float64
	borneAt time.Time
}

// episode is the windows since the first cut showed.
type episode struct {
	// lost is the part of the limit that later cuts have taken.
	lost        float64
	cuts, quiet int
	tally       tally
	lasted      time.Duration
}

// limit returns the units a second that may be used, or zero if no limit is known.
func (e *estimate) limit(now time.Time) float64 {
	switch e.phase {
	case settling, cutting:
		return headroom * e.found * (1 - e.episode.lost)
	case measuring:
		now = e.since // It has grown far enough.
	case watching:
	}
	age := now.Sub(e.foundAt).Seconds() / e.growth().Seconds()
	if age >= lifetime {
		return 0
	}
	return headroom * e.found * math.Exp(0.1*age+0.3*age*age*age)
}

func (e *estimate) growth() time.Duration {
	if e.onTrial {
		return trialTime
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
	next := e.phase
	switch {
	case e.phase == watching && round.refused > 0:
		next = measuring // This round may have spent the provider's credit, and so shows too much.
	case lasted < window:
		return
	case e.phase == watching:
		e.usual += (e.tally.through/lasted.Seconds() - e.usual) * min(lasted.Seconds()/usualTime.Seconds(), 1)
	case e.phase == measuring, e.phase == cutting && e.tally.refusedShare() > mostBorne: // The limit has fallen again.
		next = e.measured(least, now)
	case e.phase == settling:
		next = cutting
	case e.phase == cutting:
		next = e.cut(least, now)
	}
	e.phase, e.since, e.tally, e.flow = next, now, tally{}, 0
}

func (e *estimate) measured(least float64, now time.Time) (next phase) {
	// A moment of refusals shows nothing of a rate, and nor does an endpoint that takes next to nothing.
	if e.tally.refusedShare() <= max(fewRefused, e.borne) || e.flow < least {
		return watching
	}
	foundAgain := e.limit(now) > 0 && max(e.flow/e.found, e.found/e.flow) <= alike
	e.onTrial = !foundAgain && e.flow <= alike*e.usual
	e.found, e.foundAt, e.episode = e.flow, now, episode{}
	return settling
}

func (e *estimate) cut(least float64, now time.Time) (next phase) {
	p, share := &e.episode, e.tally.refusedShare()
	p.tally, p.lasted = p.tally.plus(e.tally), p.lasted+now.Sub(e.since)
	if share > e.borne {
		share = min(share, deepestCut) // One large request can make up a larger share.
		// Bursts are refused at any rate by a provider that saves up little, so what has got through since the first cut is kept.
		kept := max(least, p.tally.through/p.lasted.Seconds())
		p.lost, p.cuts, p.quiet = max(min(1-(1-p.lost)*(1-share), 1-kept/e.found), 0), p.cuts+1, 0
	} else {
		p.quiet++
	}
	switch {
	case p.quiet >= quietWindows:
		if e.onTrial {
			e.foundAt = now.Add(-trialTime / 2) // It grows from here, and not by a leap.
		}
		return watching
	case p.cuts < mostCuts:
		return cutting
	}
	e.borne, e.borneAt = p.tally.refusedShare()+borneMargin, now
	e.foundAt = now.Add(-e.growth()) // Either there is no limit, or it must be measured anew.
	return watching
}
