package dispatch

import (
	"slices"
	"sort"
	"time"

	"github.com/kestrel-perps/kestrel/internal/chain/evidence"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/store/ledger"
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

// rulings are what one message of a lane leads to.
type rulings struct {
	list    []ledger.Ruling
	tickets []*ticket
	// crossCheck lists the orders whose failures the lane is to confirm.
	crossCheck wire.Work
}

func (r *rulings) add(t *ticket, verdict *wire.Verdict, failure order.Failure) {
	r.list = append(r.list, ledger.Ruling{
		Order: t.order.ID, Revision: t.order.Spec.Revision, Block: verdict.Block, Failure: failure, TriggerFalse: verdict.TriggerFalse,
	})
}

// judge decides what a lane's verdict on an item means. Its check began no earlier than began.
func (l *Leader) judge(ln *laneState, t *ticket, item *wire.Item, verdict *wire.Verdict, began time.Duration, ruled *rulings) {
	switch verdict.Failure.Reason {
	case "":
		if t.doubt = (evidence.Doubt{}); t.naps < napsUntilShown || !l.worthShowing(t.order, verdict.Failure) {
			l.nap(t)
			return
		}
	case order.PreconditionFailed, order.SimulationReverted:
		// A write can outlast its batch, so another order of the tag or set may have got a slot during the check.
		if current, blockedBy := l.ledger.Item(t.order); blockedBy != "" || current.Turn != item.Turn {
			l.queue.makeReady(t)
			return
		}
		if !l.counts(ln, t, item, verdict, began, ruled) {
			return
		}
	}
	t.moveTo(nil)
	ruled.tickets = append(ruled.tickets, t)
	ruled.add(t, verdict, verdict.Failure)
}

func (l *Leader) nap(t *ticket) {
	l.queue.sleep(t, l.now.Monotonic+firstNap<<min(t.naps, maxDoubling), 0)
	t.naps++
}

// counts reports whether a failed check is to be ruled on. If not, it arranges what the check still lacks.
func (l *Leader) counts(ln *laneState, t *ticket, item *wire.Item, verdict *wire.Verdict, began time.Duration, ruled *rulings) bool {
	spec, now := t.order.Spec, l.now.Monotonic
	standing := t.doubt.Weigh(verdict, evidence.DueAt(spec, t.due, now, l.now.Interval()), began, now)
	retry := l.noteRevert(ln, t, verdict) && (len(t.reverts) == 1 || standing == evidence.Senders)
	switch {
	case retry && standing != evidence.Own && len(item.After) == 0 && l.betterElsewhere(ln, t):
		l.queue.makeReady(t)
		return false
	case spec.Trigger != nil && len(item.After) == 0: // It only goes back to rest.
		return true
	case len(item.After) > 0 && standing != evidence.Lone:
		// A reorg could still undo the earlier exclusive order that made the check fail.
		l.nap(t)
		return false
	case standing == evidence.Own:
		return true
	case standing >= evidence.Unconfirmed && verdict.Support == wire.OneView:
		item := wire.Item{Order: t.order.ID, Spec: spec, Turn: item.Turn, OtherSender: l.queue.of(spec.ChainID).functions.otherSender(spec, ln, t.doubt.Since)}
		ruled.crossCheck.MinBlock, ruled.crossCheck.Items = verdict.Block, append(ruled.crossCheck.Items, item)
	}
	if delay := (order.Failure{Reason: order.Undecided, Detail: unproven[standing] + verdict.Failure.Detail}); now-t.doubt.Since > shownFor && l.worthShowing(t.order, delay) {
		ruled.add(t, verdict, delay)
	}
	l.queue.sleep(t, t.doubt.RetryAt, t.doubt.RetryBlock)
	return false
}

// unproven tells clients why a failed check has not ended their order.
var unproven = map[evidence.Strength]string{
	evidence.Lone:        "its check failed, and has yet to be repeated: ",
	evidence.Old:         "its check fails on a block that may be older than the order: ",
	evidence.Unconfirmed: "its check fails, but no second endpoint confirms that: ",
	evidence.Senders:     "only an address that is not taking orders can send it: ",
}

// noteRevert remembers a verdict that is a revert, and reports whether it is one.
func (l *Leader) noteRevert(ln *laneState, t *ticket, verdict *wire.Verdict) bool {
	if verdict == nil || verdict.Failure.Reason != order.SimulationReverted {
		return false
	}
	t.reverts = slices.DeleteFunc(t.reverts, func(r revert) bool { return r.from == ln.id.Signer })
	t.reverts = append(t.reverts, revert{from: ln.id.Signer, block: verdict.Block, at: l.now.Monotonic})
	return true
}

// heard takes the findings of a lane's cross-check. One for an order that has moved on meanwhile is dropped.
func (l *Leader) heard(ln *laneState, findings []wire.Verdict) {
	var ruled rulings
	for i := range findings {
		finding, t := &findings[i], l.queue.tickets[findings[i].Order]
		if t == nil || t.in == nil || t.doubt.Strength < evidence.Unconfirmed || t.order.Spec.Revision != finding.Revision {
			continue
		}
		if item, blockedBy := l.item(t); blockedBy == "" && item.Turn == finding.Turn {
			l.judge(ln, t, &item, finding, l.now.Monotonic, &ruled)
			l.queue.passTurn(t.order.Spec, "")
		}
	}
	l.proposeRulings(ln, ruled)
}

// worthShowing reports whether the cause of a delay should become an order's last check.
func (l *Leader) worthShowing(o *order.Order, delay order.Failure) bool {
	shown := o.LastCheck
	return shown == nil || shown.Failure.Reason != order.Undecided || shown.Failure != delay && l.now.Wall >= shown.At.Add(shownFor)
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
	if delay := (order.Failure{Reason: order.Undecided, Detail: "checking and signing it takes longer than max_check_age"}); l.worthShowing(t.order, delay) {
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

func (l *Leader) proposeRulings(ln *laneState, ruled rulings) {
	if work := ruled.crossCheck; len(work.Items) > 0 {
		work.Lane, work.Epoch, work.CrossCheck = ln.id, ln.state.Epoch, true
		ln.holder.Send(&wire.Message{Work: &work})
	}
	if len(ruled.list) == 0 {
		return
	}
	l.propose(ledger.Op{Rulings: ruled.list}, func(ledger.Outcome) {
		for _, t := range ruled.tickets {
			l.queue.makeReady(t) // It is void unless the order is still queued.
		}
	})
}
