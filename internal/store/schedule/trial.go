package schedule

import (
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// An offer over the least tip stands only while trials keep showing that miners need it. A trial is one transaction at a lower tip,
// in a lane that other orders avoid. An order with time for a raise is its subject. A no-op serves where there is no such order:
// among orders that are in a hurry or urgent, or that wait for a lower price.

// The pause after a failed trial grows by pauseGrowth, up to maxPauses times the first.
const pauseGrowth, maxPauses = 4, 16

type phase uint8

const (
	// resting lasts until a call is mined after the pause. While blocks take nothing a trial would show nothing.
	resting phase = iota
	// wanted waits for a subject, or for its lane to be empty.
	wanted
	// trying waits for a block to take the lower tip.
	trying
)

type trial struct {
	phase phase
	// until is when the phase is over at the latest, or the pause.
	until time.Duration
	// lane, unless nil, is kept for it. ticket is its order's, which lanes know as subject. Both are zero for a no-op.
	lane    *Lane
	ticket  *Ticket
	subject order.ID
	// lastBlock is the last in which the lower tip may be mined, or zero until it is signed.
	lastBlock uint64
	findings
}

// findings outlast a trial.
type findings struct {
	backOff
	// Until provenUntil, which leaves time for the next trial, an order that cannot pay the proven tip had better wait.
	proven      uint64
	provenUntil time.Duration
	// ordinaryAt is when a call that is not urgent was last mined. Until onlyUrgentUntil, recent calls have all been urgent.
	ordinaryAt, onlyUrgentUntil time.Duration
}

// backOff is the pause after the last failure, and the offer that then stood.
type backOff struct {
	pause time.Duration
	offer uint64
}

func (t *trial) enter(p phase, until time.Duration) {
	*t = trial{phase: p, until: until, findings: t.findings}
}

// hasten ends a pause, or a trial of a tip that is no longer the offer's.
func (t *trial) hasten() { t.enter(resting, 0) }

func (t *trial) shortenPause(until time.Duration) {
	if t.phase == resting {
		t.until = min(t.until, until)
	}
}

// fail begins a pause, which grows unless the offer is far higher than last time.
func (t *trial) fail(offer uint64, p *chain.Profile, now time.Duration) {
	pause := recently(p)
	if offer/offerStep < t.offer {
		pause = min(t.pause*pauseGrowth, maxPauses*pause)
	}
	t.backOff = backOff{pause, offer}
	t.enter(resting, now+pause)
	t.prove(offer, t.until+recently(p))
}

// prove takes a tip that blocks have wanted in place of a lower one.
func (t *trial) prove(tip uint64, until time.Duration) { t.proven, t.provenUntil = tip, until }

// review keeps the proven tip within the offer, and forgets it if no trial has followed.
func (t *trial) review(offer uint64, now time.Duration) {
	t.proven = min(t.proven, offer)
	if now >= t.provenUntil {
		t.proven = 0
	}
}

// keeps reports whether orders are to avoid a lane. A backlog needs them all.
func (t *trial) keeps(ln *Lane) bool { return t.lane == ln && !ln.chain.backlog }

func (t *trial) isIn(o *order.Order) bool {
	return t.phase == trying && t.lane.state.ID.Signer == o.Signer && (o.ID == t.subject || t.subject == 0 && o.FillsFence())
}

// mined takes one of our transactions, and whether it has lowered the offer.
func (t *trial) mined(o *order.Order, lowered bool, offer uint64, p *chain.Profile, now time.Duration) {
	isCall := o.Newest().Kind != order.Noop
	if isCall {
		t.noteCall(o.Spec.Priority, p, now)
	}
	switch {
	case lowered && (t.isIn(o) || t.phase == resting):
		t.provenUntil = now + recently(p)
		t.enter(wanted, 0)
	case t.isIn(o):
		t.fail(offer, p, now)
	case t.phase == resting && now >= t.until && isCall:
		t.enter(wanted, 0)
	}
}

// noteCall takes one that is mined.
func (f *findings) noteCall(priority order.Priority, p *chain.Profile, now time.Duration) {
	switch {
	case priority != order.Urgent:
		f.ordinaryAt, f.onlyUrgentUntil = now, 0
	case now >= f.ordinaryAt+recently(p):
		f.onlyUrgentUntil = now + recently(p)
	}
}

// signedBesideTrial takes a new call. One that is behind the trial and cannot wait cuts it short.
func (c *Chain) signedBesideTrial(ticket *Ticket, o *order.Order, now Clock) {
	t := &c.offer.trial
	switch {
	case t.phase != trying || t.lane.state.ID.Signer != o.Signer:
	case ticket == t.ticket:
		t.subject = o.ID
		if o.IsMember() {
			t.subject = o.Seat.Carrier
		}
		c.beginCount(o.Attempts[0].Checked.Number, now.Monotonic)
	case !c.hasTimeForTrial(o.Deadline, now) || o.Spec.Priority == order.Urgent:
		t.enter(resting, now.Monotonic+recently(c.profile))
	}
	c.priceTrial()
}

// trialBlocks is how many blocks a lower tip is given.
func (c *Chain) trialBlocks() uint64 { return max(c.profile.InclusionBlocks, hurryBlocks) }

// beginCount is for a trial that has been signed on a block. Some chains make none until a tip suits them, so time counts too.
func (c *Chain) beginCount(checked uint64, now time.Duration) {
	t := &c.offer.trial
	t.lastBlock = max(checked, c.market.last.Block) + c.trialBlocks()
	t.until = now + time.Duration(c.trialBlocks())*c.profile.BlockTime + lead
}

// hasTimeForTrial reports whether an order would outlast a trial that fails.
func (c *Chain) hasTimeForTrial(deadline order.Time, now Clock) bool {
	return deadline == 0 || deadline.Sub(now.Wall) > time.Duration(2*c.trialBlocks())*c.profile.BlockTime+deadlineSlack
}

// overpays reports whether orders offer so many times the market's tip, where that is all that they would need.
func (c *Chain) overpays(factor float64) bool {
	return !c.backlog && c.reserved == nil && !c.market.full() && c.offer.tip(&c.market) > times(c.market.leastTip(), factor)
}

// becomesTrial makes an order that a lane is about to take the trial, if it may be. While some are in a hurry, that is only one
// which has come to the lane that is kept for a no-op, and so has no other.
func (c *Chain) becomesTrial(ticket *Ticket, ln *Lane, now Clock) bool {
	t := &c.offer.trial
	suits := ticket.priority() != order.Urgent && c.hasTimeForTrial(ticket.deadline, now) && (!c.offer.hurried || t.keeps(ln))
	if t.phase != wanted || !suits || !c.overpays(1) {
		return false
	}
	t.enter(trying, now.Monotonic+recently(c.profile))
	t.lane, t.ticket, t.subject = ln, ticket, ticket.order.ID
	c.priceTrial()
	return true
}

// priceTrial tells lanes of the trial. Once they hear of none, its transaction follows the market like any other.
func (c *Chain) priceTrial() {
	c.offered.Trial, c.offered.TrialTip = 0, 0
	if t := &c.offer.trial; t.phase == trying {
		c.offered.Trial, c.offered.TrialTip = t.subject, max(c.offer.tip(&c.market)/offerStep, c.market.leastTip(), 1)
	}
}

// reviewTrial ends a trial that has had its blocks, or its time.
func (c *Chain) reviewTrial(now time.Duration) {
	t := &c.offer.trial
	if t.phase != trying {
		return
	}
	if t.lastBlock == 0 && t.subject == 0 && t.lane.state.Unmined() > 0 {
		c.beginCount(0, now)
	}
	switch {
	case t.lastBlock != 0 && (c.market.last.Block >= t.lastBlock || now >= t.until):
		t.fail(c.offer.tip(&c.market), c.profile, now)
	case now >= t.until, t.lastBlock == 0 && t.subject != 0 && !t.lane.Busy(): // It was never signed.
		t.enter(wanted, 0)
	}
}

// TryLowerTip returns the address that is to send a trial's no-op now, if any.
func (s *Scheduler) TryLowerTip(c *Chain, now Clock) (from common.Address, due bool) {
	s.now = now
	t := &c.offer.trial
	if t.phase == resting && now.Monotonic >= t.until && c.waitsForLowerTip() {
		t.enter(wanted, 0)
	}
	if t.phase != wanted {
		return from, false
	}
	if !c.wantsNoopTrial(now.Monotonic) {
		t.enter(wanted, 0)
		return from, false
	}
	if now.Monotonic >= t.until {
		t.lane, t.until = c.leastUsed(now.Monotonic), now.Monotonic+recently(c.profile)
	}
	ln := t.lane
	if ln == nil || ln.state.Unmined() > 0 || ln.Busy() || !ln.working() || c.state.Debt.Suggested == 0 {
		return from, false
	}
	t.phase, t.until = trying, now.Monotonic+recently(c.profile)
	c.priceTrial()
	return ln.state.ID.Signer, true
}

// wantsNoopTrial reports whether no order is likely to carry the trial, and a lower tip would be worth a no-op's gas.
func (c *Chain) wantsNoopTrial(now time.Duration) bool {
	switch {
	case !c.overpays(1):
		return false
	case c.offer.hurried && c.offer.needed > c.market.leastTip(), c.waitsForLowerTip():
		return true
	}
	return (c.offer.hurried || now < c.offer.trial.onlyUrgentUntil) && c.overpays(offerStep)
}

// waitsForLowerTip reports whether only the proven tip keeps an order unsigned, and no call is on its way that could lead to a trial.
func (c *Chain) waitsForLowerTip() bool {
	t, fee := &c.offer.trial, c.market.feeToMeet()
	richest, waits := c.forPrice.Min()
	couldPayLess := waits && richest.nap.price >= fee+c.market.leastTip() && richest.nap.price < fee+t.proven
	return couldPayLess && !slices.ContainsFunc(c.lanes, func(ln *Lane) bool { return ln.state.Unmined() > 0 })
}

// leastUsed takes the working lane that has gone longest without a call or a trial, or nil. Orders are least likely to name that one.
func (c *Chain) leastUsed(now time.Duration) (least *Lane) {
	for _, ln := range c.lanes {
		if ln.working() && !ln.NamedOnly && (least == nil || ln.usedAt < least.usedAt) {
			least = ln
		}
	}
	if least != nil {
		least.usedAt = now
	}
	return least
}

// withOffer adds the offer to the market's prices.
func (c *Chain) withOffer(prices wire.Prices) wire.Prices {
	tip := c.offer.tip(&c.market)
	if tip <= prices.Tip[order.Normal] {
		return prices
	}
	prices.Suggested = tip
	if proven := min(tip, c.offer.trial.proven); proven > prices.Tip[order.Normal] {
		prices.Tip = [order.Priorities]uint64{order.Urgent: max(prices.Tip[order.Urgent], times(proven, wire.UrgentMargin)), order.Normal: proven, order.Low: proven}
		prices.Enough = 0
	}
	return prices
}
