package dispatch

import (
	"slices"
	"sort"
	"time"

	"github.com/kestrel-perps/kestrel/internal/ledger"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// An order without a verdict is tried again after firstNap, then twice as long each time.
const (
	firstNap       = 5 * time.Millisecond
	maxDoubling    = 8
	napsUntilShown = 5
)

// shownFor is how long the cause of a delay stands before another replaces it. Its text may hold
// prices, which would otherwise make a log entry of every check.
const shownFor = 10 * time.Second

// doubt is an order's first failed check, which may not yet count against it.
type doubt struct {
	block uint64
	at    time.Duration
}

type rulings struct {
	list    []ledger.Ruling
	tickets []*ticket
}

// judge decides what a lane's verdict on the ith order of a batch means.
func (l *Leader) judge(c *chainState, b *batch, i int, verdict *wire.Verdict, ruled *rulings) {
	t, now := b.tickets[i], l.now.Monotonic
	nap := func() {
		l.queue.sleep(t, now+firstNap<<min(t.naps, maxDoubling), 0)
		t.naps++
	}
	switch verdict.Failure.Reason {
	case "":
		if t.naps < napsUntilShown || !l.worthShowing(t.order, verdict.Failure) {
			nap()
			return
		}
	case order.PreconditionFailed, order.SimulationReverted:
		if t.doubt == nil {
			t.doubt = &doubt{block: verdict.Block, at: now}
		}
		// The client may have seen a newer block than the one checked, unless it said which it saw.
		// A later head, or the same one a block interval later, cannot be older than the client's.
		stayedAt := t.doubt.at + c.profile.BlockTime
		if t.order.MinBlock == 0 && verdict.Block <= t.doubt.block && b.handedAt < stayedAt {
			l.queue.sleep(t, stayedAt, t.doubt.block+1)
			return
		}
		// A reorg could still undo the earlier exclusive order that made the check fail. That may be
		// one that took its turn since the first doubt, so every check answers for itself.
		if len(b.items[i].After) > 0 {
			nap()
			return
		}
	}
	ruled.tickets = append(ruled.tickets, t)
	ruled.list = append(ruled.list, ledger.Ruling{
		Order: t.order.ID, Revision: t.order.Spec.Revision, Block: verdict.Block, Failure: verdict.Failure, Wick: verdict.Wick,
	})
}

// worthShowing reports whether the cause of a delay should become an order's last check.
func (l *Leader) worthShowing(o *order.Order, delay order.Failure) bool {
	shown := o.LastCheck
	return shown == nil || shown.Failure.Reason != "" || shown.Failure != delay && l.now.Wall >= shown.At.Add(shownFor)
}

// ranOutOfTime deals with an order whose batch came too late. Any one order's reads may be to blame,
// so they go on in smaller batches until it stands alone.
func (l *Leader) ranOutOfTime(c *chainState, t *ticket, batchSize int, ruled *rulings) {
	if t.company != 1 {
		t.company = max(batchSize/lateSplit, 1)
		l.queue.makeReady(t)
		return
	}
	line := l.queue.of(c.state.ID)
	line.slowAt = l.now.Monotonic + l.cfg.Tuning.MaxCheckAge
	t.slow++
	place := sort.Search(len(line.slow), func(i int) bool { return line.slow[i].slow > t.slow })
	line.slow = slices.Insert(line.slow, place, t)
	if delay := (order.Failure{Detail: "checking and signing it takes longer than max_check_age"}); l.worthShowing(t.order, delay) {
		ruled.list = append(ruled.list, ledger.Ruling{Order: t.order.ID, Revision: t.order.Spec.Revision, Block: c.state.Cursor.Number, Failure: delay})
	}
}

// provedPrompt lets two slow orders follow one that was not slow after all, so that the line that an
// outage leaves behind empties quickly.
func (l *Leader) provedPrompt(t *ticket) {
	line := l.queue.of(t.order.Spec.ChainID)
	t.slow = 0
	l.queue.wakeSlow(line)
	l.queue.wakeSlow(line)
}

func (l *Leader) proposeRulings(ruled rulings) {
	if len(ruled.list) == 0 {
		return
	}
	l.propose(ledger.Op{Rulings: ruled.list}, func(ledger.Outcome) {
		for _, t := range ruled.tickets {
			l.queue.makeReady(t) // It is void unless the order is still queued.
		}
	})
}
