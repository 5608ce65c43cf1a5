package dispatch

import (
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/store/ledger"
	"github.com/kestrel-perps/kestrel/internal/store/prefetch"
)

// absorbed is how far the leader has come with the entry that is being applied.
type absorbed struct {
	outcomes, changes int
	// slots are the changed orders that their holders may have to hear of.
	slots []*order.Order
	// runs are the changes for which a watch may need an answer.
	runs []ledger.Change
}

// Absorb takes the start of what Applied will be given, and so leaves that less to do. It reads nothing of the ledger, not
// even a lane's or a chain's state, and sends nothing. So it may run while the ledger applies the rest of the entry.
func (l *Leader) Absorb(outcomes []ledger.Outcome, changes []ledger.Change, now Clock) {
	l.now = now
	a := &l.absorbed
	for ; a.outcomes < len(outcomes); a.outcomes++ {
		l.confirmEarly(l.proposals.inFlight[0].proposals[a.outcomes].early, outcomes[a.outcomes].Results)
	}
	fresh := changes[a.changes:]
	for i, change := range fresh {
		if i%prefetch.Run == 0 {
			fetchChanged(fresh[i:])
		}
		l.history.count(change)
		l.census.changed(change)
		if c := l.chain(change.New.Spec.ChainID); c != nil {
			c.symptoms.count(change, now.Monotonic)
			c.progress.note(change.New)
			c.book.note(change)
			c.queue.FollowCarrier(change.Old, change.New)
			c.blocked().Changed(change.Old, change.New)
		}
		if left := l.chainLeft(change); left != nil {
			left.blocked().Changed(change.Old, change.New)
		}
		l.schedule.Changed(change, now)
		if movesRun(change) {
			a.runs = append(a.runs, change)
		}
		if change.New.OwnsSlot() && !mined(change) {
			a.slots = append(a.slots, change.New)
		}
		for j := range change.New.Tries {
			if try := &change.New.Tries[j]; try.Undone && try.Seat == nil {
				a.slots = append(a.slots, change.New.InSlot(try.Slot))
			}
		}
	}
	a.changes = len(changes)
}

// chainLeft returns the chain from which a revision has moved an order, or nil.
func (l *Leader) chainLeft(change ledger.Change) *chainState {
	if old := change.Old; old != nil && old.Spec.ChainID != change.New.Spec.ChainID {
		return l.chain(old.Spec.ChainID)
	}
	return nil
}

// mined reports whether a change only follows its slot into a block, to its agreement, or to finality. A reorg makes another change.
func mined(change ledger.Change) bool {
	old, o := change.Old, change.New
	return old != nil && (old.State == order.Sent && o.State == order.Included || old.State == order.Included && (o.Ended() || o.State == old.State && o.LoneFrom < old.LoneFrom))
}

// Applied takes what the ledger returned for this term's oldest outstanding proposal.
func (l *Leader) Applied(outcomes []ledger.Outcome, changes []ledger.Change, now Clock) {
	l.Absorb(outcomes, changes, now)
	applied, slots := l.proposals.finish(now.Monotonic), l.absorbed.slots
	l.showBeforeReplies(applied)
	l.tellOfNewPayments()
	for _, o := range slots {
		l.streamChange(o)
	}
	clear(slots)
	l.trackWatches()
	l.trackSuspensions()
	for _, change := range l.absorbed.runs {
		l.runMoved(change)
	}
	l.absorbed = absorbed{slots: slots[:0]}
	l.answerReached(changes)
	for i := range applied {
		applied[i].then(outcomes[i])
	}
	l.flushStreams()
	l.retryWaiting()
}

// fetchChanged brings a run of changes into the processor's cache.
func fetchChanged(changes []ledger.Change) {
	orders, sum := make([]*order.Order, 0, prefetch.Run), 0
	for _, change := range changes[:min(len(changes), prefetch.Run)] {
		orders = append(orders, change.New)
		if change.Old != nil {
			sum += int(change.Old.State) + len(change.Old.Attempts)
		}
	}
	prefetch.Keep(sum + prefetch.Orders(orders))
}
