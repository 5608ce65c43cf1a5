package follow

import (
	"math"
	"time"
)

// An endpoint goes on working at a read that has run out of time, and the near calls, which need its answer, wait behind that.
// So a turn that has missed a probe which another then answered is rationed. See journal/bug-170-sweep-swamps-an-endpoint.md.

const (
	// Such a turn may have firstRation probes out. That doubles in each rationPeriod, and ends after rationSteps of those.
	firstRation, rationPeriod, rationSteps = 4, 15 * time.Second, 8
)

// rations holds each turn's.
type rations [turns]ration

type ration struct {
	// missed, unless nil, went unanswered in this turn. Its next reads will show whether that was its own fault.
	missed *probe
	// since is zero unless the turn has been rationed.
	since time.Duration
	// out is how many probes it is reading.
	out int
}

func (r *ration) most(now time.Duration) int {
	if steps := (now - r.since) / rationPeriod; r.since != 0 && steps < rationSteps {
		return firstRation << steps
	}
	return math.MaxInt
}

// note takes the end of a read in turn, before its probes move on.
func (all *rations) note(one *probe, answered bool, now time.Duration) {
	own := &all[one.turn%turns]
	if !answered {
		if last := own.missed; last == nil || last.gone() || last.misses == 0 || last.misses >= missesUntilAside {
			own.missed = one
		}
		return
	}
	for i := range all {
		if other := &all[i]; other.missed == one {
			if other.missed = nil; one.misses > 0 {
				other.since, own.since = now, 0 // So one turn is always free.
			}
		}
	}
}

// ration holds the reads that a pass is about to start in the lens to their turns' rations.
func (s *sweep) ration(lists *turnLists, now time.Duration) {
	if s.third {
		s.rations.freeTwo(now)
	}
	s.rations.count(s.inLens.parts)
	s.rations.share(lists, now)
}

// freeTwo sees that two turns in a row are free, which are two endpoints'. One that read the book alone could hide a move.
// It is for three endpoints or more: should that swamp one, two are left for the near calls.
func (all *rations) freeTwo(now time.Duration) {
	var next *ration
	for i := range all {
		if all[i].most(now) != math.MaxInt {
			continue
		}
		if next = &all[(i+1)%turns]; next.most(now) == math.MaxInt {
			return
		}
	}
	next.since = 0 // One turn is always free.
}

// count begins a pass.
func (all *rations) count(running []part) {
	for i := range all {
		all[i].out = 0
	}
	for _, read := range running {
		if read.inTurn {
			all[read.probes[0].turn%turns].out += len(read.probes)
		}
	}
}

// share passes what is beyond each turn's ration on to the next turn.
func (all *rations) share(lists *turnLists, now time.Duration) {
	for i := range 2 * turns {
		turn, next := i%turns, (i+1)%turns
		list := lists[1+turn]
		kept := min(max(all[turn].most(now)-all[turn].out, 0), len(list))
		for _, one := range list[kept:] {
			one.turn = next
		}
		lists[1+turn], lists[1+next] = list[:kept:kept], append(lists[1+next], list[kept:]...)
	}
}
