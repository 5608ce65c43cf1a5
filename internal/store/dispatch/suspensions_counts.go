package dispatch

import (
	"slices"
	"time"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/store/schedule"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// What suspensions have stopped is counted by a walk over every unsigned order, of which each step does a part.
// The requests that come meanwhile share the next walk, which follows a rest, so that no reader can keep the leader walking.

// countsPerOrder is how many orders are counted in the time that the scheduler needs for one.
const countsPerOrder = 8

// A rest is restsPerWalk times as long as its walk, up to longestCountRest.
const restsPerWalk, longestCountRest = 3, 2 * time.Second

type counting struct {
	// served are the requests of this walk, and waiting those of the next.
	served, waiting []countRequest
	// overview is as the walk began. counts fill in its suspensions, and those that requests propose.
	overview *wire.Overview
	counts   []stoppedCount
	next     order.ID
	// beginsAt is when this walk began, or else when the next may.
	beginsAt time.Duration
}

type countRequest struct {
	from *session
	*wire.Request
	// proposed has the counts of the suspension that it asks about, if any.
	proposed []wire.SuspensionView
}

// countStopped answers with an overview whose suspensions have their counts, followed by the proposed one if there is one.
func (l *Leader) countStopped(s *session, r *wire.Request) {
	asked := countRequest{from: s, Request: r}
	if r.Proposed != nil {
		asked.proposed = []wire.SuspensionView{{Suspension: r.Proposed}}
	}
	if l.counting.waiting = append(l.counting.waiting, asked); len(l.counting.served)+len(l.counting.waiting) == 1 {
		l.stepCounting()
	}
}

// stepCounting returns when it must next be called.
func (l *Leader) stepCounting() time.Duration {
	k, now := &l.counting, l.now.Monotonic
	if len(k.served)+len(k.waiting) == 0 {
		return never
	}
	if now < k.beginsAt {
		return k.beginsAt
	}
	if len(k.served) == 0 {
		l.beginCounting()
	}
	if len(k.counts) > 0 {
		k.next = l.ledger.WalkUnsigned(k.next, countsPerOrder*l.cfg.Limits.Orders, func(o *order.Order) {
			for i := range k.counts {
				k.counts[i].add(o)
			}
		})
		if uint64(k.next) <= l.ledger.Keys() {
			return now
		}
	}
	for _, r := range k.served {
		own := *k.overview
		own.Suspensions = slices.Concat(own.Suspensions, r.proposed)
		r.from.reply(r.Request, &wire.Reply{Overview: &own})
	}
	*k = counting{waiting: k.waiting, beginsAt: now + min(restsPerWalk*(now-k.beginsAt), longestCountRest)}
	if len(k.waiting) == 0 {
		return never
	}
	return k.beginsAt
}

func (l *Leader) beginCounting() {
	k := &l.counting
	*k = counting{served: k.waiting, overview: l.Overview(), next: 1, beginsAt: l.now.Monotonic}
	fill := func(views []wire.SuspensionView) {
		for i := range views {
			k.counts = append(k.counts, stoppedCount{l, &views[i], map[order.ID]bool{}})
		}
	}
	fill(k.overview.Suspensions)
	for _, r := range k.served {
		fill(r.proposed)
	}
}

// stoppedCount fills in one suspension's counts.
type stoppedCount struct {
	*Leader
	view *wire.SuspensionView
	// follows holds what followsCancelled has found.
	follows map[order.ID]bool
}

func (n *stoppedCount) add(o *order.Order) {
	view, s := n.view, n.view.Suspension
	if !s.Cancels(o, n.now.Wall) && n.followsCancelled(o) {
		view.Dependents++
	}
	if s.Covers(o.Spec) {
		view.Covered++
	}
	if !s.HasStopped(o, n.now.Wall) {
		return
	}
	if !s.Cancels(o, n.now.Wall) {
		view.Runs++
	}
	switch {
	case s.Passed(o):
		view.Stopped++
		view.Passed++
	case s.Failed(o), o.BlockedSince() != 0, n.isDisowned(o):
		view.Failing++
	default:
		view.Stopped++
	}
}

// followsCancelled reports whether an order waits, perhaps through others, for one that a lift would cancel.
func (n *stoppedCount) followsCancelled(o *order.Order) bool {
	if o.State != order.Waiting || !o.Dependency.Waits() {
		return false
	}
	if _, known := n.follows[o.ID]; !known {
		n.follows[o.ID] = false // They may form a ring.
		p := n.ledger.Prerequisite(o)
		n.follows[o.ID] = p != nil && (n.view.Suspension.Cancels(p, n.now.Wall) || n.followsCancelled(p))
	}
	return n.follows[o.ID]
}

func (n *stoppedCount) isDisowned(o *order.Order) bool {
	_, standing := runAnswers{n.Leader}.Standing(o)
	return standing == schedule.Unarmed
}
