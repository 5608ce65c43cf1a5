// Package schedule decides which of a shard's due orders are signed now, on which lane, and with what tip.
//
// Orders are served by priority, then with an equal share for each tag, then by age. A signed nonce
// cannot be overtaken, so a long queue stays here, and lanes get only about a block's worth at a
// time. That is less than a block when our own gas has lifted the base fee. docs/scheduling.md
// explains the rules.
//
// All of its state is soft, and the ledger decides what is signed, so no mistake here can run an order twice.
// A Scheduler has no goroutines, sockets or clocks, and is not safe for concurrent use.
package schedule

import (
	"cmp"
	"iter"
	"math"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/tidwall/btree"

	"github.com/kestrel-perps/kestrel/internal/chain/evidence"
	"github.com/kestrel-perps/kestrel/internal/node/config"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/store/ledger"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

const never = time.Duration(math.MaxInt64)

var serviceOrder = [order.Priorities]order.Priority{order.Urgent, order.Normal, order.Low}

// Clock is a reading of the leader's monotonic clock, and of the time that the voters agree on.
type Clock struct {
	Monotonic time.Duration
	// Wall is the best guess, which dates records. Whatever decides an order's fate uses Interval.
	Wall   order.Time
	Margin order.Margin
}

// Interval returns the bounds on the true time.
func (c Clock) Interval() order.Interval { return c.Margin.Around(c.Wall) }

// Ledger is what a Scheduler reads of the ledger.
type Ledger interface {
	Order(key string) *order.Order
	ItemThrough(o *order.Order, guard common.Address) (item wire.Item, blockedBy string)
	Predecessors([]order.Slot) []order.Predecessor
	Forerunners(o *order.Order, checked uint64) []order.Predecessor
	Fate(*order.Doom) (awaited []order.ID, lifted bool)
	InFlight(*order.Spec) bool
	Unagreed(*order.Spec) bool
	NextNonceFree(order.LaneID) bool
	Line(chainID uint64, _ order.Priority, from ledger.QueuePlace) iter.Seq[*order.Order]
	Version() uint8
}

// Host is the leader around a Scheduler. None of its methods may block or call back.
type Host interface {
	// Hand stamps work and sends it to its lane's holder.
	Hand(*wire.Work)
	// Rule proposes rulings, and calls applied once they are.
	Rule(rulings []ledger.Ruling, applied func())
	// Waited reports how long an order took from due to journaled.
	Waited(time.Duration)
}

// Scheduler holds every queued order of a shard, for one term.
type Scheduler struct {
	tuning config.Tuning
	limits Limits
	shards int
	ledger Ledger
	host   Host
	now    Clock

	// listed has the chains in the order in which they came.
	listed  []*Chain
	chains  map[uint64]*Chain
	tickets map[order.ID]*Ticket
	asleep  *btree.BTreeG[*Ticket]
	groups  map[string]*group
	// doomed lists the tickets that end once an order is final, and some that no longer do.
	doomed map[order.ID][]*Ticket
	// sentenced holds those whose dooms are to be weighed. weighing means that the last rulings on such have yet to be applied.
	sentenced *tickets
	weighing  bool
	chores    []chore
	shuffled  int
	// aliases and batches count those given out.
	aliases order.ID
	batches uint64
	// began is when the term did, and firstDueAt when the oldest order that it found had fallen due.
	began       Clock
	firstDueAt  order.Time
	eras        eras
	revisions   revisions
	suspensions []*order.Suspension
	answers     Answers
	places      places
	strained    func() bool
	// untold are the timesheets of orders that have left the queue without them.
	untold []ledger.Waited
}

// New begins a term. Inherit must follow, unless no order is queued.
func New(tuning config.Tuning, shards int, state Ledger, host Host, now Clock) *Scheduler {
	return &Scheduler{
		tuning: tuning, limits: UsualLimits, shards: shards, ledger: state, host: host, now: now, began: now, firstDueAt: now.Wall,
		strained: func() bool { return false },
		chains:   map[uint64]*Chain{}, tickets: map[order.ID]*Ticket{}, groups: map[string]*group{}, doomed: map[order.ID][]*Ticket{},
		asleep: ledger.NewTree(by(func(t *Ticket) time.Duration { return t.nap.until })), sentenced: ledger.NewTree((*Ticket).older),
	}
}

// issue puts an order in line without making it known by its ID.
func (s *Scheduler) issue(o *order.Order, due time.Duration, rank order.ID) *Ticket {
	t := &Ticket{order: o, chain: s.Chain(o.Spec.ChainID), size: o.Spec.Msgsize(), due: due, rank: rank, turn: turn{at: due, rank: rank}, checkableSince: s.now.Monotonic}
	t.chain.functions.mean = cmp.Or(t.chain.functions.mean, float64(o.Spec.GasLimit))
	t.timesheet.since = s.now.Monotonic
	t.reroute()
	t.line().join(t)
	s.joinGroups(t)
	if o.Spec.Signer != nil {
		t.chain.naming.Set(t)
	}
	check := o.LastCheck
	if check != nil {
		t.failures = evidence.Resumed(check.RefusedSince, s.now.Monotonic, s.now.Wall)
	}
	if check != nil && check.Doom != nil {
		s.sentence(t, &doom{Doom: check.Doom, block: check.Block})
	} else if !s.sleepsSuspended(t) && !s.joinsTheWait(t) { // In its line it would stand before the orders that may go.
		s.enter(t, ready)
	}
	return t
}

// Changed takes one change of an order. It keeps the queue equal to the ledger's queued orders.
// Like ConfirmEarly, it runs while the ledger does, and so must read neither that nor a lane's or a chain's state.
func (s *Scheduler) Changed(change ledger.Change, now Clock) {
	s.now = now
	old, o := change.Old, change.New
	due, rank := now.Monotonic, o.ID
	var revised *Ticket
	s.revisions.note(old, o, now)
	if old != nil && old.State == order.Queued {
		t := s.ticketOf(old)
		if o.State == order.Queued && o.Spec == old.Spec {
			t.order = o
			if t.mayWaitNoLonger(old) {
				s.enter(t, ready)
			}
			if old.HasOpenTry() {
				s.groupsChanged(old, o)
			}
			return
		}
		if o.OwnsSlot() || o.IsMember() && t.chain.justCarried(o) {
			s.signed(t, o)
		} else {
			t.spoil()
		}
		s.enter(t, gone)
		t.chain.unanswered.noteGone(o)
		s.places.keep(t, now.Monotonic)
		s.noteUntold(t, old, o)
		due, rank, revised = t.due, t.rank, t
	} else if old != nil && o.State == order.Queued {
		due = s.places.of(old, o, now)
	}
	if o.State == order.Queued && s.tickets[o.ID] == nil { // An early order has its ticket.
		s.tickets[o.ID] = s.issue(o, due, rank)
		if revised != nil {
			s.tickets[o.ID].timesheet.takeOver(&revised.timesheet)
		}
	}
	if old == nil {
		if o.IsCarrier() {
			s.Chain(o.Spec.ChainID).carrierSigned(o, now.Monotonic)
		}
		return
	}
	mined := old.State == order.Sent && o.State != order.Sent && o.Inclusion != nil && o.Adoption == nil && !old.IsMember()
	if len(o.Attempts) > len(old.Attempts) || mined && len(o.Attempts) > 1 { // A raise may have waited long.
		s.Chain(o.Spec.ChainID).offer.own.add(o.Newest().Fees.Tip)
	}
	if mined {
		s.Chain(o.Spec.ChainID).mined(o, now.Monotonic)
	}
	s.noteReopened(old, o)
	s.reviewDoomed(old, o)
	s.groupsChanged(old, o)
}

// mayWaitNoLonger reports whether what a ticket waits for has changed since an old version of its order.
func (t *Ticket) mayWaitNoLonger(old *order.Order) bool {
	if t.nap.reason == wire.ForFees {
		return t.order.MaxFee() != old.MaxFee() || old.HasOpenTry() && !t.order.HasOpenTry()
	}
	return t.order.Dependency != old.Dependency && (t.nap.lane != nil || t.parkedAt != nil)
}

func (s *Scheduler) signed(t *Ticket, o *order.Order) {
	c := t.chain
	if b := t.batch; b != nil && t == b.tickets[0] {
		fetchTickets(b.tickets) // The others follow.
	}
	for _, at := range t.seats {
		at.last, at.lastFrom = t, o.Signer
	}
	s.noteThrough(t)
	c.offer.signed(o, &c.market, s.now)
	c.signedBesideTrial(t, o, s.now)
	var gas float64
	if o.IsMember() {
		gas = c.memberSigned(o, t.sparesTrial())
	} else {
		gas = c.functions.signed(o, t.reverts, s.now.Monotonic)
		t.tag.gas = gas
	}
	if t.batch != nil {
		t.batch.gas -= t.expected
		if t.charged {
			c.meter.spend(gas - t.expected)
		}
	}
	if ln := c.lane(o.Signer); ln != nil && t.isSuspect() {
		ln.suspectUntil = o.Nonce + 1
	}
	if ln := c.lane(o.Signer); ln != nil && o.OwnsSlot() {
		ln.signed(o, gas, s.now.Monotonic)
		if t.unfedAt != 0 {
			for feed := range o.Spec.Feeds() {
				delete(ln.unfed, feed)
			}
		}
	}
	s.host.Waited(s.now.Monotonic - t.due)
}
