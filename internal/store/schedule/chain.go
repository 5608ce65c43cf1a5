package schedule

import (
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/tidwall/btree"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/policy"
	"github.com/kestrel-perps/kestrel/internal/store/ledger"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// Chain is one chain's queue, lanes and market.
type Chain struct {
	// OnlyUrgent keeps all other orders back, so that what is signed is finished first.
	OnlyUrgent bool

	id     uint64
	ledger Ledger
	shards int
	// state and profile are nil until the shard has a lane on the chain.
	state   *order.Chain
	profile *chain.Profile
	lanes   []*Lane
	byKey   map[common.Address]*Lane

	lines     [order.Priorities]line
	timelines [order.Priorities]*period
	// deadlines holds the ready tickets that have one. forBlock, forPrice and forKeeper hold sleepers.
	deadlines                     *btree.BTreeG[deadline]
	forBlock, forPrice, forKeeper *btree.BTreeG[*Ticket]
	// wakesMore means that forBlock may still hold some whose block has come.
	wakesMore bool
	// silent holds the tickets that may be recalled.
	silent *tickets
	// standby holds the sleepers whose retries are due.
	standby standby
	// named holds the exclusive orders that name their signer. They are next looked at when it is namedAt.
	named   *tickets
	namedAt time.Duration
	// naming holds all the orders that name their signer.
	naming      *tickets
	review      review
	sweeps      struct{ named, naming, silent, mended, ofKind sweep }
	sleeping    map[wire.Obstacle]int
	takenRoom   takenRoom
	quarantine  quarantine
	failing     failingLine
	asideChecks asideChecks
	crowds      crowds
	rehearsals  rehearsals
	unanswered  unanswered
	holding     holding
	vanguard    vanguard
	headStart   headStart
	// mendedAt is when the orders of a source that had mended were last woken.
	mendedAt time.Duration
	unfed    unfed
	// unfedOf counts the sleepers for each set of sources.
	unfedOf   unfedCounts
	functions functions
	// common says until when each such revert counts as that.
	common map[commonRevert]time.Duration

	carrying     carrying
	openCarriers [order.Priorities][]openCarrier

	// Policy, unless nil, says which orders are guarded.
	Policy *policy.Rules
	// Ceiling is the configured one for calls, or zero if that is not known.
	Ceiling uint64
	market  market
	timer   blockTimer
	offer   offer
	meter   meter
	uptake  uptake
	// offered are the prices for the next block. They have only risen since pricedAt.
	offered  wire.Prices
	pricedAt time.Duration
	pacing
}

// Chain returns a chain's queue.
func (s *Scheduler) Chain(id uint64) *Chain {
	c := s.chains[id]
	if c == nil {
		c = &Chain{
			id: id, ledger: s.ledger, shards: s.shards, byKey: map[common.Address]*Lane{}, sleeping: map[wire.Obstacle]int{}, unfedOf: unfedCounts{}, pacing: pacing{window: firstWindow, gasWindow: gasWindow{shards: s.shards}},
			named:     ledger.NewTree((*Ticket).older),
			naming:    ledger.NewTree(func(t, u *Ticket) bool { return t.rank < u.rank }),
			silent:    ledger.NewTree((*Ticket).recalledSooner),
			deadlines: ledger.NewTree(deadline.before),
			forBlock:  ledger.NewTree(by(func(t *Ticket) uint64 { return t.nap.block })),
			forKeeper: ledger.NewTree((*Ticket).older),
			carrying:  carrying{books: map[bookID]*book{}, sizes: newSizes()},
			failing:   newFailingLine(),
			standby:   newStandby(),
			forPrice:  ledger.NewTree(by(func(t *Ticket) uint64 { return ^t.nap.price })),
		}
		for i := range c.lines {
			c.lines[i] = newLine()
		}
		s.chains[id], s.listed = c, append(s.listed, c)
	}
	return c
}

// Track gives a chain its state in the ledger and its profile, both of which may go on changing.
func (s *Scheduler) Track(state *order.Chain, profile *chain.Profile) *Chain {
	c := s.Chain(state.ID)
	c.state, c.profile, c.market = state, profile, newMarket(profile, state.Debt)
	c.timer = blockTimer{configured: profile}
	c.offer, c.pricedAt = savedOffer(&state.Debt, profile, s.now.Monotonic), s.now.Monotonic
	c.meter.refill(&c.market)
	return c
}

func (c *Chain) lane(signer common.Address) *Lane { return c.byKey[signer] }

func (c *Chain) ready() (count int) {
	for i := range c.lines {
		count += c.lines[i].ready
	}
	return count
}

// Empty reports whether no order is due.
func (c *Chain) Empty() bool {
	return c.ready()+c.out+c.forBlock.Len()+c.forPrice.Len()+len(c.review.left) == 0
}

// mined learns from a slot that a new block has used.
func (c *Chain) mined(o *order.Order, now time.Duration) {
	c.meter.ownGas += float64(o.Inclusion.GasUsed)
	c.noteUptake(o)
	if ln := c.lane(o.Signer); ln != nil {
		ln.movedIn, ln.movedAt, ln.flowing = o.Inclusion.Block.Number, now, true
	}
	if outcome := o.Inclusion.Outcome; o.IsCarrier() && outcome == order.CallSucceeded {
		c.carrying.mined(o, now)
	} else if outcome == order.CallSucceeded || outcome == order.CallReverted {
		c.functions.mined(o)
	}
	c.offer.mined(o, c.offered.Tip[order.Normal], &c.market, now)
}

// after returns the market once the loads of the blocks between two numbers have been seen.
func (c *Chain) after(loads []wire.Load, from, to uint64, each func(*market)) market {
	m := c.market
	if c.offered.Block == m.last.Block && m.known() {
		m.Tip, m.UrgentTip = c.offered.Tip[order.Normal], c.offered.Tip[order.Urgent]
	}
	for i := range loads {
		if load := &loads[i]; (load.Block > from || !m.known()) && load.Block <= to {
			m.see(load)
			each(&m)
		}
	}
	return m
}

// DebtAfter returns what to commit with the blocks that have these loads, or nil.
func (c *Chain) DebtAfter(loads []wire.Load) *order.Debt {
	if len(loads) == 0 {
		return nil
	}
	debt := c.after(loads, c.state.Cursor.Number, loads[len(loads)-1].Block, func(*market) {}).Debt
	c.offer.save(&debt)
	return &debt
}

// Followed takes the loads of an observation that has been applied. The chain's cursor was at from
// before it, so the blocks that it repeats, or that the ledger did not take, count for nothing.
func (s *Scheduler) Followed(c *Chain, loads []wire.Load, from uint64, now Clock) {
	s.now = now
	seen := 0
	c.market = c.after(loads, from, c.state.Cursor.Number, func(m *market) {
		seen++
		c.profile = c.timer.see(&m.last)
		m.profile = c.profile
		c.meter.refill(m)
		c.offer.saw(m)
	})
	if seen > 0 {
		c.meter.ownGas = 0
		c.measureUptake(seen, now.Monotonic)
		c.priceAnew(now.Monotonic)
	}
	s.wakeForBlock(c)
}

// noteIdling takes a long time without a block for an empty one, on a chain that makes none, and reports whether
// that changed the tips. Otherwise they would keep out the very transactions that could bring a cheaper block.
func (s *Scheduler) noteIdling(c *Chain) bool {
	if !c.market.known() || c.profile.EmptyBlocks || s.now.Monotonic-c.pricedAt < c.profile.MaxHeadAge {
		return false
	}
	former := c.offered
	c.market.idle = true
	c.priceAnew(s.now.Monotonic)
	s.wakeForBlock(c)
	return c.offered != former
}

func (c *Chain) priceAnew(now time.Duration) {
	c.offered, c.pricedAt = wire.Prices{}, now
	c.offer.review(&c.market, now)
	c.reprice(c.survey(), now)
}

// reprice raises the tips to what the gas that we now want needs.
func (c *Chain) reprice(u usage, now time.Duration) {
	if !c.market.known() {
		return
	}
	c.market.ceiling = c.state.Ceilings.Lower(order.Ceilings{Call: c.Ceiling}).Call
	c.reviewTrial(now)
	prices := c.withOffer(c.market.prices(c.inSight(u)))
	if prices.Tip[order.Normal] < c.offered.Tip[order.Normal] { // It has had to beat a bid.
		prices.Enough = 0
	}
	for p, tip := range c.offered.Tip {
		prices.Tip[p] = max(prices.Tip[p], tip)
	}
	c.offered = c.market.under(prices)
	c.priceTrial()
}

// inSight is the gas that all shards want mined.
func (c *Chain) inSight(u usage) float64 {
	return u.gas + float64(c.ready())*c.functions.typical() + c.meter.otherShardsGas
}

// Suggest takes the tip that the chain's endpoints suggest.
func (c *Chain) Suggest(tip uint64) { c.offer.suggest(tip, &c.market, c.pricedAt) }

// Prices returns what the chain's lanes are to offer.
func (c *Chain) Prices() wire.Prices { return c.offered }

// price is what a normal order must be able to pay for a gas.
func (c *Chain) price() uint64 { return c.market.feeToMeet() + c.offered.Tip[order.Normal] }

// timeFor estimates how long a priority needs for this many orders.
func (c *Chain) timeFor(orders int, p order.Priority) time.Duration {
	if !c.market.known() {
		return 0
	}
	blocks := c.market.blocksFor(float64(orders)*c.functions.typical()/c.meter.share, p)
	if places := min(c.profile.MaxInFlight, len(c.lanes)*c.laneWindow()); places > 0 {
		blocks = max(blocks, float64(c.slotsFor(orders))/float64(places))
	}
	return time.Duration(blocks * float64(c.profile.BlockTime))
}

func (c *Chain) laneWindow() int {
	if c.state.Window != 0 {
		return int(c.state.Window)
	}
	return c.profile.MaxInFlightPerSigner
}
