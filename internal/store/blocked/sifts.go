package blocked

import (
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

const (
	// hotProbes is how many calls are read at each block.
	hotProbes = 512
	// Those that depend on a source's bytes are also read in each feedPeriod.
	feedPeriod = time.Second
	// longestRound bounds the time for which the slow round is waited for, and its rest. In a moving market some pile is always due.
	longestRound = 30 * time.Second
	// The slow round rests for at least roundRest.
	roundRest = 5 * time.Second
	// While other orders wait, sifts take one part in siftsPart of the endpoints' quotas, and otherwise one in idlePart. Up to idleSifts of those that are owed are then out at once, unless they are slow.
	siftsPart, idlePart, idleSifts = 5, 2, 4
	// While other orders wait, a sift that wakes no stop is followed by a rest of restFactor times its time. So is the slow round, always.
	restFactor = 3
	// owedGap is the least time between two of those. Without a quota, a moving price would otherwise buy as many calls as the endpoints answer.
	owedGap = 125 * time.Millisecond
	// siftLost is when an answer is given up. One that told nothing is followed by a rest, which doubles from firstMissRest to lastMissRest.
	siftLost, firstMissRest, lastMissRest = 5 * time.Second, 125 * time.Millisecond, 2 * time.Second
	// A stop is opaque once mostMisses of its sifts in a row have found nothing of it. An outage makes few so, since only one sift is out meanwhile.
	mostMisses = 6
	// Making all the stops due that failed alike visits every pile, so the next time is stirPause later for each.
	stirPause = 100 * time.Microsecond
)

// Pace is what bears on when a Book may read.
type Pace struct {
	Now time.Duration
	// Block is the chain's newest.
	Block uint64
	// OrdersWait means that some queued orders need the endpoints.
	OrdersWait bool
	// CallTime is how long the endpoints' quotas take to pay for one call, or zero.
	CallTime time.Duration
	// Senders is how many addresses the chain has.
	Senders int
	// Sender returns the one at a place.
	Sender func(spec *order.Spec, place int) (from, guard common.Address)
	// LastSigner returns the place of the one that has last signed a call of an order's function, or AnySender.
	LastSigner func(*order.Spec) int
	// Bytes is the size past which a sift takes no more.
	Bytes int
}

// job is what a sift is for. No job waits for another's answers.
type job uint8

const (
	// readHot reads the calls that rank highest, once for each block.
	readHot job = iota
	// siftHopeful sifts the hopeful stops.
	siftHopeful
	// readCold reads all calls, in a slow round.
	readCold
	// siftOwed sifts the stops that piles owe, which is all of them in a slow round.
	siftOwed
	// pollSenders rehearses one stop from every address.
	pollSenders
	jobs
)

// Sift is one that is out.
type Sift struct {
	// Turn, Probes and Orders are for a wire.Sift.
	Turn   int
	Probes []wire.SiftProbe
	Orders []*order.Spec
	// From has the place of each order's address among the chain's, or AnySender. A stop may be there several times in a row.
	From []int

	job     job
	probes  []*probe
	stops   []*stop
	load    wire.SiftLoad
	askedAt time.Duration
}

// sifts paces them.
type sifts struct {
	out []*Sift
	// paidAt is when the quotas will have paid for all so far. lastJob had the last.
	paidAt  time.Duration
	lastJob job
	// owedAt is when the piles may next have one, and pollAt when a poll may.
	owedAt, pollAt time.Duration
	poll           poll
	limits         [jobs]wire.SiftLimit
	// Each job rests until its restUntil while other orders wait, and until its missedUntil in any case, which was for missedFor. turn counts its sifts.
	restUntil, missedUntil, missedFor [jobs]time.Duration
	turn                              [jobs]int
	// The hot calls were last read for hotBlock, at hotAt.
	hotBlock          uint64
	hotAt             time.Duration
	ofProbes, ofPiles slowRound
}

// slowRound began at began, or is over if that is zero. The next is due at nextAt. There have been count of them.
type slowRound struct {
	count         int
	began, nextAt time.Duration
}

// begins reports whether another does so now. owed says whether the last has anything left.
func (r *slowRound) begins(owed bool, now time.Duration) bool {
	switch {
	case r.nextAt == 0:
		r.nextAt = now + roundRest
	case r.began != 0 && (!owed || now >= r.nextAt):
		r.began, r.nextAt = 0, now+min(max(roundRest, restFactor*(now-r.began)), longestRound)
	case r.began == 0 && now >= r.nextAt:
		r.count, r.began, r.nextAt = r.count+1, now, now+longestRound
		return true
	}
	return false
}

// Next returns a sift to ask for now, or nil. Its answer goes to Take.
func (b *Book) Next(pace Pace) *Sift {
	if len(b.stops) == 0 {
		b.out, b.ofProbes, b.ofPiles = nil, slowRound{}, slowRound{}
		return nil
	}
	if len(b.out) > 0 && pace.Now-b.out[0].askedAt > siftLost {
		b.Take(b.out[0], &wire.Sifted{}, pace.Now, b.wall)
	}
	if len(b.opening) > 0 {
		p := b.opening[0]
		b.opening = b.opening[1:]
		b.open(p)
	}
	b.stepRounds(pace.Now)
	for i := range jobs {
		j := (b.lastJob + 1 + i) % jobs
		if !b.mayAsk(j, pace) {
			continue
		}
		f := Sift{Turn: b.turn[j] + 1, job: j, load: b.limits[j].Load(pace.Bytes, pace.Now), askedAt: pace.Now}
		if b.fill(&f, pace); len(f.probes)+len(f.stops) > 0 {
			return b.ask(new(f), pace)
		}
	}
	return nil
}

func (b *Book) ask(f *Sift, pace Pace) *Sift {
	part := idlePart
	if pace.OrdersWait {
		part = siftsPart
	}
	cost := time.Duration(part*f.calls()) * pace.CallTime
	b.out, b.turn[f.job], b.lastJob, b.paidAt = append(b.out, f), f.Turn, f.job, pace.Now+cost
	switch f.job {
	case siftOwed:
		b.owedAt = pace.Now + owedGap
	case pollSenders:
		b.pollAt = pace.Now + max(pollGap, pollPart*cost)
	default:
	}
	return f
}

// calls is about how many it takes. Each further address that it names takes one.
func (f *Sift) calls() int {
	senders := slices.Compact(slices.Sorted(slices.Values(f.From)))
	return f.load.Calls() + max(len(senders)-1, 0)
}

// stepRounds begins each round on another endpoint, so that none has the last word on any stop.
func (b *Book) stepRounds(now time.Duration) {
	if b.ofProbes.begins(b.probeRound.owed > 0, now) {
		b.turn[readCold] = b.ofProbes.count
		b.probeRound.oweAll()
	}
	if b.ofPiles.begins(b.owesStops(), now) {
		b.turn[siftOwed] = b.ofPiles.count
		for p := range b.piles.all {
			b.oweAll(p)
		}
	}
}

func (b *Book) mayAsk(j job, pace Pace) bool {
	most := 1
	if j == siftOwed && !pace.OrdersWait && b.hopeful.len()+len(b.waking) == 0 && b.missedFor[j] == 0 && !b.limits[j].Binds(pace.Now) {
		most = idleSifts
	}
	for _, f := range b.out {
		if f.job == j {
			most--
		}
	}
	early := j == siftOwed && pace.Now < b.owedAt || j == pollSenders && pace.Now < b.pollAt
	rests := early || pace.Now < b.missedUntil[j] || pace.OrdersWait && j != readHot && pace.Now < b.restUntil[j]
	return most > 0 && pace.Now >= b.paidAt && !rests
}

func (b *Book) fill(f *Sift, pace Pace) {
	switch f.job {
	case readHot:
		if isNew, looked := pace.Block != b.hotBlock, 0; isNew || pace.Now-b.hotAt >= feedPeriod {
			b.hotBlock, b.hotAt = pace.Block, pace.Now
			b.ranked.Scan(func(p *probe) bool {
				looked++
				return (!isNew && p.Probe.Append == nil && p.Behind == nil || f.addProbe(p)) && looked < hotProbes
			})
		}
	case siftHopeful:
		for room := true; room && b.hopeful.owed > 0; {
			room = f.addStop(b.hopeful.next())
		}
	case readCold:
		for room := true; room && b.probeRound.owed > 0; {
			room = f.addProbe(b.probeRound.next())
		}
	case pollSenders:
		b.fillPoll(f, pace)
	default:
		for s := b.nextOwed(); s != nil && f.addStop(s); {
			s = b.nextOwed()
		}
	}
}

// addProbe and addStop report whether there is room for another.
func (f *Sift) addProbe(p *probe) bool {
	f.probes, f.Probes = append(f.probes, p), append(f.Probes, p.SiftProbe)
	f.load.AddProbe(&p.SiftProbe)
	return f.load.HasRoom()
}

func (f *Sift) addStop(s *stop) bool {
	spec := s.order.Spec
	// A call that runs takes far more gas than its conditions, and its check is about to run it. If it reverts there, it is rehearsed from then on.
	if f.job == siftHopeful && s.doubt == noDoubt && s.order.LastCheck.Failure.Reason == order.PreconditionFailed {
		spec = new(*spec)
		spec.SkipSimulate, spec.GasLimit = true, 1
	}
	for _, from := range s.sendersOf(f.Turn, f.load.Copies(spec)) {
		f.addOrder(s, spec, from)
	}
	return f.load.HasRoom()
}

func (f *Sift) addOrder(s *stop, spec *order.Spec, from int) {
	f.stops, f.Orders, f.From = append(f.stops, s), append(f.Orders, spec), append(f.From, from)
	f.load.AddOrder(spec)
}

// Take takes a sift's answer. One whose lists do not fit it has found nothing.
func (b *Book) Take(f *Sift, answer *wire.Sifted, now time.Duration, wall order.Time) {
	at := slices.Index(b.out, f)
	if at < 0 {
		return
	}
	b.out, b.wall = slices.Delete(b.out, at, at+1), wall
	if len(answer.Probes) != len(f.probes) || len(answer.Orders) != len(f.stops) {
		answer = &wire.Sifted{Probes: make([]wire.Glimpse, len(f.probes)), Orders: make([]wire.Sifting, len(f.stops))}
	}
	b.limits[f.job].Learn(&f.load, answer, now)
	waking := len(b.waking)
	for i, p := range f.probes { // A value that is no news may still open an exit that has come since.
		b.saw(p, answer.Probes[i], answer.Block)
		if answer.Probes[i].Valued {
			b.open(p)
		}
	}
	if f.job == pollSenders {
		b.takePoll(answer.Orders)
	} else {
		b.judgeAll(f.stops, answer, now)
	}
	if rest := &b.missedFor[f.job]; answer.Told() {
		*rest = 0
	} else if now >= b.missedUntil[f.job] {
		*rest = min(max(2**rest, firstMissRest), lastMissRest)
		b.missedUntil[f.job] = now + *rest
	}
	if len(b.waking) == waking || f.job == siftOwed {
		b.restUntil[f.job] = now + restFactor*(now-f.askedAt)
	}
}

// judgeAll takes each stop's rehearsals together.
func (b *Book) judgeAll(stops []*stop, answer *wire.Sifted, now time.Duration) {
	for from, to := 0, 0; from < len(stops); from = to {
		s := stops[from]
		for to < len(stops) && stops[to] == s {
			to++
		}
		if b.has(s) {
			b.judge(s, bestOf(answer.Orders[from:to]), answer.Block, now)
		}
	}
}

// Found takes what the sift of a queued stop has found, once that has blocked it.
func (b *Book) Found(o *order.Order, found *wire.Sifting, block uint64, now time.Duration, wall order.Time) {
	if s := b.stops[o.ID]; s != nil && b.has(s) && s.order.Spec == o.Spec {
		b.wall = wall
		b.judge(s, found, block, now)
		b.enqueue(s, &b.unchecked[s.class], isUnchecked)
	}
}

// judge gives a stop the place that a sift has found for it.
func (b *Book) judge(s *stop, found *wire.Sifting, block uint64, now time.Duration) {
	spec, since, passes := s.order.Spec, s.order.BlockedSince(), found.Outcome == wire.SiftPasses
	if s.misses++; found.Outcome != wire.SiftUnknown {
		s.misses = 0
	}
	switch {
	case s.doubt == proven, passes && s.doubt != misled:
		if s.doubt == proven && found.Outcome != wire.SiftUnknown {
			b.learn(s, passes, block, now)
		}
		b.stir(s.cause, now)
		b.wake(s)
	case found.Outcome == wire.SiftUntrue && found.Condition >= 0 && found.Condition <= len(spec.Preconditions):
		condition, key := spec.Trigger, causeOf(spec, &found.Failure, unfired)
		if found.Condition == 0 {
			since = b.wall
		} else {
			condition = &spec.Preconditions[found.Condition-1]
			if key = causeAt(spec, condition); !found.Glimpse.Valued {
				key.standing = s.standingIf(&found.Failure)
			}
		}
		s.doubt = noDoubt
		b.blame(s, key, &found.Failure, since)
		b.putAtGate(s, condition, found.Glimpse, block)
	case found.Outcome == wire.SiftReverts:
		s.doubt = noDoubt
		b.blame(s, causeOf(spec, &found.Failure, s.standingIf(&found.Failure)), &found.Failure, since)
		b.putInPile(s, found.Glimpse, block)
		b.noteRevert(s, &found.Failure, now)
	case found.Outcome == wire.SiftUnknown && s.misses < mostMisses:
		if s.pile != nil {
			b.put(s, s.pile, true)
		}
	default:
		failure := &s.order.LastCheck.Failure
		s.misses = min(s.misses, mostMisses)
		b.blame(s, causeOf(spec, failure, opaque), failure, since)
		b.put(s, b.loose[s.class], false)
	}
}

// stir makes all the stops due that revert as one did which can now run, as when a venue resumes.
func (b *Book) stir(c *cause, now time.Duration) {
	if c.reason != order.SimulationReverted || c.stirredAt != 0 && now-c.stirredAt < time.Duration(b.piles.len())*stirPause {
		return
	}
	c.stirredAt = now
	b.oweWhere(func(other *cause) bool { return other == c })
}
