package schedule

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/kestrel-perps/kestrel/internal/contracts"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// A guarded batch is filled like any other, by priority and fair share. It is then cut into carriers. See journal/carriers.md.

const (
	// A full carrier's members use one part in carrierPart of a block, and at most mostCarrierGas.
	carrierPart, mostCarrierGas = 8, 5e6
	// Nor do they use over one part in maxGasPart of max_gas, so that the largest of mixedSizes fits with its headroom.
	maxGasPart = 3
	// carrierBytes lets two carriers into a block of Arbitrum, or more if their members share conditions.
	carrierBytes = 45_000
	// An enforced condition counts for one part in enforcedPart of its bytes.
	enforcedPart = 4
	// usualFeedBytes is what a feed is expected to add to those. Only the lane learns the truth.
	usualFeedBytes = 1500
	// An order waits for company for one part in companyPart of a block, at most.
	companyPart = 4
	// An order is thrifty if its max_fee allows less than thriftyRise times today's price. It would keep its carrier from being bumped.
	thriftyRise = 8
)

// mixedSizes are the multiples of a full carrier that a backlog's batches get in turn. The large ones save gas and calls,
// and the small ones fill the ends of blocks. See journal/filling-blocks-with-carriers.md.
var mixedSizes = [...]float64{1.75, 1.25, 1.75, 0.5}

// carrying is a chain's account of its guarded orders.
type carrying struct {
	// ready counts the batched tickets that are.
	ready  int
	books  map[bookID]*book
	traits traits
	// leftAt is when a guarded batch was last handed out, and wakeAt when the next wait for company ends.
	leftAt, wakeAt time.Duration
	// mixed counts the batches that have had one of mixedSizes.
	mixed int
	// dealt is as in wire.Work.
	dealt uint64
	// last is the carrier that was last signed. The changes of its members follow its own.
	last *order.Order
	// receipts is what mined carriers have used, against what their members did in simulation.
	receipts usedPart
	sizes    sizes
}

// carrierGas returns what the members of a full carrier use.
func (c *Chain) carrierGas() float64 {
	most := float64(mostCarrierGas)
	if c.Policy != nil && c.Policy.MaxGas != 0 {
		most = min(most, float64(c.Policy.MaxGas)/maxGasPart)
	}
	if !c.market.known() {
		return most
	}
	return min(c.market.Limit/carrierPart, most)
}

// slotsFor returns how many slots so many of the ready orders need.
func (c *Chain) slotsFor(orders int) int {
	batched := orders * c.carrying.ready / max(c.ready(), 1)
	return orders - batched + int(math.Ceil(float64(batched)*min(c.functions.typical()/c.carrierGas(), 1)))
}

// companyUntil returns how long a ticket that would begin a batch waits for others to share its carrier. The first in a while does not.
func (c *Chain) companyUntil(t *Ticket, now Clock) time.Duration {
	patience := c.profile.BlockTime / companyPart
	if t.batched && t.priority() != order.Urgent && c.gasWindow.isFull() { // The end of any batch may end that sooner.
		return now.Monotonic + patience
	}
	holdsUpLow := t.priority() == order.Normal && c.lines[order.Low].ready > 0
	if !t.batched || t.priority() == order.Urgent || holdsUpLow || float64(c.carrying.ready)*c.expected(t) >= c.carrierGas() {
		return 0
	}
	until := min(c.carrying.leftAt, t.due) + patience
	if c.profile.SlowBlocks() { // No saving is worth such a block.
		until = min(until, now.Monotonic+c.leastWait(now)-patience)
	}
	return until
}

// passesGasWindow reports whether a batch of carriers has begun although that is full. Only urgent orders may, so it takes no others.
func (f *filling) passesGasWindow() bool {
	return len(f.tickets) > 0 && f.tickets[0].batched && f.lane.chain.gasWindow.isFull()
}

// awaitsCompany reports whether such a ticket waits now, and notes until when.
func (c *Chain) awaitsCompany(t *Ticket, now Clock) bool {
	k, until := &c.carrying, c.companyUntil(t, now)
	if until > now.Monotonic && (k.wakeAt <= now.Monotonic || until < k.wakeAt) {
		k.wakeAt = until
	}
	return until > now.Monotonic
}

// allAwaitCompany returns until when no ready order would begin a batch, or zero.
func (c *Chain) allAwaitCompany(now Clock) (until time.Duration) {
	if c.carrying.ready < c.ready()+c.sleeping[wire.ForLane] {
		return 0
	}
	until = never
	for i := range c.lines {
		if t := c.lines[i].front(); t != nil {
			until = min(until, c.companyUntil(t, now))
		}
	}
	return until
}

// beginCarriers makes an empty batch a guarded one. If its first order is batched, what limited its orders then limits its carriers.
func (f *filling) beginCarriers(first *Ticket) {
	f.guard = first.guard
	if !first.batched {
		return
	}
	c := f.lane.chain
	largest := f.carrierGas
	if c.backlog && first.priority() != order.Urgent {
		largest *= slices.Max(mixedSizes[:])
		f.carrierGas *= mixedSizes[c.carrying.mixed%len(mixedSizes)]
		c.carrying.mixed++
	}
	inWindow := max(math.Floor(c.gasWindow.most()/gasWindowParts/largest), f.laneShare(first))
	carriers := min(max(min(math.Floor(f.gasLimit/largest), inWindow), 1), float64(f.limit))
	f.limit, f.gasLimit = c.room(f.usage.working), carriers*f.carrierGas
}

// laneShare returns how many carriers of orders like the first each lane must take, for all together to fill the gas window.
// That grows only while it is full, so a few lanes would otherwise keep to one carrier each. See journal/where-the-time-goes.md.
func (f *filling) laneShare(first *Ticket) float64 {
	c := f.lane.chain
	lanes := f.usage.working
	if c.reserved != nil {
		lanes--
	}
	each := f.carrierGas / c.expected(first) * (&batch{tickets: []*Ticket{first}}).simulatedGas()
	return math.Ceil(c.gasWindow.most() / float64(max(lanes, 1)) / each)
}

// expected is the gas that an unsigned order will likely use.
func (c *Chain) expected(t *Ticket) float64 {
	if !t.guarded() {
		return c.functions.expected(t)
	}
	return c.carrying.receipts.of(c.functions.asMember(t.order.Spec))
}

// carrierSigned takes a new carrier.
func (c *Chain) carrierSigned(o *order.Order, now time.Duration) {
	c.carrying.last = o
	if c.lane(o.Signer) != nil {
		c.lane(o.Signer).signed(o, c.carrying.receipts.of(simulatedGas(o.Manifest)), now)
	}
}

// justCarried reports whether a member's slot is that of the carrier that was just signed, and not an earlier try's.
func (c *Chain) justCarried(o *order.Order) bool {
	return c.carrying.last != nil && c.carrying.last.ID == o.Seat.Carrier && o.State == order.Sent && o.Failure == nil
}

// memberSigned learns from such a member, and returns the gas that it will likely use. A limit that had no trial teaches
// nothing, or one that is too high would be handed on for ever.
func (c *Chain) memberSigned(o *order.Order, sparesTrial bool) float64 {
	member, known := &c.carrying.last.Manifest.Members[o.Seat.Place], c.functions.of(o.Spec)
	if o.Spec.GasLimit == 0 && (!sparesTrial || o.Seat.RunsFirst()) {
		known.carriedLimit = member.Gas - member.Raise
	}
	gas := c.carrying.receipts.of(member.Uses)
	smooth(&known.carried, float64(member.Uses))
	smooth(&c.functions.mean, gas)
	return gas
}

// mined learns from a carrier's receipt.
func (k *carrying) mined(o *order.Order, now time.Duration) {
	k.sizes.mined(o, now)
	simulated := float64(simulatedGas(o.Manifest))
	smooth(&k.receipts.used, max(float64(o.Inclusion.GasUsed), simulated*4/5)) // Refunds take at most a fifth. One that came too late says nothing of the next.
	smooth(&k.receipts.limit, simulated)
}

func simulatedGas(m *order.Manifest) (gas uint64) {
	for i := range m.Members {
		gas += m.Members[i].Uses
	}
	return gas
}

func memberBytes(spec *order.Spec) int {
	size := contracts.MemberBytes + len(spec.Call.Data)
	for condition := range spec.Conditions() {
		bytes := contracts.ConditionBytes + len(condition.Probe.Data)
		if condition.Enforced { // It is in no transaction, but all of a carrier's must fit one simulation.
			bytes /= enforcedPart
		}
		size += bytes
	}
	return size
}

// class says which of a batch's orders may share a carrier. Within a priority, the least get the first nonces.
type class uint8

const (
	// survivor has been set back again and again by changes of other orders.
	survivor class = iota
	ordinary
	thrifty
	// solitary rides alone.
	solitary
)

func (t *Ticket) class() class {
	spec := t.order.Spec
	switch gas := cmp.Or(spec.GasLimit, t.gasLimit, t.chain.functions.gasLimit(t)); {
	case !t.batched || t.ridesAlone():
		return solitary
	case t.survived > 1:
		return survivor
	case !spec.MaxFee.IsZero() && t.overhead().PriceWithin(&spec.MaxFee, max(gas, 1)).Float64() < thriftyRise*float64(t.chain.price()):
		return thrifty
	}
	return ordinary
}

// rider is a ticket of a batch that is being cut.
type rider struct {
	*Ticket
	item  wire.Item
	class class
	feeds string
	book  int
}

// cut orders a guarded batch by priority, class, feed and book, and divides it into carriers of about equal gas. It is the filling's own, or was split off that.
func (f *filling) cut(b *batch, now time.Duration) *batch {
	if !b.tickets[0].guarded() {
		return b
	}
	riders, books := make([]rider, len(b.items)), map[*book]int{}
	for i, t := range b.tickets {
		book := t.fellows()
		books[book] = cmp.Or(books[book], i+1)
		riders[i] = rider{t, b.items[i], t.class(), idsOf(t.order.Spec), books[book]}
	}
	slices.SortStableFunc(riders, func(a, b rider) int {
		survivorsFirst := cmp.Compare(min(a.class, ordinary), min(b.class, ordinary))
		return cmp.Or(survivorsFirst, cmp.Compare(rankOf(a.priority()), rankOf(b.priority())), cmp.Compare(a.class, b.class),
			cmp.Compare(a.feeds, b.feeds), cmp.Compare(b.failedBehind, a.failedBehind), cmp.Compare(a.book, b.book))
	})
	each := b.gas / max(math.Round(b.gas/f.carrierGas), 1)
	most := f.lane.chain.carrying.sizes.most(now)
	most[inBytes] = min(most[inBytes], carrierBytes)
	gas, load, seats := 0.0, size{}, 0
	for i, r := range riders {
		adds := size{inBytes: memberBytes(r.order.Spec), inGas: int(f.lane.chain.functions.asMember(r.order.Spec))}
		if r.feeds != "" && (i == 0 || r.feeds != riders[i-1].feeds) {
			adds[inBytes] += usualFeedBytes
		}
		full := gas >= each || load.plus(adds).exceeds(most) || i > 0 && b.carriers[len(b.carriers)-1] >= min(seats, r.mostCompany())
		if i == 0 || full || !r.mayFollow(&riders[i-1]) {
			b.carriers, gas, load, seats = append(b.carriers, 0), 0, size{}, f.lane.chain.carrying.sizes.seats(now)
		}
		b.tickets[i], b.items[i], gas, load, seats = r.Ticket, r.item, gas+r.expected, load.plus(adds), min(seats, r.mostCompany())
		b.carriers[len(b.carriers)-1]++
	}
	f.usage.orders -= b.sharing()
	f.lane.chain.carrying.leftAt = now
	return b
}

// split takes a verdict. One member can keep its whole carrier from being simulated, so after a second try they go on in ever smaller batches.
func (t *Ticket) split(verdict *wire.Verdict, batchSize int) {
	t.company = 0
	if verdict.Shared && t.naps > 0 {
		t.company = max(batchSize/2, 1)
	}
}

func rankOf(p order.Priority) int { return slices.Index(serviceOrder[:], p) }

// sharing counts the batch's orders that need no slot of their own.
func (b *batch) sharing() int {
	if b.carriers == nil {
		return 0
	}
	return len(b.items) - len(b.carriers)
}

// slots returns how many the batch needs.
func (b *batch) slots() int { return len(b.items) - b.sharing() }
