package dispatch

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/store/ledger"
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
