package dispatch

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/store/ledger"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// A chain is judged by what becomes of its orders, whatever the cause. These warnings are the one
// source for the API's status, the page and the alerts.

const (
	symptomsPeriod = time.Second
	// A run of reverts is more than fewReverts calls, and more than one in revertShare of those mined.
	fewReverts, revertShare = 10, 20
	// A run of failed simulations is more than fewRefused, and more than were mined. Traders cause some, and they cost no gas.
	fewRefused         = 100
	unreadablePatience = 5 * time.Second
	// Due orders have stalled once none has been signed for stallPatience and for stallBlocks.
	stallPatience, stallBlocks = 15 * time.Second, 5
	finalityPatience           = 30 * time.Second
)

type symptoms struct {
	// readableAt is when every trigger last had a value, and flowingAt when an order was last signed or none could be.
	readableAt, flowingAt time.Duration
	stalled               bool
	// quotaAt is when no quota last held back following or sends.
	quotaAt time.Duration
	// fedAt is when every trigger's source last answered.
	fedAt time.Duration
	// unfedFound means that this leader has found a source at fault, and savingFault that a change of that is on its way to the log.
	unfedFound, savingFault bool
	// final became the final block at finalAt, with the cursor at finalCursor.
	final, finalCursor uint64
	finalAt            time.Duration
	// signedAny and finalMoved are of this term.
	signedAny, finalMoved bool
	// overload is of the orders that max_queued refuses.
	overload overload
}

func (s *symptoms) count(change ledger.Change, now time.Duration) {
	if old, o := change.Old, change.New; old != nil && o.HasSlot() && !old.HasSlot() {
		s.flowingAt, s.signedAny = now, true
	}
}

func (l *Leader) reviewSymptoms() {
	if l.now.Monotonic < l.symptomsAt {
		return
	}
	l.symptomsAt = l.now.Monotonic + symptomsPeriod
	var warnings []wire.Warning
	for _, c := range l.chains {
		tallies, now := l.ledger.Tallies(c.state.ID, l.now.Wall), l.now.Monotonic
		for _, w := range []wire.Warning{
			{Kind: wire.OrdersHeld, Detail: l.heldOrders(c)},
			{Kind: wire.OrdersStalled, Detail: l.stalledOrders(c)},
			{Kind: wire.OrdersBackedUp, Detail: l.backedUpOrders(c)},
			{Kind: wire.QuotaShort, Detail: l.shortQuota(c)},
			{Kind: wire.OrdersLost, Detail: losses(&tallies)},
			{Kind: wire.OrdersReverting, Detail: reverts(&tallies)},
			{Kind: wire.StopsBlocked, Detail: l.blockedStops(c)},
			{Kind: wire.TriggersUnreadable, Detail: c.unreadableCalls(now)},
			{Kind: wire.SourceFailing, Detail: l.sourceFault(c)},
			{Kind: wire.FinalityStalled, Detail: c.stalledFinality(now)},
		} {
			if w.Detail != "" {
				if w.ChainID = c.state.ID; l.cfg.Shards > 1 {
					w.Detail = fmt.Sprintf("in shard %d, %s", l.cfg.Shard, w.Detail)
				}
				warnings = append(warnings, w)
			}
		}
	}
	l.warnings.Set("symptoms", warnings...)
	l.reviewRoom()
	l.reviewVersion()
	l.reviewOverload()
}

func (l *Leader) heldOrders(c *chainState) string {
	if counted := l.census.chains[c.state.ID]; counted != nil && counted.held > 0 {
		return fmt.Sprintf("the orders that are held number %d", counted.held)
	}
	return ""
}

// stalledOrders does not begin while the chain's health names a cause. It ends only once an order is signed, or none is due.
func (l *Leader) stalledOrders(c *chainState) string {
	s, now, movable := &c.symptoms, l.now.Monotonic, c.queue.Movable()
	if s.flowingAt == 0 || movable == 0 || !s.stalled && l.chainHealth(c) != wire.Healthy {
		s.flowingAt = now
	}
	if s.stalled = now-s.flowingAt >= max(stallPatience, stallBlocks*c.profile.BlockTime); !s.stalled {
		return ""
	}
	return fmt.Sprintf("no order has been signed for %s, with %d due", (now - s.flowingAt).Round(time.Second), movable)
}

// losses is of the newest two tallies, and reverts of all.
func losses(tallies *ledger.Tallies) string {
	var parts []string
	for i, reason := range ledger.LossReasons {
		if count := tallies[0].Lost[i] + tallies[1].Lost[i]; count > 0 {
			parts = append(parts, fmt.Sprintf("%d as %s", count, reason))
		}
	}
	if count := tallies[0].Delayed + tallies[1].Delayed; count > 0 {
		parts = append(parts, fmt.Sprintf("%d as %s", count, order.Delayed))
	}
	if parts == nil {
		return ""
	}
	return "in the last minute, due orders failed: " + strings.Join(parts, ", ")
}

func reverts(tallies *ledger.Tallies) string {
	var mined, reverted, refused int
	for _, t := range tallies {
		mined, reverted, refused = mined+t.Mined, reverted+t.Reverted, refused+t.Refused
	}
	switch {
	case reverted > max(fewReverts, mined/revertShare):
		return fmt.Sprintf("%d of the %d transactions mined in the last two minutes reverted", reverted, mined)
	case refused > max(fewRefused, mined):
		return fmt.Sprintf("%d orders failed their simulation in the last two minutes, and %d were mined", refused, mined)
	}
	return ""
}

func (c *chainState) unreadableCalls(now time.Duration) string {
	s := &c.symptoms
	if s.readableAt == 0 || len(c.unreadable) == 0 {
		s.readableAt = now
	}
	if now-s.readableAt < unreadablePatience {
		return ""
	}
	first := slices.MinFunc(slices.Collect(maps.Values(c.unreadable)), func(a, b *order.LastCheck) int { return cmp.Compare(a.Failure.Detail, b.Failure.Detail) })
	return fmt.Sprintf("the trigger calls with no value number %d; one %s", len(c.unreadable)+c.book.unlisted, first.Failure.Detail)
}

// sourceFault repeats the last leader's warning until this one has found a fault for itself, or has had the time to.
func (l *Leader) sourceFault(c *chainState) string {
	s, found, saved := &c.symptoms, c.unfedOrders(l.now.Monotonic), l.ledger.SourceFault(c.state.ID)
	s.unfedFound = s.unfedFound || found != ""
	if saved != "" && !s.unfedFound && l.now.Monotonic-l.began.Monotonic < stallPatience+stallBlocks*c.profile.BlockTime {
		return inheritedNote + saved
	}
	if (found == "") != (saved == "") && !s.savingFault {
		s.savingFault = true
		l.propose(ledger.Op{SourceFault: &ledger.SourceFault{ChainID: c.state.ID, Detail: found}}, func(ledger.Outcome) { s.savingFault = false })
	}
	return found
}

func (c *chainState) unfedOrders(now time.Duration) string {
	if why := c.queue.Unfed(now); why != "" {
		return "a due order waits: " + why
	}
	s, why := &c.symptoms, cmp.Or(c.unfedTrigger, c.sifting.feeds.why())
	if s.fedAt == 0 || why == "" {
		s.fedAt = now
	}
	if now-s.fedAt < unreadablePatience {
		return ""
	}
	return fmt.Sprintf("%s cannot read a trigger: %s", *c.recorded, why)
}

// stalledFinality waits until the final block trails the cursor twice as far as when it last moved,
// since some chains finalize in steps of many minutes. A young chain has no final block yet.
func (c *chainState) stalledFinality(now time.Duration) string {
	s, cursor := &c.symptoms, c.state.Cursor.Number
	s.finalMoved = s.finalMoved || s.final != 0 && c.state.Final != s.final
	if c.state.Final != s.final || c.state.Final == 0 || c.state.Halt != "" {
		s.final, s.finalCursor, s.finalAt = c.state.Final, cursor, now
	}
	if now-s.finalAt < finalityPatience || cursor <= s.finalCursor+max(s.finalCursor-s.final, stallBlocks) {
		return ""
	}
	return fmt.Sprintf("block %d has been the last final one for %s, and the head is %d", s.final, (now - s.finalAt).Round(time.Second), cursor)
}
