package follow

import (
	"slices"
	"time"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// The sweep reads the probes that are not near, in the background, each from one endpoint after another. A value that would fire
// an order is read again from two, so a wrong endpoint can neither hide a trigger for more than a turn, nor fire the whole book.

const (
	// sweepPeriod is the longest that a probe waits for its next read, if the endpoints keep up.
	sweepPeriod = 6 * time.Second
	// Probes fall due in dueSteps steps of a round, so that their reads are full.
	dueSteps = 6
	// retryPeriod is the wait of one that has fired no order although it holds, or whose endpoint was behind.
	retryPeriod = 500 * time.Millisecond
	// lensPart is how many views share a read. A provider runs nothing else of ours meanwhile.
	lensPart = 500
	// turns is a multiple of the usual numbers of endpoints.
	turns = 6
	// Each crossing hurries the readsPerCrossing nearest probes. So the haste lasts while more than one in so many has crossed.
	// A flag is never near, so the next that has crossed may be anywhere.
	readsPerCrossing, readsPerFlag = 8, 128
	// A shared value that crosses also hurries all that are within leverage times its move.
	leverage = 2
	// Probes that are only due get one in duePart of the reads, however many are hurried.
	duePart          = 4
	missesUntilAside = 3
	// standingBlock is how long a block must stay the head before one endpoint's word about it gets a second's.
	standingBlock = 15 * time.Second
)

type sweep struct {
	inLens, outOfLens round
	alarm             alarm
	// rations are those of the reads in the lens.
	rations rations
	// third is the chain.Answer's Third that one of those last gave.
	third bool
	// yields means that the last pass left the endpoints to the checks of a move's first stops. The next does not, however late it comes.
	yields bool
	// backlog is as the leader last said.
	backlog bool
	// movedAt is when a near probe last crossed, and reach the distance up to which others were then hurried.
	movedAt time.Duration
	reach   float64
}

// alarm is what has crossed in one pass.
type alarm struct {
	// reads is how many probes that hurries.
	reads int
	// near means that one was read at this very block. move is the largest relative move of a shared one.
	near bool
	move float64
}

// round sweeps the probes that are read one way.
type round struct {
	// waiting holds those that are not being read, as they fall due. Some are also hurried, and go nearest first.
	hurried, waiting *probeSet
	parts            []part
	aside
	// size is how many probes it had at the last pass.
	size int
	// partSize is how many share a read, and window how many are read at once. A round takes at least pace for each, up to sweepPeriod.
	partSize, window int
	pace             time.Duration
}

func newSweep() sweep {
	newRound := func(partSize, parts, perSecond int) round {
		return round{
			hurried: newSet(byDistance), waiting: newSet(func(one *probe) time.Duration { return one.sweepAt }),
			partSize: partSize, window: parts * partSize, pace: time.Second / time.Duration(perSecond),
		}
	}
	return sweep{inLens: newRound(lensPart, 8, 2500), outOfLens: newRound(maxFollowedCalls, 4, 100)}
}

func (r *round) period() time.Duration { return min(time.Duration(r.size)*r.pace, sweepPeriod) }

func (s *sweep) rounds() []*round { return []*round{&s.inLens, &s.outOfLens} }

func (s *sweep) roundOf(one *probe) *round {
	if one.direct {
		return &s.outOfLens
	}
	return &s.inLens
}

func (one *probe) leaveSweep() {
	if r := one.in; r != nil {
		r.waiting.Delete(one)
		if one.hurried {
			r.hurried.Delete(one)
		}
		one.in, one.hurried = nil, false
	}
}

// hurry leaves a probe its place among the waiting too, since nearer ones may be hurried again and again.
func (s *sweep) hurry(one *probe) {
	if one.in != s.roundOf(one) {
		s.awaitUntil(one, one.sweepAt)
	}
	one.in.hurried.Set(one)
	one.hurried = true
}

// await has a probe wait for its next read.
func (s *sweep) await(one *probe, since time.Duration) {
	wait := s.roundOf(one).period()
	if one.holds {
		wait = min(wait, retryPeriod)
	}
	s.awaitUntil(one, (since + max(wait, 1)).Truncate(wait/dueSteps))
}

func (s *sweep) awaitUntil(one *probe, at time.Duration) {
	one.leaveSweep()
	one.sweepAt, one.in = at, s.roundOf(one)
	one.in.waiting.Set(one)
}

// behind reports whether a probe has been due for a while, as when a quota is short.
func (r *round) behind(now time.Duration) bool {
	one, found := r.waiting.Min()
	return found && now-one.sweepAt > idlePeriod
}

// hasNews reports whether a read has ended, or one has been put off.
func (s *sweep) hasNews() bool {
	ended := func(read part) bool { return len(read.answers) > 0 }
	return slices.ContainsFunc(s.rounds(), func(r *round) bool {
		return s.yields && r.hurried.Len() > 0 || slices.ContainsFunc(r.parts, ended)
	})
}

// collectSwept takes the reads that have ended.
func (p *probes) collectSwept(seen *wire.Observation) {
	for _, r := range p.sweep.rounds() {
		take := func(one *probe, answer *chain.Answer, read *part) { p.takeSwept(one, answer, read, seen) }
		r.parts = slices.DeleteFunc(r.parts, func(read part) bool {
			return read.end(func(one *probe, answer *chain.Answer) {
				if one.sweptAt != read.at { // It has become near meanwhile.
					return
				}
				one.sweptAt = order.BlockRef{}
				if r == &p.sweep.inLens && read.inTurn && !answer.Rationed {
					p.sweep.rations.note(one, !unanswered(answer), p.now)
					p.sweep.third = answer.Third
				}
				if unanswered(answer) {
					p.missed(r, one, answer)
				} else {
					take(one, answer, &read)
				}
			})
		})
		p.collect(&r.aside, take)
	}
}

// missed gives a probe to the next endpoint, and in the end sets it aside. An outage must not put the whole book there.
func (p *probes) missed(r *round, one *probe, answer *chain.Answer) {
	one.turn++
	if p.noteBudget(one, answer) {
		if p.sweep.awaitUntil(one, min(one.sweepAt, p.now)); one.holds {
			p.sweep.hurry(one)
		}
		return
	}
	one.misses++
	again := one.misses >= missesUntilAside
	if one.trouble = notAnswered + answer.Detail; again {
		one.lack = &wire.Unreadable{Probe: one.digest, Detail: one.trouble}
		p.valueless.Set(one)
	}
	if again && len(r.suspect.waiting) < r.window {
		r.suspect.admit(one, answer)
	} else {
		p.sweep.awaitUntil(one, min(one.sweepAt, p.now))
	}
}

func (p *probes) takeSwept(one *probe, answer *chain.Answer, read *part, seen *wire.Observation) {
	knownToLack := one.lack != nil && one.trouble == ""
	if one.trouble, one.misses = "", 0; one.direct != one.askedDirectly {
		p.sweep.hurry(one)
		return
	}
	one.turn++
	p.takeAnswer(one, answer, read.at.Number, read.began)
	lack := one.lack
	if lack != nil {
		p.valueless.Set(one)
	} else {
		p.valueless.Delete(one)
	}
	mayNeedDirect := one.viewGas == 0 && !one.direct && doubtful(answer)
	one.doubted = read.inTurn && lack != nil && (!knownToLack || mayNeedDirect)
	if lack == nil && !read.inTurn {
		one.report(seen)
	}
	p.sweep.await(one, read.began)
	beforeMove := read.began < p.sweep.movedAt && one.distance <= p.sweep.reach && read.at != seen.At
	switch {
	case read.inTurn && one.mayFire(), one.doubted, beforeMove:
		one.lastAt = order.BlockRef{}
		p.sweep.hurry(one)
	case answer.Behind && read.inTurn:
		p.sweep.awaitUntil(one, read.began+retryPeriod)
	default:
		one.keep(answer, read.at, read.inTurn, read.began)
	}
	if !read.inTurn {
		p.rotation.note(p, one, answer)
	}
}

// mayFire reports whether the leader must hear of a probe's value.
func (one *probe) mayFire() bool { return one.lack == nil && (one.holds || len(one.bounds) == 0) }

// needsTwo reports whether one endpoint's word about a probe is to be tested.
func (one *probe) needsTwo() bool { return one.mayFire() || one.doubted }

// raiseAlarm hurries the nearest probes after some have crossed. It spares those that have just been read, after the move.
func (p *probes) raiseAlarm() {
	raised := p.sweep.alarm
	if p.sweep.alarm = (alarm{}); raised.near {
		p.sweep.movedAt = p.now
	}
	left := raised.reads
	p.nearest.Scan(func(one *probe) bool {
		if left <= 0 && one.distance >= leverage*raised.move {
			return false
		}
		if raised.near {
			p.sweep.reach = one.distance
		}
		if one.in != nil && !one.hurried && one.answeredAt < max(p.sweep.movedAt, p.now-idlePeriod) {
			p.sweep.hurry(one)
			left--
		}
		return true
	})
}

// startSweep starts the reads that are due and have room.
func (p *probes) startSweep(source Source, seen *wire.Observation) {
	p.sweep.yields = !p.sweep.yields && p.sweep.alarm.near && p.now-p.sweep.movedAt >= idlePeriod
	if p.raiseAlarm(); p.sweep.yields {
		return
	}
	p.sweep.inLens.try(source, seen.At, p.lensTrialParts(), true, p.now)
	p.sweep.outOfLens.try(source, seen.At, trialParts, true, p.now)
	for _, r := range p.sweep.rounds() {
		room := r.window
		for _, read := range r.parts {
			room -= len(read.probes)
		}
		r.size = r.waiting.Len() + r.window - room
		if room < r.partSize {
			continue
		}
		byTurn := p.takeReads(r, room, seen)
		if r == &p.sweep.inLens {
			p.sweep.ration(&byTurn, p.now)
		}
		for turn, list := range byTurn {
			for some := range slices.Chunk(list, r.partSize) {
				r.parts = append(r.parts, startPart(source, seen.At, some, queries(some, turn, p.sweep.backlog), p.now))
			}
		}
	}
}

// takeReads takes up to room probes out of a round, for their reads.
func (p *probes) takeReads(r *round, room int, seen *wire.Observation) (byTurn turnLists) {
	behind := r.behind(p.now)
	take := func(most int, next func() []*probe) {
		for most > 0 {
			some := next()
			if len(some) == 0 || len(some) > room {
				return
			}
			most, room = most-len(some), room-len(some)
			for _, one := range some {
				hurried := one.hurried
				one.leaveSweep()
				if turn, needed := p.nextRead(one, seen); needed {
					one.sweptAt, one.sweptEarly, byTurn[turn] = seen.At, hurried, append(byTurn[turn], one)
				}
			}
		}
	}
	due := func() []*probe { return r.nextDue(&byTurn, r == &p.sweep.inLens && !behind, p.now) }
	take((room+duePart-1)/duePart, due)
	take(p.sweep.roomForHaste(r), r.nextHurried)
	take(room, due)
	if behind {
		byTurn = byTurn.inFullParts(r.partSize)
	}
	return byTurn
}

// roomForHaste returns how many hurried probes a pass may take. In a backlog, more stops would only join the queue, and
// reading them would make the checks late. So one read of those is out at a time. Each probe still has its turn in the round.
func (s *sweep) roomForHaste(r *round) int {
	if !s.backlog || r != &s.inLens {
		return r.window
	}
	if slices.ContainsFunc(r.parts, func(read part) bool {
		return slices.ContainsFunc(read.probes, func(one *probe) bool { return one.sweptEarly })
	}) {
		return 0
	}
	return r.partSize
}

func (r *round) nextHurried() []*probe {
	if one, found := r.hurried.Min(); found {
		return []*probe{one}
	}
	return nil
}

// nextDue returns the probe that is due first, if any is. With fill, those of its turn that are next due go with it, as far as its read
// has room: a call of the lens costs the same whatever it holds. None goes over half a round early.
func (r *round) nextDue(lists *turnLists, fill bool, now time.Duration) (some []*probe) {
	first, found := r.waiting.Min()
	if !found || first.sweepAt > now {
		return nil
	}
	if !fill || first.needsTwo() {
		return []*probe{first}
	}
	turn := first.turn % turns
	room := r.partSize - len(lists[1+turn])%r.partSize
	r.waiting.Scan(func(one *probe) bool {
		if one.sweepAt > now+r.period()/2 {
			return false
		}
		if one.turn%turns == turn && !one.needsTwo() {
			some = append(some, one)
		}
		return len(some) < room
	})
	return some
}

// turnLists holds the probes that a pass reads, by chain.Query's Turn.
type turnLists [1 + turns][]*probe

// inFullParts moves some probes to their neighbours' turns. Missed and hurried reads put probes out of step, and a sweep that is behind
// cannot afford a read for each few.
func (lists *turnLists) inFullParts(size int) (full turnLists) {
	full[0] = lists[0]
	for some := range slices.Chunk(slices.Concat(lists[1:]...), size) {
		turn := some[len(some)/2].turn % turns
		for _, one := range some {
			one.turn = turn
		}
		full[1+turn] = append(full[1+turn], some...)
	}
	return full
}

func (p *probes) wantsSecond(one *probe) bool {
	return one.loneSince != 0 && p.now-one.loneSince >= standingBlock
}

// nextRead returns the turn in which a due probe is read, or zero for two endpoints. One that was read at this block waits again instead.
func (p *probes) nextRead(one *probe, seen *wire.Observation) (turn int, needed bool) {
	known := one.lastAt == seen.At
	switch {
	case known && p.wantsSecond(one), !known && one.needsTwo():
		return 0, true
	case !known:
		return 1 + one.turn%turns, true
	case one.mayFire():
		one.report(seen)
	}
	p.heardOf(one, p.now)
	p.sweep.await(one, p.now)
	return 0, false
}
