package dispatch

import (
	"slices"
	"time"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/store/ledger"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// A carrier that is too large for its chain would block its lane for 25 s, and many orders expire sooner. So it gets its no-op once
// its halves have been mined, or if they have no other way to be. That costs its members no try. See journal/halving.md.

const (
	// clearAfter is how long blocks must have ignored a carrier before it gets a no-op.
	clearAfter = 3 * time.Second
	// A low tip, a dropped send and a pause of the miners look the same at first. So on a chain that has shown no limit, the lane has
	// mendsWithin for its raises and resends, unless an order is in a hurry. See journal/bug-906-an-early-noop-with-no-cause.md.
	mendsWithin = 10 * time.Second
)

// reviewSizes notes the carriers that blocks ignore, and clears their lanes where that cannot wait.
func (l *Leader) reviewSizes(c *chainState) {
	now := l.now.Monotonic
	if l.catchesUp(c) || !c.queue.SizesDue(now) {
		return
	}
	// One lane is enough for the halves. Should the chain only have paused, the others' carriers show that.
	hasWay := slices.ContainsFunc(c.lanes, func(ln *laneState) bool { return ln.sends() || l.isClearing(ln) })
	for _, ln := range c.lanes {
		carrier, blocks := l.ignoredIn(ln)
		if carrier == nil {
			continue
		}
		if c.queue.NoteIgnored(carrier, blocks, now); !ledger.MayBeHalved(carrier) {
			continue
		}
		c.queue.NoteMisfit(carrier, now)
		if l.hadItsTime(ln, carrier, blocks) && (!hasWay || c.queue.KnownTooLarge(carrier, now) || l.holdsBack(ln)) {
			l.clear(ln, carrier)
			hasWay = true
		}
	}
}

// hadItsTime reports whether so many blocks have ignored a lane's first carrier for long enough that its size is to be tested.
func (l *Leader) hadItsTime(ln *laneState, carrier *order.Order, blocks int) bool {
	c, now := ln.chain, l.now.Monotonic
	stood := min(l.now.Wall.Sub(carrier.Attempts[0].At), ln.queue.SinceMove(now))
	ignored := min(time.Duration(blocks)*c.profile.BlockTime, stood) // Blocks may come in a burst, and none counts while a send is on its way.
	hadARaise := blocks >= int(c.profile.InclusionBlocks)+leftAfterBlocks
	switch {
	case ignored < clearAfter || blocks < leftAfterBlocks:
		return false
	case c.queue.MindsSizes(now):
		return true
	case c.queue.IsCatchingUpWithTips(carrier, leftAfterBlocks):
		return ignored >= mendsWithin && hadARaise
	}
	return stood >= mendsWithin && hadARaise || l.holdsUpAHurry(ln, carrier)
}

// holdsUpAHurry reports whether an order in a lane, or in its chain's queue, cannot spare the time for raises. One that has only just come,
// and would expire before any half could be mined, has nothing to gain.
func (l *Leader) holdsUpAHurry(ln *laneState, first *order.Order) bool {
	from, to := l.now.Wall.Add(clearAfter), l.now.Wall.Add(ln.chain.queue.HurryWithin()-clearAfter)
	for o := range l.unmined(ln) {
		if l.ledger.ExpiresBetween(o, from, to) {
			return true
		}
	}
	return l.ledger.ExpiresBetween(first, l.now.Wall, to) || ln.chain.queue.ExpiresBetween(from, to)
}

// clear asks for the no-ops of a lane's first carrier, and of those behind it that would block it next.
func (l *Leader) clear(ln *laneState, first *order.Order) {
	if l.ledger.Version() < ledger.HalvesFrom || l.ledger.Recovering() {
		return
	}
	var oversized []order.ID
	for o := range l.unmined(ln) {
		if o.ID == first.ID || ledger.MayBeHalved(o) && ln.chain.queue.MayBeTooLarge(o, l.now.Monotonic) {
			oversized = append(oversized, o.ID)
		}
	}
	if l.cfg.Log != nil {
		l.cfg.Log.Info("blocks ignore a carrier that may be too large, so it gets a no-op", "lane", ln.id, "nonce", first.Nonce, "bytes", len(first.Spec.Call.Data))
	}
	l.propose(ledger.Op{Oversized: oversized}, func(ledger.Outcome) {})
}

// firstOpen returns the order in a lane's first unmined slot, or nil.
func (l *Leader) firstOpen(ln *laneState) *order.Order {
	for o := range l.unmined(ln) {
		return o
	}
	return nil
}

// ignoredIn returns the carrier, or nil, that blocks a lane for no cause that is known, and how many blocks have skipped it.
// A lane is also stuck while it waits for quota, but its holder counts no skips then.
func (l *Leader) ignoredIn(ln *laneState) (carrier *order.Order, blocks int) {
	if !ln.isBlocked() {
		return nil, 0
	}
	first, stall := l.firstOpen(ln), l.ledger.Stall(ln.id)
	blocks = min(stall.Skips, ln.queue.BlocksSinceMove()) // A block that does not come is a skip too, and says nothing of sizes.
	if first == nil || !first.IsCarrier() || first.Failure != nil || stall.Nonce != first.Nonce || blocks == 0 {
		return nil, 0
	}
	if queue := ln.chain.queue; !queue.HadRoomFor(first.Newest()) || queue.WasMined(first) {
		return nil, 0
	}
	return first, blocks
}

// isBlocked reports whether a lane's first slot may be what holds it up. A holder blames its endpoints if they refuse that in unknown words.
func (ln *laneState) isBlocked() bool {
	return ln.queue.Health == wire.Stuck || ln.queue.Health == wire.ChainUnreachable
}

// isClearing reports whether a stuck lane's first carrier is getting its no-op.
func (l *Leader) isClearing(ln *laneState) bool {
	if !ln.isBlocked() {
		return false
	}
	first := l.firstOpen(ln)
	return first != nil && first.IsCarrier() && first.Failure != nil
}

// holdsBack reports whether a member waits in a lane, and may not go on without its carrier.
func (l *Leader) holdsBack(ln *laneState) bool {
	for o := range l.unmined(ln) {
		if o.IsCarrier() && l.ledger.HoldsBack(o) {
			return true
		}
	}
	return false
}
