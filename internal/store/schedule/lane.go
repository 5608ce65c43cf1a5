package schedule

import (
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/tidwall/btree"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/store/ledger"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

const (
	// tieRetry is how often an exclusive order that waits for one lane asks whether it still must. A member of an oco set
	// only asks whether to let another go first, and a cascade may tie very many.
	tieRetry, ocoTieRetry = 100 * time.Millisecond, time.Second
	// leastLanesToReserve is how many must work before one is kept for urgent orders. Fewer cannot spare one.
	leastLanesToReserve = 4
	// A stuck lane counts among those for falterBlocks more than it takes to be called stuck.
	falterBlocks = 2
)

// Lane is what the scheduler knows of a lane.
type Lane struct {
	// Health and Detail are what its holder last said.
	Health wire.Health
	Detail string
	// GuardTrouble is why guard is zero, if its holder knows. Otherwise it has verified that one.
	GuardTrouble string
	guard        common.Address
	// HeldBy is why it took no order at the last tick, or zero.
	HeldBy order.Cause
	// NamedOnly means that it sends only the orders that name it.
	NamedOnly bool
	// Treasury means that it sends only top-ups.
	Treasury bool

	state *order.Lane
	chain *Chain
	// open reports whether the lane has a holder, and may be given new orders once its next nonce is free.
	open  func() bool
	room  int
	batch *batch
	// aside are the batches that wait in it for a source.
	aside []*batch
	// owesTurn means that its last batch was urgent, and kept it from taking a second. filledAt was its next nonce then.
	owesTurn bool
	filledAt order.Nonce
	// retrying counts the retries in the batch that is being put together.
	retrying int
	// called are the retries that are to lead its next batch.
	called []*Ticket
	// tied are the sleepers that only this lane may send.
	tied *btree.BTreeG[*Ticket]
	// timeline is what those have waited for.
	timeline *period
	// expected is the gas of each slot that was not yet seen mined, in nonce order, and gas their sum for each priority.
	expected []slotGas
	gas      [order.Priorities]float64
	// firstExpected is the first one's nonce. Every survey asks for it, and would otherwise miss the processor's cache.
	firstExpected order.Nonce
	// unfed has the feeds for which it should try another executor, until a little after their orders' next tries.
	unfed map[order.Feed]time.Duration
	// slowUntil is the nonce after its last order that is not urgent, and suspectUntil that after its last suspect.
	slowUntil, suspectUntil order.Nonce
	// owedUntil is a suspect's rest after the lane last held one.
	owedUntil time.Duration
	// usedAt is when it last signed a call, or was chosen for a trial.
	usedAt time.Duration
	// movedIn is the block since which its first open slot has been that, and flowing means that the block mined the one before.
	movedIn uint64
	flowing bool
	// movedAt is when this leader last saw a block use one of its slots.
	movedAt time.Duration
	// workedAt is when it was last seen to take orders, or no lane did.
	workedAt time.Duration
	// ranOutAt is when a batch of its present holder last ran out of time, or zero.
	ranOutAt time.Duration
}

type slotGas struct {
	nonce    order.Nonce
	priority order.Priority
	gas      float64
	signedAt time.Duration
}

// AddLane tracks a lane of the chain. unmined lists the orders in its unmined slots.
func (c *Chain) AddLane(state *order.Lane, unmined []*order.Order, open func() bool) *Lane {
	ln := &Lane{state: state, chain: c, open: open, workedAt: c.pricedAt, unfed: map[order.Feed]time.Duration{}, tied: ledger.NewTree((*Ticket).servedSooner)}
	for _, o := range unmined {
		ln.signed(o, float64(o.Attempts[0].Fees.Limit()), c.pricedAt)
	}
	ln.inheritCarriers(unmined)
	c.lanes, c.byKey[state.ID.Signer] = append(c.lanes, ln), ln
	return ln
}

// Busy reports whether the lane has a batch in hand.
func (ln *Lane) Busy() bool { return ln.batch != nil || len(ln.aside) > 0 }

// Late reports whether it has had its batch for longer than is usual, or has orders set aside.
func (ln *Lane) Late(now time.Duration) bool {
	return ln.batch != nil && now-ln.batch.handedAt >= ln.chain.cycle || len(ln.aside) > 0
}

// RanOutSince reports whether a batch of its present holder has run out of time since then.
func (ln *Lane) RanOutSince(then time.Duration) bool { return ln.ranOutAt > then }

func (ln *Lane) signed(o *order.Order, gas float64, now time.Duration) {
	ln.expected = append(ln.expected, slotGas{o.Nonce, o.Spec.Priority, gas, now})
	ln.gas[o.Spec.Priority] += gas
	ln.usedAt = now
	if len(ln.expected) == 1 {
		ln.firstExpected, ln.movedIn, ln.flowing = o.Nonce, o.Attempts[0].Checked.Number, false
	}
	if o.Spec.Priority != order.Urgent {
		ln.slowUntil = o.Nonce + 1
	}
}

// noteReopened looks for a slot that a reorg has undone. It may have been signed in an earlier term.
func (s *Scheduler) noteReopened(old, o *order.Order) {
	if old.Inclusion == nil || o.Inclusion != nil || !o.OwnsSlot() || o.Spec.Priority == order.Urgent {
		return
	}
	if ln := s.Chain(o.Spec.ChainID).lane(o.Signer); ln != nil {
		ln.slowUntil = max(ln.slowUntil, o.Nonce+1)
	}
}

func (ln *Lane) forgetMined() {
	for len(ln.expected) > 0 && ln.firstExpected < ln.state.Mined {
		ln.gas[ln.expected[0].priority] -= ln.expected[0].gas
		if ln.expected = ln.expected[1:]; len(ln.expected) > 0 {
			ln.firstExpected = ln.expected[0].nonce
		}
	}
	if len(ln.expected) == 0 {
		clear(ln.gas[:]) // Rounding must leave nothing behind.
	}
}

// unminedGas returns what the lane's slots are expected to use. Those that a reorg has reopened count as typical.
func (ln *Lane) unminedGas() (all, urgent float64) {
	ln.forgetMined()
	reopened := float64(ln.state.Unmined()-len(ln.expected)) * ln.chain.functions.typical()
	return ln.gas[order.Urgent] + ln.gas[order.Normal] + ln.gas[order.Low] + reopened, ln.gas[order.Urgent]
}

// working reports whether a lane takes orders, now or once it has room.
func (ln *Lane) working() bool {
	return (ln.Health == wire.Healthy || ln.Health == wire.SlowChecks) && ln.open()
}

// falters reports whether a lane is stuck, but not for long yet. That is how it looks when its calls just miss a block, or while a pool that keeps fewer than its window is refilled.
func (ln *Lane) falters() bool {
	c := ln.chain
	return ln.Health == wire.Stuck && ln.open() && c.state.Cursor.Number <= ln.movedIn+c.profile.InclusionBlocks+falterBlocks
}

// clear reports whether an urgent order would soon be taken, and have only its like ahead of it.
func (ln *Lane) clear() bool { return ln.slowUntil <= ln.state.Mined && ln.hurried() }

// hurried is clear, or has slower orders only ahead of an urgent one, whose tip they pay already. Urgent orders that
// spread over all lanes would have the whole backlog pay that, and so have no lead over it.
func (ln *Lane) hurried() bool {
	if ln.slowUntil > ln.state.Mined && ln.slowUntil >= ln.state.Next || !ln.prompt() || ln.Health == wire.SlowChecks {
		return false
	}
	if slices.ContainsFunc(ln.aside, func(b *batch) bool { return b.slow }) {
		return false
	}
	if ln.batch != nil {
		return !ln.batch.slow
	}
	return ln.room > 0
}

// prompt is false once a block has left out an urgent order that is the lane's first. Miners may be shunning it.
// Outside a backlog that goes for any order.
func (ln *Lane) prompt() bool {
	return len(ln.expected) == 0 || ln.chain.backlog && ln.expected[0].priority != order.Urgent || ln.chain.pricedAt-ln.expected[0].signedAt <= lead
}

// urgentCanAvoid reports whether a lane lacks a quality, and those that have it can hold all the urgent orders. If they
// cannot, none waits for them, or the room in the others would go to lower priorities.
func (ln *Lane) urgentCanAvoid(has func(*Lane) bool) bool {
	return !has(ln) && ln.chain.slotsFor(ln.chain.lines[order.Urgent].ready) <= ln.chain.roomWhere(has)
}

// urgentHasBetter reports whether the urgent orders fit in lanes that are prompt, or clear or hurried where that matters, while this one is not.
func (ln *Lane) urgentHasBetter() bool {
	wantsClear := ln.chain.backlog || ln.chain.reserved != nil
	return wantsClear && (ln.urgentCanAvoid((*Lane).clear) || ln.urgentCanAvoid((*Lane).hurried)) || ln.urgentCanAvoid((*Lane).prompt)
}

// longerThanReserved reports whether an urgent order would wait behind far more here than in the lane that is kept for it,
// which may not be clear yet.
func (ln *Lane) longerThanReserved() bool {
	kept := ln.chain.reserved
	return kept != nil && !ln.chain.backlog && kept.hasPlace() && ln.state.Unmined() > 2*kept.state.Unmined()+1
}

// hasPlace reports whether the lane would take one more order, now or after the batch that it has.
func (ln *Lane) hasPlace() bool {
	if ln.batch != nil {
		return ln.state.Unmined()+ln.batch.slots() < ln.chain.laneWindow()
	}
	return ln.room > 0 && !ln.keptForAside()
}

func (c *Chain) roomWhere(has func(*Lane) bool) (room int) {
	for _, ln := range c.lanes {
		if !ln.working() || !has(ln) {
			continue
		}
		room += c.laneWindow() - ln.state.Unmined()
		if ln.batch != nil {
			room -= ln.batch.slots()
		}
	}
	return room
}

func (s *Scheduler) free(ln *Lane) bool {
	return ln.batch == nil && ln.room > 0 && !ln.keptForAside() && ln.open() && s.ledger.NextNonceFree(ln.state.ID)
}

// next returns the order of a priority that the lane is offered next, or nil. Those that are tied to a lane have left their
// tags' lines, so they take turns with all that have not. Otherwise a flood that names its signers would get the whole budget.
func (ln *Lane) next(p order.Priority) *Ticket {
	c := ln.chain
	front := c.lines[p].next()
	t := ln.firstTied()
	if t == nil || t.priority() != p {
		return front
	}
	if c.tiedWent = front == nil || !c.tiedWent; !c.tiedWent {
		return front
	}
	return t
}

// firstTied returns the next of the orders that only this lane may send, if it can take that now.
func (ln *Lane) firstTied() *Ticket {
	if t, ok := ln.tied.Min(); ok && (t.isRetry() || !ln.swamped(t)) { // A retry goes on to stand by.
		return t
	}
	return nil
}

// prospect is how well a lane suits an order. The best is the least.
type prospect uint8

const (
	suited prospect = iota
	// misplaced would put an urgent order behind slower ones, another tag's behind a flood, or any order in a lane that is kept for others.
	misplaced
	// risky would put it behind a suspect.
	risky
	// unable cannot pay for an urgent or exclusive order, or does not get an urgent one signed in time.
	unable
	// shunned lacks rights on the order's function, and reverted has failed this very order.
	shunned
	reverted
	// unwanted is not the lane that the order is to go back to.
	unwanted
	// barred is kept for the orders that name it.
	barred
)

func (s *Scheduler) prospect(ln *Lane, t *Ticket) prospect {
	c, signer, urgent := ln.chain, ln.state.ID.Signer, t.priority() == order.Urgent
	switch {
	case ln.bars(t):
		return barred
	case t.backTo == ln:
		return suited
	case t.backTo != nil && t.backTo.working():
		return unwanted
	case slices.ContainsFunc(t.reverts, func(r revert) bool { return r.from == signer }):
		return reverted
	case c.functions.shuns(t.order.Spec, signer, s.now.Monotonic):
		return shunned
	case urgent && ln.Health == wire.SlowChecks, (urgent || t.order.Spec.Exclusive) && slices.Contains(t.tooPoor, ln):
		return unable
	case ln.holdsSuspect():
		return risky
	case urgent && ln.urgentHasBetter(), !urgent && ln == c.reserved, c.offer.trial.keeps(ln):
		return misplaced
	case urgent && ln.longerThanReserved():
		return misplaced
	case !urgent && c.express != nil && (ln == c.express) != (t.sparse() && c.express.hasPlace()):
		return misplaced
	}
	return suited
}

// betterLane returns a working lane that suits an order better, a free one if it can, or nil. A lane that is swamped or holds a suspect is itself better later,
// and one that bars the order never takes it.
func (s *Scheduler) betterLane(ln *Lane, t *Ticket) (better *Lane) {
	if ln.bars(t) || t.order.Spec.Signer == nil && (ln.swamped(t) || ln.holdsSuspect() && t.priority() != order.Urgent) {
		return ln
	}
	own := s.prospect(ln, t)
	if own == suited || t.order.Spec.Signer != nil {
		return nil
	}
	for _, other := range ln.chain.lanes {
		soon := own == misplaced && ln == ln.chain.reserved && other.falters()
		if (other.working() || soon) && s.ledger.NextNonceFree(other.state.ID) && s.prospect(other, t) < own && (other.hasPlace() || !s.mayRunAgain(ln, t)) {
			better = other
			if s.free(other) {
				break
			}
		}
	}
	return better
}

// mayRunAgain reports whether an urgent order is worth another try from an address that it has reverted from, while no better lane
// has room. The address may have its rights back, and slower orders would then pass it there.
func (s *Scheduler) mayRunAgain(ln *Lane, t *Ticket) bool {
	return t.priority() == order.Urgent && slices.ContainsFunc(t.reverts, func(r revert) bool {
		return r.from == ln.state.ID.Signer && s.now.Monotonic-r.at >= ln.chain.profile.BlockTime
	})
}

// reserve keeps the last working lane for urgent orders while more is wanted than the next block, or the other lanes, will take.
// In a flood it keeps the one before for other tags. See journal/lane-depth.md.
func (c *Chain) reserve(u usage) {
	c.reserved, c.express = nil, nil
	slots := u.orders + c.slotsFor(c.ready())
	c.backlog = c.inSight(u) > c.market.budget(order.Normal) || slots > max(u.working-1, 1)*c.laneWindow()
	if !c.market.known() { // Nothing is held back yet, so a flood would fill every lane.
		c.backlog = slots > c.laneWindow()
	}
	overflowsPools := slots > max(u.working-1, 1)*c.surePlaces()
	if (c.backlog || overflowsPools || c.queuesOnChain()) && u.working+u.faltering >= leastLanesToReserve {
		for _, ln := range c.lanes {
			if ln.working() && ln.Health != wire.SlowChecks && !ln.NamedOnly {
				c.reserved, c.express = ln, c.reserved
			}
		}
	}
	if !c.backlog || u.working < 2*leastLanesToReserve || !c.lines[order.Normal].flooded() {
		c.express = nil
	}
}

// queuesOnChain reports whether blocks take our calls, and yet a healthy lane's first has waited for over a block. Blocks
// that are full of bytes show in no other way.
func (c *Chain) queuesOnChain() bool {
	patience := time.Duration(max(c.profile.InclusionBlocks, 2)-1)*c.profile.BlockTime + lead
	return c.market.last.OurGas > 0 && slices.ContainsFunc(c.lanes, func(ln *Lane) bool {
		return ln.Health == wire.Healthy && len(ln.expected) > 0 && c.pricedAt-ln.expected[0].signedAt > patience
	})
}

// surePlaces is how many transactions of a lane the chain's pool is sure to keep. A window may be set higher.
func (c *Chain) surePlaces() int {
	if preset, _, known := chain.DefaultProfile(c.id); known {
		return min(c.laneWindow(), preset.Window)
	}
	return c.laneWindow()
}

// tiedTo returns the only lane that may send an item, or nil if any may. While an order that it must
// follow is not final, only a later nonce of the same address is sure to stay behind it in a reorg, unless a ticket sees to that.
func (t *Ticket) tiedTo(item *wire.Item) *Lane {
	c, spec := t.chain, t.order.Spec
	if spec.Signer != nil {
		return c.lane(*spec.Signer)
	}
	if len(item.After) == 0 || t.guarded() {
		return nil
	}
	return c.lane(item.After[len(item.After)-1].Lane.Signer)
}

func (s *Scheduler) stillTied(t *Ticket, ln *Lane) bool {
	item, waitsAt, _ := s.turnOf(t)
	return waitsAt == nil && t.tiedTo(&item) == ln
}

// tie sets an order aside for a lane.
func (s *Scheduler) tie(t *Ticket, ln *Lane) {
	if t.named() && ln.returning(s.now.Monotonic) {
		s.park(t, t.tagSeat(), stayed)
		t.forLane = true
		return
	}
	until, spec := never, t.order.Spec // It named its signer, or is woken when its prerequisite is final.
	if spec.Exclusive {
		until = s.now.Monotonic + tieRetry
	} else if spec.OCO != "" {
		until = s.now.Monotonic + ocoTieRetry
	}
	tiedByTag := spec.Signer == nil && spec.After == "" && spec.OCO == "" // So are all those behind it.
	s.sleep(t, nap{reason: wire.ForLane, until: until, lane: ln, keepsTurn: ln.working() || tiedByTag})
}
