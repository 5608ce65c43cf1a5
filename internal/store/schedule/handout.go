package schedule

import (
	"cmp"
	"math"
	"slices"
	"sort"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/store/prefetch"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

const (
	// fullBatch is the size at which a batch goes out without waiting for its interval.
	fullBatch = 128
	// cheapBatch is the size below which orders are not spread over more lanes. A check and a send take five RPC calls, whatever they carry.
	cheapBatch = 16
	// maxTicketsPerBatch bounds the time spent on tickets that turn out not to be ready.
	maxTicketsPerBatch = 4096
	// maxPassed is how many tickets of a line a lane may pass over.
	maxPassed = 64
	// timeRetry is how long an order waits when it may have expired, or the time is disputed.
	timeRetry = 100 * time.Millisecond
)

// batch is the orders that a lane has in hand.
type batch struct {
	id       uint64
	handedAt time.Duration
	// reclaimAt is when it is taken back. took is how long its write needed to reach the leader, or zero.
	reclaimAt, took time.Duration
	tickets         []*Ticket
	items           []wire.Item
	// gas is what those without a slot yet are expected to use.
	gas float64
	// simulated is the gas that checking its carriers takes.
	simulated float64
	// ran is as in wire.Ready.
	ran time.Duration
	// slow means that not all of them are urgent, and suspect that one may be to blame for an earlier batch's lateness.
	slow, suspect bool
	// endsInSuspect means that its last order has blocked a lane before.
	endsInSuspect bool
	// spoilt means that one of its orders has been revised or has ended, so the ledger takes none after that one.
	spoilt bool
	// aside means that its orders wait for a source first, and kind is then the first one's asideKind.
	aside bool
	kind  string
	// overlapped means that its lane has had another at the same time, and neither was of retries.
	overlapped bool
	// guard, unless zero, is where its orders go, in carriers of these sizes.
	guard    common.Address
	carriers []int
}

// HandOut gives a chain's due orders to lanes that have room, and returns when it could next.
func (s *Scheduler) HandOut(c *Chain, now Clock) time.Duration {
	s.now = now
	s.askAnswers(c)
	defer s.askAnswers(c) // For the places that it frees, and the runs that it finds stale.
	s.askRightsChecks(c)
	s.releaseQuarantine(c)
	s.wakeForKeeper(c)
	s.letEarned(c)
	next := s.handOut(c, now)
	if s.letIdle(c) {
		return s.handOut(c, now)
	}
	return next
}

func (s *Scheduler) handOut(c *Chain, now Clock) time.Duration {
	if c.ready()+c.sleeping[wire.ForLane] == 0 {
		return never
	}
	if until := c.pacedUntil(); until > now.Monotonic { // The leader asks after every message, and a survey visits every lane.
		return until
	}
	if until := c.allAwaitCompany(now); until > now.Monotonic {
		return until
	}
	u := c.survey()
	c.reserve(u)
	c.noteHurry(now)
	c.noteBurst(now.Monotonic)
	c.reprice(u, now.Monotonic)
	// Each free lane in turn may find that the next order is for another.
	for declined, setAside := 0, 0; declined < len(c.lanes); {
		if setAside >= s.limits.setAside() {
			return now.Monotonic
		}
		if c.vanguardRoom(now.Monotonic) <= 0 {
			return c.vanguard.until
		}
		c.headStart.holds = c.urgentIsBeingChecked(now.Monotonic)
		most := s.batchLimit(c, u)
		if most <= 0 {
			s.handOutTopUps(c, &u)
		}
		if most <= 0 || !c.wantsLane(u) {
			break
		}
		if until := c.pacedUntil(); until > now.Monotonic {
			return until
		}
		if until := c.allAwaitCompany(now); until > now.Monotonic {
			return until
		}
		ln, passed := s.nextLane(c, u, declined == 0)
		if ln == nil {
			break
		}
		waiting, out := c.ready(), c.out
		if s.fill(ln, min(most, ln.room), &u) {
			c.nextAt, declined = now.Monotonic+s.batchGap(c, u), 0
		} else if c.ready() == waiting {
			declined += passed
		}
		setAside += max(waiting-c.ready()-(c.out-out), 0)
	}
	if c.headStart.holds {
		return c.headStart.since + longestHeadStart
	}
	if c.carrying.wakeAt > now.Monotonic {
		return c.carrying.wakeAt
	}
	return never
}

// batchGap notes that a batch has gone out, and returns how long the next must wait.
func (s *Scheduler) batchGap(c *Chain, u usage) time.Duration {
	// When batches are slow, as with a remote key store, spacing them evenly keeps a lane
	// coming free all the time instead of all at once.
	if even := c.cycle / time.Duration(max(u.working, 1)); even > s.tuning.BatchInterval {
		return even
	}
	return c.pacer.After(s.now.Monotonic, s.tuning.BatchInterval)
}

// batchLimit returns the most orders for one batch.
func (s *Scheduler) batchLimit(c *Chain, u usage) int {
	return min(max(c.profile.MaxInFlight/s.shards, 1)-u.orders, c.room(u.working), c.vanguardRoom(s.now.Monotonic))
}

// batchGas returns the gas past which a batch takes no more. It spreads what may be signed over the lanes, since
// a chain may take only so many from one sender, or pass over a sender altogether.
func (c *Chain) batchGas(u usage) float64 {
	if !c.market.known() {
		return math.Inf(1)
	}
	lanes := u.working + u.faltering
	if c.reserved != nil {
		lanes--
	}
	return max(c.depth(c.market.budget(order.Normal))/float64(max(lanes, 1)), (cheapBatch-0.5)*c.functions.typical())
}

// wantsLane reports whether the budget would let any order go.
func (c *Chain) wantsLane(u usage) bool {
	t, _ := c.exception(u)
	return t != nil || slices.ContainsFunc(serviceOrder[:], func(p order.Priority) bool {
		return c.lines[p].ready+c.sleeping[wire.ForLane] > 0 && c.serves(p, u)
	})
}

// serves reports whether a priority may have another order now. Low ones wait while a normal one is ready,
// since that may be waiting for a certain lane, and all of its line with it.
func (c *Chain) serves(p order.Priority, u usage) bool {
	return (p != order.Low || c.lines[order.Normal].ready == 0) && !c.review.keepsBack(p) && !c.headStart.keepsBack(p) && c.admits(p, u, 0)
}

// nextLane returns a free lane that an order is waiting for, or else the next free one in turn. It also returns how many lanes that passed.
// In a backlog its first choice is one that is empty, and so can take a whole batch.
func (s *Scheduler) nextLane(c *Chain, u usage, first bool) (free *Lane, passed int) {
	for i := 0; c.sleeping[wire.ForLane] > 0 && i < len(c.lanes); i++ {
		if t := c.lanes[i].firstTied(); t != nil && c.serves(t.priority(), u) && s.free(c.lanes[i]) {
			return c.lanes[i], 1
		}
	}
	for i := 1; first && c.backlog && c.ready() > 0 && i <= len(c.lanes); i++ {
		if at := (c.lastLane + i) % len(c.lanes); c.lanes[at].state.Unmined() == 0 && c.lanes[at] != c.reserved && c.lanes[at] != c.express && s.free(c.lanes[at]) {
			c.lastLane = at
			return c.lanes[at], 1
		}
	}
	for passed = 1; c.ready() > 0 && passed <= len(c.lanes); passed++ {
		if at := (c.lastLane + passed) % len(c.lanes); s.free(c.lanes[at]) {
			c.lastLane = at
			return c.lanes[at], passed
		}
	}
	return nil, 0
}

// filling is a batch that is being put together.
type filling struct {
	batch
	lane               *Lane
	usage              *usage
	limits             Limits
	limit, size, tried int
	// left counts those that were tried and keep their places.
	left     int
	gasLimit float64
	// carrierGas is what the members of each of its carriers are to use.
	carrierGas float64
	// passed are out of their lines meanwhile, as are the tags of hidden.
	passed, hidden []*Ticket
	// leftOne means that an order waits for a batch of its route, so this one may take no lower priority.
	leftOne bool
	// borrowing means that the ticket on offer is ahead of its turn.
	borrowing bool
	// last is the suspect that is to end the batch, or nil. closing means that it is on offer.
	last    *Ticket
	closing bool
}

func (f *filling) hasRoom() bool {
	setAside := f.tried - len(f.items) - f.left
	return len(f.items) < f.limit && f.gas <= f.gasLimit && f.size < f.limits.Bytes && setAside < f.limits.setAside() && f.tried < maxTicketsPerBatch
}

// takes reports whether the batch may have another order of a priority. A carrier that the budget has let begin is filled, and the next
// block's pays for that. Otherwise each bit of budget that comes free would leave in a carrier of its own.
func (f *filling) takes(p order.Priority) bool {
	c := f.lane.chain
	begun := len(f.items) > 0 && f.tickets[0].guarded() && f.tickets[0].priority() == p && f.gas < f.carrierGas
	return f.hasRoom() && (begun || c.serves(p, *f.usage))
}

// fill hands a lane up to limit orders, and reports whether there were any.
func (s *Scheduler) fill(ln *Lane, limit int, u *usage) bool {
	c := ln.chain
	f := &filling{lane: ln, usage: u, limits: s.limits, limit: limit, gasLimit: c.batchGas(*u), carrierGas: c.carrierGas()}
	most := min(limit, c.ready())
	f.tickets, f.items = make([]*Ticket, 0, most), make([]wire.Item, 0, most)
	owed := ln.owesTurn && (!c.backlog || ln.state.Next == ln.filledAt)
	if !owed {
		s.offerCalled(f)
	}
	for _, p := range turnOrder(owed) {
		for f.takes(p) {
			if f.tried%prefetch.Run == 0 {
				c.lines[p].fetchFront(f.limit - len(f.items))
			}
			if t := ln.next(p); t == nil || !s.giveTurn(f, t) {
				break
			}
		}
		s.putBack(f)
		if f.leftOne || f.last != nil || f.passesGasWindow() || c.backlog && slices.ContainsFunc(f.tickets, (*Ticket).urgentlyFetches) {
			f.limit = len(f.items)
		}
	}
	for f.hasRoom() {
		if t, charged := c.exception(*u); t == nil || !s.offer(f, t, charged) {
			break
		}
	}
	s.putBack(f)
	s.offerLast(f)
	ln.retrying, ln.owesTurn, ln.filledAt = 0, f.keepsOthersOut(), ln.state.Next
	if len(f.items) == 0 {
		return owed && s.fill(ln, limit, u)
	}
	f.survivorsFirst()
	for _, aside := range f.splitOff(maxAsides - len(ln.aside)) {
		ln.aside = append(ln.aside, s.hand(ln, f.cut(aside, s.now.Monotonic)))
	}
	if len(f.items) > 0 {
		ln.batch = s.hand(ln, f.cut(&f.batch, s.now.Monotonic))
	}
	return true
}

// giveTurn offers the batch the ticket whose turn it is, and reports whether the next may follow.
func (s *Scheduler) giveTurn(f *filling, t *Ticket) bool {
	if s.repay(t) {
		f.tried, f.left = f.tried+1, f.left+1
		return true
	}
	held, passing := len(f.items), t.state == ready && t != t.line().front()
	goesOn := s.offer(f, t, true)
	if t.state == ready || t.state == passedOver {
		f.left++
	}
	if t.state == inHand && !passing { // Its market's oldest would take the other stops' places.
		s.bringFellows(f, t)
	}
	t.line().took(len(f.items)-held, passing)
	return goesOn
}

// spoil is for a ticket that leaves the queue unsigned.
func (t *Ticket) spoil() {
	if t.batch != nil {
		t.batch.spoilt = true
	}
}

// survivorsFirst gives the first nonces to the orders that a change of another has set back. A client who keeps revising
// or cancelling the first order in line would otherwise spoil every write.
func (b *batch) survivorsFirst() {
	if slices.ContainsFunc(b.tickets, func(t *Ticket) bool { return t.survived != 0 }) {
		sort.Stable(bySurvival{b})
	}
}

type bySurvival struct{ *batch }

func (b bySurvival) Len() int           { return len(b.tickets) }
func (b bySurvival) Less(i, j int) bool { return b.tickets[i].survived > b.tickets[j].survived }
func (b bySurvival) Swap(i, j int) {
	b.tickets[i], b.tickets[j], b.items[i], b.items[j] = b.tickets[j], b.tickets[i], b.items[j], b.items[i]
}

func (s *Scheduler) hand(ln *Lane, b *batch) *batch {
	c := ln.chain
	s.batches++
	b.id, b.handedAt, b.reclaimAt = s.batches, s.now.Monotonic, s.now.Monotonic+s.tuning.MaxCheckAge
	c.out, ln.room = c.out+len(b.items), 0
	ln.noteOverlap(b)
	c.charge(b)
	c.vanguard.handed(b)
	c.headStart.handed(s.now.Monotonic)
	s.host.Hand(&wire.Work{
		Lane: ln.state.ID, Epoch: ln.state.Epoch, Batch: b.id, MinBlock: c.state.Cursor.Number, Items: b.items, Prices: c.offered, Deal: c.deal(b),
		Aside: b.aside, Final: c.state.Final, Cursor: c.state.Cursor, Guard: b.guard, Carriers: b.carriers, Version: s.ledger.Version(), Widest: c.widest(s.now.Monotonic),
	})
	return b
}

// offer puts a ticket in the batch, or sets it aside. It reports false if the ticket stays where it is, for another lane.
func (s *Scheduler) offer(f *filling, t *Ticket, charged bool) bool {
	c, spec := t.chain, t.order.Spec
	f.tried++
	if t.company != 0 && t.company <= len(f.items) {
		return false
	}
	if s.sleepsSuspended(t) || s.sleepsForAnswer(t) {
		return true
	}
	t.reroute()
	if len(f.items) > 0 && t.guard != f.guard || f.last != nil && t.guard != f.last.guard || len(f.items) == 0 && c.awaitsCompany(t, s.now) || f.wouldOverlap(t) {
		return s.leave(f, t)
	}
	item, waitsAt, waits := s.turnOf(t)
	switch only := t.tiedTo(&item); {
	case t.awaitsReview():
		s.sleep(t, nap{reason: wire.ForSibling, until: s.now.Monotonic + reviewRetry, keepsTurn: true})
	case !t.guarded() && spec.NeedsGuard():
		s.sleep(t, nap{reason: wire.ForPolicy, until: s.now.Monotonic + routeRetry})
	case s.awaitsKeeper(t):
		s.sleep(t, nap{reason: wire.ForLane, cause: order.ByNoLane, until: s.now.Monotonic + routeRetry, keepsTurn: true})
		c.forKeeper.Set(t)
	case waits == asleep && waitsAt == nil: // It is tied to a try on another route, until that is final.
		s.sleep(t, nap{reason: wire.ForSibling, until: s.now.Monotonic + routeRetry})
	case t.order.MinBlock > c.state.Cursor.Number:
		s.sleep(t, nap{reason: wire.ForBlock, until: never, block: t.order.MinBlock})
	case s.awaitsThoseAhead(t):
		s.sleep(t, nap{reason: wire.ForBlock, until: s.now.Monotonic + c.profile.BlockTime, block: c.state.Cursor.Number + 1, keepsTurn: spec.Exclusive})
	case !t.order.InTime(s.now.Interval()): // The ledger would refuse it, and the rest of its batch.
		s.sleep(t, nap{reason: wire.ForCheck, until: s.now.Monotonic + timeRetry})
	case (c.backlog || c.market.full()) && t.deadline != 0 && t.deadline < s.now.Wall.Add(c.leastWait(s.now)+c.queueWait(t.priority(), *f.usage)): // It would only take another's place, and need a no-op.
		s.sleep(t, nap{reason: wire.ForRoom, until: s.now.Monotonic + c.profile.BlockTime, block: c.state.Cursor.Number + 1})
	case t.givesWay(f.lane.room, s.now.Monotonic, s.now.Wall):
		s.sleep(t, nap{reason: wire.ForCheck, until: s.now.Monotonic + giveWayFor, keepsTurn: t.mayKeepTurn(giveWayFor)})
		if t.blame != "" {
			t.noteUnfed(t.blame, s.now.Monotonic)
		}
	case waits == stayed && t.isPricedOut(s.now.Monotonic):
		s.sleep(t, nap{reason: wire.ForFees, until: s.now.Monotonic + namedPeriod})
	case waitsAt != nil && (waits != stayed || spec.Signer == nil || only == f.lane || only != nil && only.working()): // One whose named lane takes no orders must not hold its row until finality.
		s.park(t, waitsAt, waits)
	case only == nil && spec.Signer != nil: // Its key has no lane yet.
		t.silence = silence{}
		s.nap(t)
	case only != nil && only.bars(t): // It may not follow there, so it waits until the order before it is final.
		s.sleep(t, nap{reason: wire.ForSibling, until: s.now.Monotonic + namedPeriod, keepsTurn: spec.Exclusive})
	case s.standsBy(t, f.lane, only):
		s.standBy(t)
	case only != nil && (only != f.lane || only.swamped(t)):
		s.tie(t, only)
	case s.rests(t, f.lane):
		s.rest(t)
	case only == nil && s.betterLane(f.lane, t) != nil:
		return s.passOver(f, t)
	case t.isSuspect() && !f.closing:
		s.keepForLast(f, t)
	case s.awaitsSift(t, &item):
		s.holdForSift(t)
	case t.makesWay(f.limit - len(f.items)):
		s.awaitTurn(t)
	default:
		s.take(f, t, item, charged)
	}
	return true
}

// passOver leaves a ticket for a lane that suits it better, and reports whether those behind it may be offered.
// They may have no other lane, unless this one is wrong for their whole priority.
func (s *Scheduler) passOver(f *filling, t *Ticket) bool {
	if t.state == ready && (len(f.passed) >= maxPassed || s.prospect(f.lane, t) == misplaced || s.prospect(f.lane, t) == risky) {
		return false
	}
	s.setApart(f, t)
	return true
}

func (s *Scheduler) setApart(f *filling, t *Ticket) {
	if t.state == ready {
		t.turn = t.tag.turn
	}
	s.enter(t, passedOver)
	f.passed = append(f.passed, t)
}

// putBack gives the tickets that were passed over their places again.
func (s *Scheduler) putBack(f *filling) {
	f.unhide()
	for _, t := range f.passed {
		s.enter(t, ready)
	}
	f.passed = f.passed[:0]
}

func (s *Scheduler) take(f *filling, t *Ticket, item wire.Item, charged bool) {
	c, spec := t.chain, t.order.Spec
	item.OwnGas, item.Unread, item.Came = t.gasLimit != 0, t.unread, s.came(t)
	if spec.GasLimit == 0 {
		item.Gas, item.SparesTrial = cmp.Or(t.gasLimit, c.functions.gasLimit(t)), t.sparesTrial()
	}
	if t.servedRevision == spec.Revision && s.now.Monotonic-t.servedAt <= s.tuning.MaxCheckAge {
		item.Served, item.Shown, t.served, t.shown = t.served, t.shown, 0, 0
	}
	item.Ahead = c.backlog && t.sparse() && c.lines[order.Normal].flooded()
	if t.guarded() && len(f.items) == 0 {
		f.beginCarriers(t)
	}
	t.batch, t.expected, t.charged, t.backTo = &f.batch, c.expected(t), charged, nil
	if charged {
		c.meter.spend(t.expected)
		if f.borrowing {
			t.tag.borrowed++
		} else if t.state == ready {
			t.line().serve(t, s.now.Monotonic)
		}
	}
	s.enter(t, inHand)
	c.failing.taken(t)
	s.markOut(t, true)
	if t.isRetry() {
		t.number, f.lane.retrying = 0, f.lane.retrying+1
	}
	f.tickets, f.items, f.size = append(f.tickets, t), append(f.items, item), f.size+t.size
	if spec.Append != nil {
		f.size += order.MaxAppended / 2
	}
	f.gas, f.usage.orders = f.gas+t.expected, f.usage.orders+1
	f.usage.add(t.expected, t.priority() == order.Urgent)
	f.slow = f.slow || t.priority() != order.Urgent
	if t.company != 0 {
		f.limit, f.suspect = min(f.limit, t.company), true
	}
	if s.goesAlone(t, f.lane) {
		f.limit = len(f.items)
	}
	if hasOwnTip := !t.guarded() || len(f.items) == 1; hasOwnTip && c.becomesTrial(t, f.lane, s.now) { // Nothing is to wait behind it.
		f.limit = len(f.items)
	}
}

// Ready takes what a lane's holder says of its batch and its room.
func (s *Scheduler) Ready(ln *Lane, r *wire.Ready, now Clock) {
	s.now = now
	if len(r.Findings) > 0 {
		s.heard(ln, r.Findings)
		return
	}
	ln.Health, ln.Detail = r.Health, r.Detail
	ln.guard, ln.GuardTrouble = r.Guard, r.GuardTrouble
	if ln.batch != nil && ln.batch.id == r.Batch {
		ln.batch.ran = r.Ran
	}
	s.releaseAside(ln, r.Verdicts, func(b *batch) bool { return b.id == r.Batch })
	if ln.batch != nil && ln.batch.id != r.Batch {
		return // It crossed a batch on its way, and another will follow that.
	}
	ln.chain.hearPace(r.OrderTime, ln.batch != nil)
	s.release(ln, r.Verdicts)
	ln.room = r.Room
}

// Reset takes a lane's batch back, because its holder has changed.
func (s *Scheduler) Reset(ln *Lane, health wire.Health, now Clock) {
	s.now = now
	s.release(ln, nil)
	s.releaseAside(ln, nil, func(*batch) bool { return true })
	ln.room, ln.ranOutAt, ln.Health, ln.Detail = 0, 0, health, ""
}

// Writing notes that a write of the lane is going into the log, and returns what to call once it is
// applied. If it is its batch's, the time in between is not held against the batch's checks.
func (s *Scheduler) Writing(ln *Lane, write *wire.Journal, now Clock) (applied func(Clock)) {
	b := ln.batchOf(write)
	if b == nil || len(write.Txs) == 0 || write.Txs[0].Tx.Kind != order.Original || write.Stamp.Monotonic != b.handedAt {
		return func(Clock) {}
	}
	b.took, b.reclaimAt = cmp.Or(b.took, now.Monotonic-b.handedAt), never
	ln.chain.overlap.wrote(b.took, s.tuning.MaxCheckAge, now.Monotonic)
	return func(now Clock) { b.reclaimAt = now.Monotonic + s.tuning.MaxCheckAge }
}

// Tick takes back the batches whose stamps are too old for a journal write, and looks at deadlines.
// It reports whether the chain's prices have fallen, which the lanes must then be told.
func (s *Scheduler) Tick(c *Chain, now Clock) (repriced bool) {
	s.now = now
	for _, ln := range c.lanes {
		if ln.batch != nil && now.Monotonic > ln.batch.reclaimAt {
			s.release(ln, nil)
		}
		s.releaseAside(ln, nil, func(b *batch) bool { return now.Monotonic > b.reclaimAt })
		if ln.holdsSuspect() {
			ln.owedUntil = now.Monotonic + suspectsRest
		}
	}
	s.rereadHolders(c)
	c.reviewDeadlines(now.Wall)
	c.sampleThroughput(now.Monotonic)
	return s.noteIdling(c)
}
