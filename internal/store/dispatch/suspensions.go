package dispatch

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/store/ledger"
	"github.com/kestrel-perps/kestrel/internal/store/schedule"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// changeSuspension sets one or lifts one, ahead of clients' requests. It proposes no operation that an older store would skip.
func (l *Leader) changeSuspension(s *session, r *wire.Request) {
	op := ledger.Op{Suspend: r.Suspend, Lift: r.Lift, By: r.By}
	var tooEarly error
	switch version := l.ledger.Version(); {
	case version < order.SuspensionsFrom:
		op, tooEarly = ledger.Op{}, ledger.ErrSuspensionTooEarly
	case version < order.MarksDueFrom && r.Lift != nil && r.Lift.Cancel:
		op, tooEarly = ledger.Op{}, ledger.ErrCancelTooEarly
	}
	l.propose(op, func(out ledger.Outcome) {
		out.Refusal = cmp.Or(tooEarly, out.Refusal)
		if errors.Is(out.Refusal, ledger.ErrLiftedSince) {
			s.reply(r, &wire.Reply{Problem: wire.Gone, Cursor: l.ledger.LiftedIn()})
		} else {
			l.replyToChange(s, r, out.Refusal, errors.Is(out.Refusal, ledger.ErrNoSuspension))
		}
	})
}

// trackSuspensions tells the scheduler when the ledger's have changed.
func (l *Leader) trackSuspensions() {
	now := l.ledger.Suspensions()
	if slices.EqualFunc(l.suspensions, now, func(a, b *order.Suspension) bool { return a.SetIn == b.SetIn && a.Name == b.Name }) {
		return
	}
	l.suspensions = now
	l.schedule.Suspend(now, l.now)
	var warnings []wire.Warning
	for _, s := range now {
		warnings = append(warnings, wire.Warning{Kind: wire.Suspended, ChainID: s.ChainID, Detail: fmt.Sprintf("%s, set by %s", s.Name, s.Set.By)})
	}
	l.warnings.Set("suspensions", warnings...)
}

// stepRehearsals has a chain's suspended orders checked.
func (l *Leader) stepRehearsals(c *chainState) {
	if found := l.schedule.Rehearse(c.queue, c.sifting.callTime, l.now); len(found) > 0 {
		l.propose(ledger.Op{Rehearsed: found}, func(ledger.Outcome) {})
	}
}

func (l *Leader) suspensionViews() (views []wire.SuspensionView) {
	for _, s := range l.ledger.Suspensions() {
		views = append(views, wire.SuspensionView{Suspension: s})
	}
	return views
}

// countStopped returns an overview whose suspensions have their counts, followed by the proposed one unless that is nil. It visits every unsigned order.
func (l *Leader) countStopped(proposed *order.Suspension) *wire.Overview {
	overview := l.Overview()
	if proposed != nil {
		overview.Suspensions = append(overview.Suspensions, wire.SuspensionView{Suspension: proposed})
	}
	if len(overview.Suspensions) == 0 {
		return overview
	}
	counts := make([]stoppedCount, len(overview.Suspensions))
	for i := range counts {
		counts[i] = stoppedCount{l, &overview.Suspensions[i], map[order.ID]bool{}}
	}
	l.ledger.WalkUnsigned(1, math.MaxInt, func(o *order.Order) {
		for i := range counts {
			counts[i].add(o)
		}
	})
	return overview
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
