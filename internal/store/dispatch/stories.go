package dispatch

import (
	"cmp"
	"slices"

	"github.com/kestrel-perps/kestrel/internal/chain/quota"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/store/ledger"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// The leader knows why orders wait, and tells the ledger in the operations that end those waits. See journal/an-orders-story.md.

const (
	// maxSpells bounds those that a lane keeps. The oldest are merged, and their cause is lost.
	maxSpells = 32
	// maxUntold is how many timesheets one operation takes by themselves.
	maxUntold = 2048
)

var healthCauses = map[wire.Health]order.Cause{
	wire.Halted: order.ByPause, wire.Paused: order.ByPause, wire.Draining: order.ByPause,
	wire.ChainUnreachable: order.ByEndpoints, wire.NotFollowed: order.ByEndpoints,
	wire.FeesTooHigh: order.ByFees, wire.Unfunded: order.ByFunds, wire.Stuck: order.ByStuckLane,
	wire.NoHolder: order.ByNoLane, wire.NoSigner: order.ByNoLane, wire.Starting: order.ByNoLane, wire.Reconciling: order.ByNoLane,
}

// reviewWaits notes what holds up each chain and lane now.
func (l *Leader) reviewWaits() {
	for _, c := range l.chains {
		ofChain := healthCauses[cmp.Or(l.leaseHealth(&c.lease), l.followerHealth(c))]
		if c.advance.stalled(l.now.Monotonic) && l.isRationed(c, quota.Follow) {
			ofChain = order.ByQuota
		}
		var counts [order.Causes]int
		for _, ln := range c.lanes {
			if ln.queue.HeldBy = l.holdsUp(ln); ln.configured && !ln.queue.NamedOnly && !ln.queue.Treasury {
				counts[ln.queue.HeldBy]++
			}
			l.noteSpell(ln, ofChain)
		}
		all := cmp.Or(healthCauses[modeHealth(c.state.Halt, c.state.Mode)], ofChain)
		if all == 0 && counts[0] == 0 {
			all = order.Cause(slices.Index(counts[:], slices.Max(counts[:])))
		}
		if all == 0 && (!c.compared || !l.trusted() || !l.covered(c)) {
			all = order.ByNoLane
		}
		l.schedule.HeldUp(c.queue, all, l.isRationed(c, quota.Check, quota.Urgent, quota.Send), l.now)
	}
	if untold := l.schedule.Untold(maxUntold); len(untold) > 0 {
		l.propose(ledger.Op{Holdups: &ledger.Holdups{Orders: untold}}, func(ledger.Outcome) {})
	}
}

// holdsUp returns why a lane takes no new order, or zero.
func (l *Leader) holdsUp(ln *laneState) order.Cause {
	if mode := modeHealth(ln.state.Halt, ln.state.ModeOn(ln.chain.state)); mode != "" {
		return order.ByPause
	}
	cause := l.troubleOf(ln)
	if cause == 0 && (!ln.open() || !l.ledger.NextNonceFree(ln.id)) {
		return order.ByNoLane
	}
	return cause
}

// troubleOf returns what keeps a lane's signed slots from a block, or zero.
func (l *Leader) troubleOf(ln *laneState) order.Cause {
	switch health := ln.queue.Health; {
	case ln.holder == nil || !l.fit(ln.holder, &ln.lease):
		return healthCauses[l.leaseHealth(&ln.lease)]
	case health == wire.Healthy, health == wire.Stuck && !ln.queue.HasStalled():
		return 0
	default:
		return healthCauses[health]
	}
}

func (l *Leader) isRationed(c *chainState, kinds ...quota.Kind) bool {
	for _, pool := range l.quotas[c.state.ID] {
		if view, _ := pool.View(l.quotaClock()); slices.ContainsFunc(kinds, func(kind quota.Kind) bool { return view.Held[kind] }) {
			return true
		}
	}
	return false
}

// noteSpell brings a lane's spells up to now. It keeps those that an unmined slot has lived through.
func (l *Leader) noteSpell(ln *laneState, ofChain order.Cause) {
	last, now := ln.spellsAt, l.now.Wall
	if ln.spellsAt = now; ln.state.Unmined() == 0 {
		ln.spells = nil
		return
	}
	cause := cmp.Or(l.troubleOf(ln), ofChain)
	switch {
	case last == 0: // Its slots are from an earlier term.
		cause = order.ByUnknown
	case cause != 0 && isPaused(ln): // Its calls are not sent again, so it cannot tell that a trouble has passed.
		cause = order.ByPause
	case cause == order.ByStuckLane && l.isUnderpriced(ln):
		cause = order.ByFees
	case (cause == 0 || cause == order.ByStuckLane) && ln.chain.queue.OnlyUrgent:
		cause = order.ByQuota
	}
	if len(ln.spells) > 0 {
		if first := l.ledger.At(order.Slot{Lane: ln.id, Nonce: ln.state.Mined}); first != nil {
			ln.spells = slices.DeleteFunc(ln.spells, func(s ledger.Spell) bool { return s.To < first.Attempts[0].At })
		}
	}
	switch n := len(ln.spells); {
	case cause == 0:
	case n > 0 && ln.spells[n-1].Cause == cause && ln.spells[n-1].To == last:
		ln.spells[n-1].To = now
	default:
		if n == maxSpells {
			ln.spells[1].From, ln.spells[1].Cause = ln.spells[0].From, order.ByUnknown
			ln.spells = slices.Delete(ln.spells, 0, 1)
		}
		ln.spells = append(ln.spells, ledger.Spell{Signer: ln.id.Signer, Cause: cause, From: last, To: now})
	}
}

func isPaused(ln *laneState) bool {
	mode := modeHealth(ln.state.Halt, ln.state.ModeOn(ln.chain.state))
	return mode == wire.Paused || mode == wire.Halted
}

// isUnderpriced reports whether a lane's first unmined slot offers less than the base fee, as when its order's max_fee allows no more.
func (l *Leader) isUnderpriced(ln *laneState) bool {
	first := l.ledger.At(order.Slot{Lane: ln.id, Nonce: ln.state.Mined})
	return first != nil && first.Attempts[len(first.Attempts)-1].Fees.Cap < ln.chain.state.Debt.BaseFee
}

// worthTelling returns nil unless there is something to tell, and a ledger to take it.
func (l *Leader) worthTelling(t ledger.Holdups) *ledger.Holdups {
	if len(t.Orders) == 0 && len(t.Spells) == 0 && t.UnreadTo == 0 && t.LastRead.At == 0 || l.ledger.Version() < order.StoriesFrom {
		return nil
	}
	return new(t)
}

func (l *Leader) withTimesheet(timesheets []ledger.Waited, id order.ID) []ledger.Waited {
	if waited, notable := l.schedule.Timesheet(id, l.now); notable {
		return append(timesheets, waited)
	}
	return timesheets
}

// holdupsOfWrite goes with a journal write.
func (l *Leader) holdupsOfWrite(write *wire.Journal) *ledger.Holdups {
	if l.lanes[write.Lane].queue.MetNothing(write) {
		return nil
	}
	var timesheets []ledger.Waited
	for i := range write.Txs {
		switch tx := &write.Txs[i].Tx; {
		case tx.Kind != order.Original:
		case tx.Manifest == nil:
			timesheets = l.withTimesheet(timesheets, tx.Order)
		default:
			for place := range tx.Manifest.Members {
				timesheets = l.withTimesheet(timesheets, tx.Manifest.Members[place].Order)
			}
		}
	}
	return l.worthTelling(ledger.Holdups{Orders: timesheets})
}

// holdupsOfRulings goes with those. One that only shows a delay ends no wait.
func (l *Leader) holdupsOfRulings(rulings []ledger.Ruling) *ledger.Holdups {
	var timesheets []ledger.Waited
	for i := range rulings {
		if rulings[i].Failure.Reason != order.Undecided {
			timesheets = l.withTimesheet(timesheets, rulings[i].Order)
		}
	}
	return l.worthTelling(ledger.Holdups{Orders: timesheets})
}

// holdupsOfChain goes with an operation that may fire a chain's stops, or end the waits of its signed orders.
func (l *Leader) holdupsOfChain(c *chainState) *ledger.Holdups {
	t := ledger.Holdups{LastRead: l.lastRead(c)}
	for _, ln := range c.lanes {
		t.Spells = append(t.Spells, ln.spells...)
	}
	if c.lull.delayed {
		t.UnreadFrom, t.UnreadTo = c.lull.from, c.lull.to
	}
	return l.worthTelling(t)
}

// withPresentWait returns an order whose story runs up to now.
func (l *Leader) withPresentWait(o *order.Order) *order.Order {
	story, begun := o.StorySoFar()
	if !begun || o.Ended() || o.Inclusion != nil || l.ledger.Version() < order.StoriesFrom {
		return o
	}
	waited, _ := l.schedule.Timesheet(o.ID, l.now)
	if ln := l.lanes[o.Slot().Lane]; ln != nil && o.State == order.Sent {
		waited.Waits = ledger.During(ln.spells, o.Signer, story.Until(), l.now.Wall)
	}
	story.FailedChecks += waited.FailedChecks
	story.Extend(l.now.Wall, waited.Waits, o.WaitsFor())
	shown := *o
	shown.Story = &story
	return &shown
}
