package schedule

import (
	"slices"
	"sort"
	"time"

	"github.com/kestrel-perps/kestrel/internal/order"
)

// A check must reach the journal within max_check_age. Two things keep it so. A window on the orders in
// hand shrinks by half when a batch is late, and grows while they are prompt. And since one order's reads
// may be to blame, a late batch's orders go on in smaller batches until the slow one stands alone.

const (
	// A chain's window starts at firstWindow. It always leaves each lane a batch of minBatch.
	firstWindow, maxWindow, minBatch = 4096, 65536, 4
	// windowParts is into how many batches a window is split at most, however many lanes there are.
	windowParts = 16
	// fullCarrier is about how many orders one holds.
	fullCarrier = 64
	// roomyBatch is the size from which a batch's own work may be what makes it slow.
	roomyBatch = 48
	// cycleSmoothing is how many batches the estimate of their duration spans.
	cycleSmoothing = 16
	// lateSplit is into how many batches the orders of one that ran out of time are split.
	lateSplit = 4
	// A carrier is one call, and far more often late for its endpoints than for a member. So that is excused lateUnsplit times.
	lateUnsplit = 2
	// slowSpacing is how many times max_check_age lies between the tries of quarantined orders.
	slowSpacing = 2
	// chanceLasts is how long one such order shows that, and mostChances is how often another is then excused.
	chanceLasts, mostChances = 10 * time.Second, 10
)

// pacing spaces and sizes a chain's batches.
type pacing struct {
	overlap overlap
	nextAt  time.Duration
	// cycle is how long a lane usually takes over a batch.
	cycle time.Duration
	pacer Pacer
	quotaDebt
	// lastLane is the index of the lane that got the last batch.
	lastLane int
	// tiedWent means that the last turn between tied orders and the lines went to a tied one.
	tiedWent bool
	// out is how many orders lanes have in hand, and window how many they may. Without it, a
	// backlog slows every check past max_check_age, and all the work is thrown away again and again.
	out, window int
	// wasSlow means that the last batch came near its limit. One small batch may do so by chance.
	wasSlow bool
	// backlog means that more is wanted than the next block will take. reserved is then kept for urgent orders,
	// and express for the tags that have no part in a flood.
	backlog           bool
	reserved, express *Lane
	throughput        throughput
	scouting          scouting
	gasWindow         gasWindow
}

// charge takes account of a batch that goes out.
func (p *pacing) charge(b *batch) {
	p.oweFor(b)
	b.simulated = b.simulatedGas()
	p.gasWindow.handed(b)
}

// pacedUntil returns when the next batch may go.
func (c *Chain) pacedUntil() (until time.Duration) {
	if c.ready() < fullBatch {
		until = c.nextAt
	}
	if c.lines[order.Urgent].ready == 0 {
		return max(until, c.paidAt-quotaAhead)
	}
	return max(until, c.urgentPaidAt-quotaAhead)
}

// Cycle returns how long a lane usually takes over a batch.
func (p *pacing) Cycle() time.Duration { return p.cycle }

func parts(lanes int) int { return min(max(lanes, 1), windowParts) }

// room returns the largest batch that the window allows.
func (p *pacing) room(lanes int) int {
	if p.out >= p.window {
		return 0
	}
	return max(p.window/parts(lanes), minBatch)
}

// leastSize returns the batch that a window must leave each lane after this one. Smaller carriers would take as many calls each, and more gas.
func (b *batch) leastSize() int {
	if slices.ContainsFunc(b.tickets, func(t *Ticket) bool { return t.batched }) {
		return fullCarrier
	}
	return minBatch
}

// finished takes account of a batch whose checks took this long, of the limit.
func (p *pacing) finished(b *batch, lanes int, took, limit time.Duration) {
	p.gasWindow.finished(b, took, limit)
	size, slow := len(b.items), took > limit*4/5
	// A small batch's time is that of its round trips, which a larger one shares.
	cramped := p.window < parts(lanes)*roomyBatch
	switch {
	case slow && !b.suspect && (p.wasSlow || size >= roomyBatch):
		p.window = min(p.window, max(p.out/2, parts(lanes)*max(size/2, b.leastSize())))
	case slow || p.out <= p.window/2 && p.window >= firstWindow:
	case took < limit/4 || cramped && took < limit*2/3:
		p.window = min(p.window+size, maxWindow)
	default:
		p.window = min(p.window+size/8+1, maxWindow)
	}
	p.out, p.wasSlow = p.out-size, slow
	for _, t := range b.tickets {
		if t.state == gone {
			p.throughput.note()
		}
	}
}

// quarantine holds the orders that have run out of time even alone. Each try costs a lane that long, so
// they wait in line, the least often slow first, and the next is readied at nextAt.
type quarantine struct {
	line   []*Ticket
	nextAt time.Duration
	// count leaves out those of the line that have gone.
	count int
	// Until chanceUntil, checks are known to be late by chance, since an order that was late alone has gone through.
	chanceUntil time.Duration
}

// ranOutOfTime deals with an order whose batch came too late.
func (s *Scheduler) ranOutOfTime(t *Ticket, batchSize int, r *rulings) {
	s.noteSilence(t)
	t.timesheet.fault = order.ByNoVerdict
	t.chain.failing.mending.note(t, false)
	if t.batched && batchSize > 1 && t.priority() != order.Urgent && t.lateInCompany < lateUnsplit {
		t.lateInCompany++
		s.enter(t, ready)
		return
	}
	if batchSize == 1 {
		t.lateAlone++
	}
	byChance := s.now.Monotonic < t.chain.quarantine.chanceUntil && t.lateAlone <= mostChances
	if t.company != 1 || byChance {
		t.company = max(batchSize/lateSplit, 1)
		s.enter(t, ready)
		return
	}
	q := &t.chain.quarantine
	s.enter(t, quarantined)
	t.slow++
	place := sort.Search(len(q.line), func(i int) bool { return q.line[i].slow > t.slow })
	q.line, q.nextAt = slices.Insert(q.line, place, t), s.now.Monotonic+s.tuning.MaxCheckAge
	s.show(t, t.chain.state.Cursor.Number, order.Failure{Detail: "checking and signing it takes longer than max_check_age"}, r)
}

func (s *Scheduler) releaseQuarantine(c *Chain) {
	if s.now.Monotonic >= c.quarantine.nextAt && s.retrySlow(c) {
		c.quarantine.nextAt = s.now.Monotonic + slowSpacing*s.tuning.MaxCheckAge
	}
}

// retrySlow readies the next quarantined ticket, and reports whether there was one.
func (s *Scheduler) retrySlow(c *Chain) bool {
	for q := &c.quarantine; len(q.line) > 0; {
		t := q.line[0]
		q.line[0], q.line = nil, q.line[1:]
		if t.state == quarantined {
			s.enter(t, ready)
			return true
		}
	}
	return false
}

// provedPrompt lets two slow orders follow one that was not slow after all, so that the line that an
// outage leaves behind empties quickly.
func (s *Scheduler) provedPrompt(t *Ticket) {
	t.lateAlone, t.slow, t.chain.quarantine.chanceUntil = 0, 0, s.now.Monotonic+chanceLasts
	s.retrySlow(t.chain)
	s.retrySlow(t.chain)
}
