package follow

import (
	"slices"
	"time"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// aside holds probes that went unanswered: suspect among others, and slow alone. They are kept apart
// so that many slow calls do not stand in the way of one that only met a passing fault.
type aside struct{ suspect, slow quarantine }

// try starts the trials that are not running.
func (a *aside) try(source Source, at order.BlockRef, parts int, inTurn bool, now time.Duration) {
	a.slow.try(source, at, parts, inTurn, now)
	a.suspect.try(source, at, parts, inTurn, now)
}

// lensTrialParts returns into how many reads a trial in the lens is divided.
func (p *probes) lensTrialParts() int {
	if p.now < p.thriftyUntil {
		return thriftyParts
	}
	return trialParts
}

func (p *probes) asideFor(one *probe) *aside {
	if one.direct {
		return &p.outOfLens
	}
	return &p.inLens
}

func (p *probes) quarantines() []*quarantine {
	return []*quarantine{&p.inLens.slow, &p.inLens.suspect, &p.outOfLens.slow, &p.outOfLens.suspect}
}

// quarantine holds probes that are set aside. They take turns at its trials, of which it runs one at a time.
type quarantine struct {
	waiting []*probe
	parts   []part
	// size is how many probes each part of the last trial had, and lead by how many the parts that
	// were answered outnumber the others.
	size, lead int
	// turn is that of the last trial. See chain.Query.
	turn int
}

// part is a read in the background.
type part struct {
	probes  []*probe
	answers <-chan []chain.Answer
	at      order.BlockRef
	began   time.Duration
	inTurn  bool
}

// startPart starts a read, which has a query for each probe.
func startPart(source Source, at order.BlockRef, probes []*probe, asked []chain.Query, now time.Duration) part {
	return part{probes: probes, inTurn: asked[0].Turn != 0, answers: source.Try(at, asked), at: at, began: now}
}

// end reports whether the read has ended, and if so visits the probes that are still wanted.
func (t *part) end(visit func(*probe, *chain.Answer)) bool {
	select {
	case answers := <-t.answers:
		for i, one := range t.probes {
			if !one.gone() {
				visit(one, &answers[i])
			}
		}
		return true
	default:
		return false
	}
}

// collect takes the parts of the trials that have ended, and releases the probes that were answered.
func (p *probes) collect(a *aside, release func(*probe, *chain.Answer, *part)) {
	for _, w := range []*quarantine{&a.slow, &a.suspect} {
		w.parts = slices.DeleteFunc(w.parts, func(tried part) bool {
			lead := -1
			ended := tried.end(func(one *probe, answer *chain.Answer) {
				switch {
				case !unanswered(answer):
					release(one, answer, &tried)
					lead = 1
				case p.noteBudget(one, answer):
					w.admit(one, answer)
					lead = 1
				case len(tried.probes) == 1:
					a.slow.admit(one, answer)
				default:
					w.admit(one, answer)
				}
			})
			if ended {
				w.lead += lead
			}
			return ended
		})
	}
}

func (w *quarantine) admit(one *probe, answer *chain.Answer) {
	one.trouble = notAnswered + answer.Detail
	w.waiting = append(w.waiting, one)
}

func (w *quarantine) report(seen *wire.Observation) {
	for _, one := range w.waiting {
		one.reportUnreadable(one.trouble, seen)
	}
	for _, tried := range w.parts {
		for _, one := range tried.probes {
			one.reportUnreadable(one.trouble, seen)
		}
	}
}

// try starts a trial unless one is running. Parts shrink until the slow calls stand alone, and grow
// again while they are answered, so that the quarantine empties quickly after an outage.
func (w *quarantine) try(source Source, at order.BlockRef, parts int, inTurn bool, now time.Duration) {
	if w.waiting = slices.DeleteFunc(w.waiting, (*probe).gone); len(w.parts) > 0 {
		return
	}
	if inTurn {
		w.turn++
	}
	even := min((len(w.waiting)+parts-1)/parts, lensPart)
	switch {
	case w.size == 0:
		w.size = even
	case w.lead > 0:
		w.size = min(w.size*partGrowth, even)
	default:
		w.size = min(max(w.size/partGrowth, 1), even)
	}
	for w.lead = 0; len(w.waiting) > 0 && len(w.parts) < parts; {
		taken := slices.Clone(w.waiting[:min(w.size, len(w.waiting))])
		w.parts, w.waiting = append(w.parts, startPart(source, at, taken, queries(taken, w.turn, false), now)), w.waiting[len(taken):]
	}
}
