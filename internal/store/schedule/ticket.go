package schedule

import (
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/internal/chain/evidence"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// Ticket is a queued order's place in its chain's queue.
type Ticket struct {
	order *order.Order
	chain *Chain
	tag   *tag
	state state
	// timesheet is read with each change of that.
	timesheet timesheet
	// guard, unless zero, is the one through which it goes. book is set once it has had one, and for any stop.
	guard common.Address
	book  *book
	// size is its spec's, taken while that is in the processor's cache.
	size int
	// due is when the order joined the queue, and rank breaks ties. turn is the place that it gives its tag.
	due  time.Duration
	rank order.ID
	turn turn
	// checkableSince is when this revision joined the queue in this term. A check of an older block cannot fail it.
	checkableSince time.Duration
	// deadline is the order's, as it was when the ticket last became ready.
	deadline order.Time

	// nap is set while it is asleep, parkedAt while it is parked or stayed, and batch and expected while it is in hand.
	nap      nap
	parkedAt *seat
	batch    *batch
	expected float64
	// charged means that expected was taken from the budget.
	charged bool

	// seats are its places in groups, and kept is how long it has kept its tag's turn while asleep.
	seats []seat
	kept  time.Duration
	// passedAt, unless zero, is the block since which later orders of its tag have passed it from another address. overdue means that this has lasted too long.
	passedAt uint64
	overdue  bool
	// holds means that its chain's holding lists it.
	holds bool
	// failedAsHolder, unless zero, is when it failed its last cross-check while it was stayed.
	failedAsHolder time.Duration
	// forLane means that it is stayed until the lane that it names takes orders again.
	forLane bool

	// naps counts the checks that ended without a verdict.
	naps     int
	silence  silence
	failures evidence.Failures
	// finding is a cross-check's, which waits for the check that was out when it came.
	finding     *wire.Verdict
	findingFrom *Lane
	// reverts holds the latest from each address that its simulation has failed from.
	reverts []revert
	// passedOn is a lane on which it has passed, and frozenOn the first on which it failed with bytes that may be stale.
	// backTo, if set, is the one of those that is to have its next check.
	passedOn, frozenOn, backTo *Lane
	// tooPoor holds the lanes whose balances did not cover it.
	tooPoor []*Lane
	// survived counts the batches in which it came back because another order had changed or was left out. It is -1 once the ledger has refused it twice.
	survived int
	// refusals counts the writes that the ledger stopped at it. refusal is why, if that was in its present batch and not the first.
	refusals int
	refusal  error
	// batched means that it is guarded, and that its allow entry lets it share a carrier. revertsWithoutGas is that entry's too.
	batched, revertsWithoutGas bool
	// failedBehind counts its checks that have failed behind a member that ran. unread is for its item.
	failedBehind, unread int
	// awaits has the keys of the orders whose effects its next check must see.
	awaits []string
	// gasLimit, unless zero, is the limit that its next check should try.
	gasLimit uint64
	// served, unless zero, is the block that its last check was told of. That was of servedRevision, and ended at servedAt.
	served, servedRevision uint64
	servedAt               time.Duration
	// shown is that verdict's Shown.
	shown uint64
	// company, unless zero, is the largest batch that the order may be in, since a larger ran out of time.
	company int
	// lateInCompany counts its batches that ran out of time and were not split.
	lateInCompany int
	// slow counts its checks in a row that ran out of time although it was alone, and lateAlone those that were excused too.
	slow, lateAlone int
	// yieldsUntil, unless zero, is when a suspect ceases to wait for a batch of its own.
	yieldsUntil time.Duration
	// keptOut means that its last verdict blamed its own limits.
	keptOut bool
	// shortSince, unless zero, is since when its verdicts have shown its max_fee to be too low for good.
	shortSince time.Duration
	// leastGas is that of a finding, and counts until measuredUntil.
	leastGas      uint64
	measuredUntil time.Duration
	// recalls counts the times that it was called back because a lower priority had passed it.
	recalls int
	// sifts counts those that it has had, and is mostSifts once it needs no more.
	sifts int
	// let means that it is failing, and its turn has come.
	let bool
	// inStreak means that a failure of its has been counted for its kind.
	inStreak bool
	// forbiddenAt, unless zero, is when the policy first forbade it.
	forbiddenAt time.Duration
	// unfedAt, unless zero, is when it began to wait for a source.
	unfedAt time.Duration
	// number, unless zero, is the place on standby that its retry got when it first found no lane.
	number float64
	// blame is why it has last waited for its source.
	blame string
}

// state says where a ticket is.
type state uint8

const (
	// ready waits in its line for a lane and for the budget.
	ready state = iota + 1
	// passedOver is out of its line only while one lane's batch is put together.
	passedOver
	// inHand is in a lane's batch.
	inHand
	// ruled waits for a ruling on it to be applied.
	ruled
	// asleep waits for what its nap says.
	asleep
	// parked waits for another order of its exclusive tag or oco set.
	parked
	// stayed waits for its tag's orders to be final, as it or an order ahead of it cannot follow them on their lane. See also forLane.
	stayed
	// quarantined has run out of time even alone, and waits in line with its like.
	quarantined
	// gone has left the queue, or been replaced by a revision.
	gone
)

// nap ends at a time, or sooner if the chain reaches a block or its price falls far enough.
type nap struct {
	reason wire.Obstacle
	// cause, unless zero, says more than reason.
	cause order.Cause
	until time.Duration
	// block and price count unless they are zero.
	block, price uint64
	// lane, if set, is the only one that may send the order, and takes it from its sleep.
	lane *Lane
	// keepsTurn means that the orders behind it in its groups wait too.
	keepsTurn bool
	// forSift means that its chain's crowds hold it.
	forSift bool
	// behindScouts means that it waits for another order to show that a block has come.
	behindScouts bool
	// failing, unless zero, is its place among the failing orders that wait for their turn.
	failing failingPlace
	// sources names those that it waits for, and ids its feeds there.
	sources, ids string
	// answerLine, if set, holds it or counts it.
	answerLine *answerLine
	// doom, if set, is weighed again whenever an order that it rests on changes.
	doom *doom
	era  uint32
}

// deadline is a ticket with its key, so that a search of a chain's deadlines visits no ticket.
type deadline struct {
	at     order.Time
	rank   order.ID
	ticket *Ticket
}

func (a deadline) before(b deadline) bool { return a.at < b.at || a.at == b.at && a.rank < b.rank }

func (t *Ticket) priority() order.Priority { return t.order.Spec.Priority }

func (t *Ticket) line() *line { return &t.chain.lines[t.priority()] }

func (t *Ticket) older(u *Ticket) bool {
	return t.due < u.due || t.due == u.due && t.rank < u.rank
}

// by orders tickets by a key, and then by age.
func by[K ~int64 | ~uint64](key func(*Ticket) K) func(t, u *Ticket) bool {
	return func(t, u *Ticket) bool { return key(t) < key(u) || key(t) == key(u) && t.older(u) }
}

// enter changes a ticket's state, to any but those of sleep and park.
func (s *Scheduler) enter(t *Ticket, next state) {
	if ln := t.keptLane(); ln != nil && next == ready { // In its line it would stand behind orders that its lane may not take.
		s.sleep(t, nap{reason: wire.ForLane, until: never, lane: ln})
		return
	}
	s.move(t, next)
	s.reseat(t)
}

// move is the only way in which a ticket changes its state. The caller then reseats it.
func (s *Scheduler) move(t *Ticket, next state) {
	c := t.chain
	t.settle(s.now.Monotonic)
	if t.state == asleep && next != gone || t.state == ready && next == asleep {
		s.shuffled++
	}
	if t.awaitsCheck() {
		c.silent.Delete(t)
	}
	switch t.countReady(-1); t.state {
	case gone:
		return
	case ready:
		t.line().remove(t)
		c.deadlines.Delete(deadline{at: t.deadline, rank: t.rank})
	case asleep:
		s.asleep.Delete(t)
		c.forBlock.Delete(t)
		c.forPrice.Delete(t)
		c.forKeeper.Delete(t)
		c.standby.tickets.Delete(t)
		if t.nap.failing != (failingPlace{}) {
			c.failing.waiting.Delete(t)
		}
		if t.nap.doom != nil {
			s.sentenced.Delete(t)
		}
		t.nap.answerLine.leave(t)
		c.sleeping[t.nap.reason]--
		c.takenRoom.countNap(t, -1)
		c.unfedOf.add(&t.nap, -1)
		if t.nap.lane != nil {
			t.nap.lane.tied.Delete(t)
		}
		t.nap = nap{}
	case parked, stayed:
		t.parkedAt, t.forLane = nil, false
	case quarantined:
		c.quarantine.count--
	default:
	}
	t.timesheet.follow(&c.timelines[t.priority()])
	switch t.state = next; next {
	case inHand:
		t.timesheet.fault = 0
	case ready:
		t.line().push(t)
		t.countReady(1)
		if t.deadline = t.order.Deadline; t.deadline != 0 {
			c.deadlines.Load(deadline{t.deadline, t.rank, t})
		}
	case quarantined:
		c.quarantine.count++
		t.noteSilent()
	case gone:
		t.line().leave(t)
		t.leaveBook()
		if t.named() {
			c.named.Delete(t)
		}
		if t.order.Spec.Signer != nil {
			c.naming.Delete(t)
		}
		if last := &c.failing.let[t.priority()]; *last == t {
			*last = nil
		}
		delete(s.tickets, t.order.ID)
		for _, at := range t.seats {
			at.tickets--
		}
	default:
	}
}

func (s *Scheduler) sleep(t *Ticket, n nap) {
	s.move(t, asleep)
	t.nap, t.nap.era = n, s.eras.now
	s.asleep.Set(t)
	t.noteSilent()
	t.chain.sleeping[n.reason]++
	t.chain.takenRoom.countNap(t, 1)
	t.chain.unfedOf.add(&n, 1)
	if n.block != 0 {
		t.chain.forBlock.Set(t)
	}
	if n.price != 0 {
		t.chain.forPrice.Set(t)
	}
	if n.lane != nil {
		t.timesheet.follow(&n.lane.timeline)
		n.lane.tied.Set(t)
	}
	s.reseat(t)
}

// Wake does a step's part of the reviews and chores, readies the sleepers whose time has come, and returns when it must next be called.
func (s *Scheduler) Wake(now Clock) time.Duration {
	s.now = now
	more := false
	for _, c := range s.listed {
		if s.stepReview(c); c.wakesMore {
			s.wakeReached(c)
		}
		more = more || len(c.review.left) > 0 || c.wakesMore
	}
	s.doChores()
	s.weighDooms()
	next := s.wakeSleepers()
	if more || len(s.chores) > 0 || s.sentenced.Len() > 0 && !s.weighing {
		return now.Monotonic
	}
	return next
}

func (s *Scheduler) wakeSleepers() (next time.Duration) {
	for range s.limits.Orders {
		switch t := first(s.asleep); {
		case t == nil:
			return never
		case t.nap.until > s.now.Monotonic:
			return t.nap.until
		case t.nap.lane != nil && s.stillTied(t, t.nap.lane):
			s.tie(t, t.nap.lane)
		default:
			s.enter(t, ready)
		}
	}
	return s.now.Monotonic
}

// wakeReached readies a step's worth of the sleepers whose block has come.
func (s *Scheduler) wakeReached(c *Chain) {
	for range s.limits.Orders {
		t := first(c.forBlock)
		if c.wakesMore = t != nil && t.nap.block <= c.state.Cursor.Number; !c.wakesMore {
			return
		}
		s.enter(t, ready)
	}
}

// wakeForBlock readies the sleepers that waited for the chain's newest block, or for its price.
func (s *Scheduler) wakeForBlock(c *Chain) {
	s.wakeReached(c)
	if c.forPrice.Len() == 0 {
		return
	}
	// Any more than these would price themselves out again, by the tip that they need or the base fee that they cause.
	m, u := &c.market, c.survey()
	for woken := 0.0; c.forPrice.Len() > 0; woken += c.functions.typical() {
		t, _ := c.forPrice.Min()
		tip := max(c.offered.Tip[order.Normal], m.under(m.prices(c.inSight(u) + c.functions.typical())).Tip[order.Normal])
		if t.nap.price < m.feeToMeet()+tip || woken > m.level()+m.gasUntil(float64(t.nap.price-tip)) {
			return
		}
		s.enter(t, ready)
	}
}
