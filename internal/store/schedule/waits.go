package schedule

import (
	"cmp"
	"slices"
	"time"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/store/ledger"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// Why orders wait, for their stories. What holds up a whole line or lane is counted once, on a timeline, which a ticket
// reads only as its state changes. Nothing here bears on a decision. See journal/an-orders-story.md.

const (
	// A cause that accounts for less than briefWait goes with the checking and signing. Timelines lag by a tick, so it could be wrong.
	briefWait = 50 * time.Millisecond
	// An order that has left the queue unsigned is worth a write of its own if more than untoldWait would be unknown.
	untoldWait = 2 * briefWait
)

// period is a part of a timeline with one cause. A timeline is its newest period, and is nil while there has been no cause.
type period struct {
	cause order.Cause
	from  time.Duration
	// before sums up the earlier periods.
	before order.Tally
}

// totalsAt returns the timeline's totals at a time within the period.
func (s *period) totalsAt(at time.Duration) (t order.Tally) {
	if s == nil {
		t[0] = at
		return t
	}
	t = s.before
	t[s.cause] += max(at-s.from, 0)
	return t
}

func (s *period) current() order.Cause {
	if s == nil {
		return 0
	}
	return s.cause
}

// then returns the timeline with a cause from now on.
func (s *period) then(cause order.Cause, now time.Duration) *period {
	if cause == s.current() {
		return s
	}
	return &period{cause: cause, from: now, before: s.totalsAt(now)}
}

// timesheet is what a ticket has waited for, up to since.
type timesheet struct {
	since time.Duration
	// timeline is its line's or its lane's, and in is where that stood then.
	timeline **period
	in       *period
	// waits leaves out checking and signing, and is nil while there was nothing else.
	waits *order.Tally
	// fault is what its last check found, or zero. failedChecks leaves out one that is ruled on.
	fault order.Cause
	// latest is what it was waiting for at since.
	latest       order.Cause
	failedChecks uint32
}

func (a *timesheet) add(cause order.Cause, wait time.Duration) {
	if cause == 0 || cause == order.BySigning || wait <= 0 {
		return
	}
	if a.waits == nil {
		a.waits = new(order.Tally)
	}
	a.waits[cause] += wait
}

// takeBack forgets the end of its latest wait.
func (a *timesheet) takeBack(span time.Duration) {
	if a.waits != nil && span > 0 {
		a.waits[a.latest] -= min(span, a.waits[a.latest])
	}
}

func (a *timesheet) takeOver(former *timesheet) {
	a.waits, a.failedChecks = former.waits, former.failedChecks
}

// HeldUp notes what keeps a chain from signing any order, or zero, and whether a quota holds back its checks or sends.
// Each lane's HeldBy must be up to date.
func (s *Scheduler) HeldUp(c *Chain, all order.Cause, rationed bool, now Clock) {
	var u usage
	if all == 0 && c.Queued() > 0 {
		u = c.survey()
	}
	for _, p := range serviceOrder {
		cause := all
		if all == 0 && c.lines[p].tickets > 0 {
			cause = s.shortage(c, p, u, rationed, now.Monotonic)
		}
		c.timelines[p] = c.timelines[p].then(cause, now.Monotonic)
	}
	for _, ln := range c.lanes {
		cause := cmp.Or(all, ln.HeldBy)
		if cause == 0 && ln.tied.Len() > 0 {
			if cause = c.timelines[order.Normal].current(); ln.isFull() {
				cause = order.ByRoom
			}
		}
		ln.timeline = ln.timeline.then(cause, now.Monotonic)
	}
}

// shortage returns what the orders of a priority lack on a chain that works, or zero if it is only their turn for a check.
func (s *Scheduler) shortage(c *Chain, p order.Priority, u usage, rationed bool, now time.Duration) order.Cause {
	hasPlace := func(ln *Lane) bool { return ln.working() && !ln.NamedOnly && !ln.Treasury && !ln.isFull() }
	switch {
	case c.OnlyUrgent && p != order.Urgent:
		return order.ByQuota
	case !c.admits(p, u, 0), u.orders-c.out >= max(c.profile.MaxInFlight/s.shards, 1), !slices.ContainsFunc(c.lanes, hasPlace):
		return order.ByRoom
	case rationed, p != order.Urgent && c.paidAt-quotaAhead > now:
		return order.ByQuota
	}
	return 0
}

func (ln *Lane) isFull() bool { return ln.state.Unmined() >= ln.chain.laneWindow() }

// HasStalled reports whether blocks have stopped taking a lane's slots, and have not just missed them.
func (ln *Lane) HasStalled() bool { return ln.Health == wire.Stuck && !ln.Moves() }

func (a *timesheet) follow(timeline **period) { a.timeline, a.in = timeline, *timeline }

var napCauses = map[wire.Obstacle]order.Cause{
	wire.ForRoom: order.ByRoom, wire.ForFees: order.ByFees, wire.ForPolicy: order.ByPolicy, wire.ForSibling: order.BySibling,
	wire.ForSource: order.BySource, wire.ForAnswer: order.BySource, wire.ForSuspension: order.BySuspension, wire.ForBlock: order.ByBlock,
}

// ownCause returns what a ticket waits for, or zero if its timeline says.
func (t *Ticket) ownCause() order.Cause {
	switch {
	case t.state == inHand, t.state == ruled, t.state == gone:
		return cmp.Or(t.timesheet.fault, order.BySigning)
	case t.state == ready, t.state == passedOver, t.nap.lane != nil:
		return 0
	case t.forLane:
		return order.ByNoLane
	case t.state == parked, t.state == stayed:
		return order.BySibling
	case t.state == quarantined:
		return order.ByNoVerdict
	}
	return cmp.Or(t.nap.cause, napCauses[t.nap.reason], t.timesheet.fault, order.BySigning)
}

// settle brings a ticket's timesheet up to now. It must come before any change of its state.
func (t *Ticket) settle(now time.Duration) {
	a := &t.timesheet
	if now <= a.since {
		return
	}
	own, in := t.ownCause(), *a.timeline
	if in == a.in {
		a.add(blend(own, in.current()), now-a.since)
	} else {
		before := a.in.totalsAt(a.since)
		for cause, total := range in.totalsAt(now) {
			a.add(blend(own, order.Cause(cause)), total-before[cause])
		}
	}
	a.since, a.in, a.latest = now, in, blend(own, in.current())
}

// blend chooses between a ticket's own cause and its timeline's. Trouble on the chain explains a check that is slow or gets no verdict.
func blend(own, shared order.Cause) order.Cause {
	vague := own == order.BySigning || own == order.ByNoVerdict || own == order.ByBlock
	if own == 0 || vague && shared != 0 && shared != order.ByRoom {
		return shared
	}
	return own
}

// faultOf returns what a verdict shows its order to wait for.
func faultOf(v *wire.Verdict) order.Cause {
	switch reason := v.Failure.Reason; {
	case v.Unfed:
		return order.BySource
	case reason == order.PreconditionFailed, reason == order.SimulationReverted:
		return order.ByFailingCheck
	case reason == order.Policy:
		return order.ByPolicy
	case v.Needs != 0, reason == order.FeeLimit:
		return order.ByFees
	}
	return order.ByNoVerdict
}

// inherit accounts for what an order of an earlier term has waited for since its story ends. From before this term, only a pause and a
// suspension have left their dates. Its line's timeline has the rest.
func (s *Scheduler) inherit(t *Ticket, from order.Time) {
	a, until, since, cause := &t.timesheet, s.began.Wall, t.chain.review.pausedAt, order.ByPause
	if suspension := ledger.NewestCovering(s.suspensions, t.order.Spec); suspension != nil {
		until, since, cause = s.now.Wall, suspension.Set.At, order.BySuspension
	} else {
		a.since, a.in = s.began.Monotonic, nil
	}
	var known time.Duration
	if since != 0 {
		known = max(until.Sub(max(since, from)), 0)
	}
	a.add(cause, known)
	a.add(order.ByUnknown, until.Sub(from)-known)
}

// Timesheet returns what a queued order has waited for, and whether that is anything but its checking and signing.
func (s *Scheduler) Timesheet(id order.ID, now Clock) (_ ledger.Waited, notable bool) {
	t := s.tickets[id]
	if t == nil {
		return ledger.Waited{}, false
	}
	t.settle(now.Monotonic)
	waited := t.timesheet.waited(id)
	return waited, waited.Waits != "" || waited.FailedChecks != 0
}

// MetNothing reports whether a write is surely of orders that have only been checked and signed. It spares a lookup of each.
func (ln *Lane) MetNothing(write *wire.Journal) bool {
	b := ln.batch
	return b != nil && len(ln.aside) == 0 && write.Stamp.Monotonic == b.handedAt && !slices.ContainsFunc(b.tickets, func(t *Ticket) bool {
		a := &t.timesheet
		return a.waits != nil || a.failedChecks != 0 || a.in != *a.timeline || blend(order.BySigning, a.in.current()) != order.BySigning
	})
}

func (a *timesheet) waited(id order.ID) ledger.Waited {
	waited := ledger.Waited{Order: id, FailedChecks: a.failedChecks}
	if a.waits != nil {
		waits := *a.waits
		for cause, wait := range &waits {
			if wait < briefWait {
				waits[cause] = 0
			}
		}
		waited.Waits = waits.Pack()
	}
	return waited
}

// noteUntold takes a ticket that has gone, and its order's change. The ledger has heard its timesheet only if the leader proposed that.
func (s *Scheduler) noteUntold(t *Ticket, old, o *order.Order) {
	if o.Story == nil || o.State == order.Queued || o.State == order.Sent {
		return
	}
	before, _ := old.StorySoFar()
	unknown := o.Story.Waits.Tally()[order.ByUnknown] - before.Waits.Tally()[order.ByUnknown]
	if unknown < untoldWait {
		return
	}
	t.timesheet.takeBack(s.now.Wall.Sub(o.Story.Until())) // The entry may have been applied long after its time.
	waited := t.timesheet.waited(o.ID)
	waits := waited.Waits.Tally()
	if waits[order.BySigning] = unknown - waited.Waits.Total(); unknown-waits[order.ByUnknown] >= untoldWait {
		waits[order.ByUnknown] = 0
		waited.Waits = waits.Pack()
		s.untold = append(s.untold, waited)
	}
}

// Untold returns, once, up to so many timesheets that the ledger has yet to hear.
func (s *Scheduler) Untold(most int) []ledger.Waited {
	count := min(len(s.untold), most)
	taken := s.untold[:count:count]
	if s.untold = s.untold[count:]; len(s.untold) == 0 {
		s.untold = nil
	}
	return taken
}
