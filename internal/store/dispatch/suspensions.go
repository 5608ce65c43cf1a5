package dispatch

import (
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/store/ledger"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// changeSuspension sets one or lifts one, ahead of clients' requests. It proposes no operation that an older store would skip.
func (l *Leader) changeSuspension(s *session, r *wire.Request) {
	op, tooEarly := ledger.Op{Suspend: r.Suspend, Lift: r.Lift, By: r.By}, l.ledger.Version() < order.SuspensionsFrom
	if tooEarly {
		op = ledger.Op{}
	}
	l.propose(op, func(out ledger.Outcome) {
		if tooEarly {
			out.Refusal = ledger.ErrSuspensionTooEarly
		}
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

// stepRehearsals has a chain's suspended orders sifted.
func (l *Leader) stepRehearsals(c *chainState) {
	f := l.schedule.NextRehearsal(c.queue, c.sifting.callTime, l.now)
	if f == nil {
		return
	}
	l.askSift(c, &wire.Sift{Turn: f.Turn}, f.Orders, func(answer *wire.Sifted) {
		if findings := l.schedule.Rehearsed(c.queue, f, answer, l.now); len(findings) > 0 {
			l.propose(ledger.Op{Rehearsed: findings}, func(ledger.Outcome) {})
		}
	})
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
	l.ledger.WalkUnsigned(1, math.MaxInt, func(o *order.Order) {
		for i := range overview.Suspensions {
			if view := &overview.Suspensions[i]; view.Suspension.Covers(o.Spec) {
				countCovered(view, o)
			}
		}
	})
	return overview
}

func countCovered(view *wire.SuspensionView, o *order.Order) {
	view.Covered++
	switch s := view.Suspension; {
	case o.HasOpenTry():
	case s.WouldHaveGone(o):
		if view.Stopped++; s.Passed(o) {
			view.Passed++
		}
		if !s.HasStopped(o) {
			view.Runs++
		}
	case o.State == order.Queued:
		view.Failing++
	}
}
