package api

import "time"

const (
	// A pace that has been refused falls to this share of itself.
	paceFall = 0.7
	// Each post that is taken adds this to the posts a second, which doubles them in about a second.
	quickRise = 0.7
	// paceMemory is how many of the receiver's pauses a pace lasts without another refusal. It doubles in that time, once it is near the limit.
	paceMemory = 20
	// longestPause is the most that a pause counts for in that, so that a limit which has gone is soon forgotten.
	longestPause = 5 * time.Second
	// maxLosses bounds the rounds between two tries of a pace.
	maxLosses = 8
)

// paceStage is how much a pacer knows of a receiver's limit.
type paceStage uint8

const (
	// free is before any refusal, and measuring until the next. Neither spaces the posts.
	free paceStage = iota
	measuring
	// seeking raises the pace quickly, and holding slowly.
	seeking
	holding
)

// pacer spaces the posts to a receiver that answers 429 with a Retry-After. Each such answer stops all posts for seconds, and a
// window that grows by itself earns the next within moments. A round is from the end of one such pause to the end of the next.
type pacer struct {
	stage paceStage
	// rate is in posts a second, and the next is due at nextAt.
	rate   float64
	nextAt time.Time
	// unpaced is how many a second are taken in a round without a pace, which is best if refusals come by chance. So each
	// of the losses, in which a pace did worse, adds a round without one. measured counts those since the last.
	unpaced          float64
	losses, measured int
	// began is this round's start, and taken counts its posts. pausing means that it has been refused, for pause.
	began   time.Time
	taken   int
	pausing bool
	pause   time.Duration
	// ranDry means that it has been short of events, so that what it took shows the flow and not the receiver's limit.
	ranDry bool
}

// allows reports whether a post may begin. It is not asked during a pause.
func (p *pacer) allows(now time.Time, backlog bool) bool {
	if p.pausing {
		p.endRound(now)
	} else if now.Sub(p.began) > paceMemory*p.pause {
		*p = pacer{}
	}
	p.ranDry = p.ranDry || !backlog
	return p.stage < seeking || !now.Before(p.nextAt)
}

func (p *pacer) endRound(now time.Time) {
	switch got := float64(p.taken) / now.Sub(p.began).Seconds(); {
	case p.stage == measuring && p.taken > 0 && !p.ranDry:
		p.measured++
		p.unpaced += (got - p.unpaced) / float64(p.measured)
		if p.measured > p.losses {
			p.stage, p.rate = seeking, p.unpaced
		}
	case p.stage < seeking, p.ranDry:
		p.stage = measuring
	case got >= p.unpaced:
		p.stage, p.rate = holding, max(paceFall*p.rate, got)
	default:
		p.stage, p.losses, p.measured = measuring, min(p.losses+1, maxLosses), 0
	}
	p.began, p.taken, p.pausing, p.ranDry = now, 0, false, false
}

func (p *pacer) posted(now time.Time) {
	if p.stage < seeking {
		return
	}
	if earliest := now.Add(-failureGap / 4); p.nextAt.Before(earliest) { // A courier looks only so often.
		p.nextAt = earliest
	}
	p.nextAt = p.nextAt.Add(time.Duration(float64(time.Second) / p.rate))
}

func (p *pacer) took() {
	switch p.taken++; {
	case p.pausing:
	case p.stage == seeking:
		p.rate += quickRise
	case p.stage == holding:
		p.rate += quickRise / (paceMemory * p.pause).Seconds()
	}
}

func (p *pacer) refused(pause time.Duration) { p.pausing, p.pause = true, min(pause, longestPause) }
