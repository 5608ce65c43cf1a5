package dispatch

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/store/ledger"
	"github.com/kestrel-perps/kestrel/internal/store/ledger/subject"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// What an operator sees of watches, and does to them.

const (
	// watchPatience is how long a watch may read no further, with blocks to read, before a warning.
	watchPatience = 30 * time.Second
	// subjectsPerPage is how many one request looks at, and runsShown how many of a subject's runs it gives.
	subjectsPerPage, runsShown = 20_000, 20
)

// changeWatch proposes no operation that an older store would skip.
func (l *Leader) changeWatch(s *session, r *wire.Request) {
	op, refusal := ledger.Op{Watch: r.Watch, By: r.By}, l.ledger.BarToWatch(r.Watch)
	if l.ledger.Version() < order.WatchesFrom {
		op = ledger.Op{}
	}
	l.propose(op, func(out ledger.Outcome) {
		if op.Watch != nil {
			refusal = out.Refusal
		}
		l.replyToChange(s, r, refusal, errors.Is(refusal, ledger.ErrNoWatch))
	})
}

// replyToChange answers an operator. refusal may be nil, and missing means that it is for a name which nothing has.
func (l *Leader) replyToChange(s *session, r *wire.Request, refusal error, missing bool) {
	switch {
	case missing:
		s.reply(r, &wire.Reply{Problem: wire.NotFound})
	case refusal != nil:
		s.reply(r, &wire.Reply{Problem: wire.Denied, Detail: refusal.Error()})
	default:
		s.reply(r, &wire.Reply{Overview: l.Overview()})
	}
}

func (l *Leader) watchViews() (views []wire.WatchView) {
	for _, saved := range l.ledger.Watches() {
		view := wire.WatchView{
			Watch: saved.Watch, Changed: saved.Changed, Removing: saved.Removing, Next: saved.Next, ReadTo: max(saved.Next, 1) - 1,
			Subjects: slices.Clone(saved.Counts[:]), Dropped: saved.Dropped, Runs: l.ledger.LiveRuns(saved.Watch.Name),
		}
		if w := l.watch(saved.Watch.Name); w != nil {
			view.ReadTo, view.Trouble = w.readTo, w.trouble
		} else if !saved.Removing {
			view.Trouble = "nothing is read while the shard recovers, or lacks the chain"
		}
		if c := l.ledger.Chain(saved.Watch.ChainID); c != nil {
			view.Lag = c.Cursor.Number - min(view.ReadTo, c.Cursor.Number)
		}
		if s := saved.FirstBad(); s != "" {
			view.Bad = new(l.subjectView(saved.Watch, s, saved.Subject(s)))
		}
		views = append(views, view)
	}
	return views
}

func (l *Leader) subjectView(w *order.Watch, s order.Subject, r *subject.Record) wire.SubjectView {
	view := wire.SubjectView{Subject: s, State: r.State, Version: r.Version, Detail: r.Detail, Block: r.Since.Number, Until: r.Until, Runs: r.Runs}
	if run := r.RunOf(r.Version); run != nil {
		view.Run = l.ledger.World(w.ChainID).Run(run.ID).Spec.Key
	} else if r.Runs != 0 {
		view.Run = order.RunKey(w.Name, s, r.Runs)
	}
	return view
}

func (l *Leader) warnOfWatches() {
	var warnings []wire.Warning
	warn := func(w *watchState, kind wire.WarningKind, format string, args ...any) {
		detail := fmt.Sprintf("the watch %s in shard %d ", w.name(), l.cfg.Shard) + fmt.Sprintf(format, args...)
		warnings = append(warnings, wire.Warning{Kind: kind, ChainID: w.chain.state.ID, Detail: detail})
	}
	for _, w := range l.watches {
		if w.trouble == "" && w.readTo >= w.chain.state.Cursor.Number {
			w.movedAt = l.now.Monotonic
		}
		if l.now.Monotonic-w.movedAt > watchPatience {
			warn(w, wire.WatchBehind, "has read logs only up to block %d: %s", w.readTo, cmp.Or(w.trouble, "its follower reports nothing newer"))
		}
		if n := &w.Counts; n[order.Invalid]+n[order.Unresolved]+n[order.Crowded]+n[order.Traded] > 0 || w.Dropped > 0 {
			warn(w, wire.WatchUnarmed, "has subjects that cannot trade: %d invalid, %d unresolved, %d crowded, %d dropped, %d owed a version that has traded",
				n[order.Invalid], n[order.Unresolved], n[order.Crowded], w.Dropped, n[order.Traded])
		}
	}
	l.warnings.Set("watches", warnings...)
}

// subjects answers a query.
func (l *Leader) subjects(q *wire.WatchQuery) *wire.Reply {
	w, reply := l.ledger.Watch(q.Name), new(wire.Reply)
	switch {
	case q.Change != nil:
		return l.suppose(q)
	case w == nil:
		return &wire.Reply{Problem: wire.NotFound}
	case q.Subject != "":
		return l.oneSubject(w, q.Subject)
	}
	steps := 0
	for s, record := range w.After(q.After) {
		if steps++; steps > subjectsPerPage || len(reply.Subjects) >= min(q.Limit, ledger.MaxPage) {
			reply.More = true
			break
		}
		if reply.Last = string(s); q.State == 0 || q.State == record.State {
			reply.Subjects = append(reply.Subjects, l.subjectView(w.Watch, s, record))
		}
	}
	return reply
}

// oneSubject gives a subject with its newest runs, newest first.
func (l *Leader) oneSubject(w *ledger.Watch, s order.Subject) *wire.Reply {
	record, reply, shown := w.Subject(s), new(wire.Reply), l.shower()
	if record == nil {
		return reply
	}
	reply.Subjects = []wire.SubjectView{l.subjectView(w.Watch, s, record)}
	last := l.ledger.LastRun(w.Watch.Name, s, record.Runs)
	for number := last; number > 0 && number+runsShown > last; number-- {
		if o := l.ledger.Order(order.RunKey(w.Watch.Name, s, number)); o != nil {
			reply.Orders = append(reply.Orders, shown(o))
		}
	}
	return reply
}

// suppose says what would become of answers if a change were made, or why that would be refused.
func (l *Leader) suppose(q *wire.WatchQuery) *wire.Reply {
	switch refusal := l.ledger.BarToWatch(q.Change); {
	case errors.Is(refusal, ledger.ErrNoWatch) || q.Change.To == nil:
		return &wire.Reply{Problem: wire.NotFound}
	case refusal != nil:
		return &wire.Reply{Problem: wire.Denied, Detail: refusal.Error()}
	}
	reply := new(wire.Reply)
	for _, a := range q.Suppose {
		if !l.ledger.IsAnswerFor(q.Change.To, &a) {
			continue
		}
		l.completeAnswer(q.Change.To, &a)
		would, again := l.ledger.Suppose(q.Change.To, &a, l.now.Wall)
		view := l.subjectView(q.Change.To, a.Subject, cmp.Or(would, &subject.Record{State: order.Closed})) // It may be due to be forgotten.
		view.TradesAgain = again
		reply.Subjects = append(reply.Subjects, view)
	}
	return reply
}
