package schedule

import (
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/internal/chain/halving"
	"github.com/kestrel-perps/kestrel/internal/order"
)

// A chain may refuse or ignore a transaction over some size, and no header shows that. So a carrier that blocks leave out for no
// known cause is taken for a misfit, and carriers are half its size meanwhile. The limit is learnt only if every one of its members then
// gets mined, which one that no miner takes never does. See journal/halving.md.

const (
	// A misfit counts for misfitLasts after a block last left it out, or for misfitBlocks if that is longer. Its members may have to be
	// parted twice.
	misfitLasts, misfitBlocks = 15 * time.Second, 6
	// sizeStep is how long a new limit holds, and how long it then takes for each doubling.
	sizeStep = 30 * time.Second
	// noopArrivesWithin is how long a no-op may need from the block on which it is priced to a miner, with a remote key and distant nodes.
	noopArrivesWithin = 2 * time.Second
	// topRung is the most members of a carrier that feels its way up.
	topRung = 64
	// reviewPeriod is how often the unmined carriers are looked at.
	reviewPeriod = 100 * time.Millisecond
)

// The measures of a carrier. Nothing shows which of them a chain minds.
const (
	inBytes = iota
	inGas
	measures
)

// size is a carrier's calldata, and the gas that its members used in their check.
type size [measures]int

func (s size) plus(t size) size { return size{s[inBytes] + t[inBytes], s[inGas] + t[inGas]} }

func (s size) exceeds(most size) bool { return s[inBytes] > most[inBytes] || s[inGas] > most[inGas] }

// wellOver reports whether s is nearer to twice a limit than to the limit. A carrier's size is only estimated when it is made.
func (s size) wellOver(most size) bool {
	return size{s[inBytes] * 2 / 3, s[inGas] * 2 / 3}.exceeds(most)
}

// sizes is what a chain has shown of how large a carrier it takes.
type sizes struct {
	limits [measures]halving.Limit
	// width is the limit on a carrier's gas limit.
	width   halving.Limit
	misfits []misfit
	// learntIn is the block in which a limit last fell.
	learntIn uint64
	// rung is the most members of the next carrier, while a replaced misfit counts.
	rung int
	// noted has each lane's last misfit, which counts only once.
	noted map[common.Address]order.ID
	// minedTo has, for each lane, one past the last carrier that a reorg has undone.
	minedTo map[common.Address]order.Nonce
	// reviewAt is when the unmined carriers are next looked at.
	reviewAt time.Duration
}

// misfit is a carrier that may be too large.
type misfit struct {
	size
	id           order.ID
	since, until time.Duration
	// tip is the most at which a block has left it out. Members that are mined at more show nothing of its size.
	tip uint64
	// unmined are its members that no smaller carrier has brought into a block yet.
	unmined map[order.ID]bool
	// replaced means that blocks took its no-op promptly.
	replaced bool
}

func newSizes() sizes {
	return sizes{
		noted: map[common.Address]order.ID{}, minedTo: map[common.Address]order.Nonce{},
		limits: [measures]halving.Limit{halving.New(sizeStep), halving.New(sizeStep)}, width: halving.New(sizeStep),
	}
}

func sizeOf(carrier *order.Order) size {
	return size{inBytes: len(carrier.Spec.Call.Data), inGas: int(simulatedGas(carrier.Manifest))}
}

func (s *sizes) learnt(now time.Duration) size {
	return size{s.limits[inBytes].Most(now), s.limits[inGas].Most(now)}
}

// most returns the size of the largest carrier to make now.
func (s *sizes) most(now time.Duration) size {
	most := s.learnt(now)
	for m := range most {
		for i := range s.misfits {
			if f := &s.misfits[i]; now < f.until && !s.limits[m].Took(f.size[m], f.since) {
				most[m] = min(most[m], halving.Half(f.size[m]))
			}
		}
	}
	return most
}

// mined takes a carrier that a block has taken. If that is a misfit, its own size refutes it.
func (s *sizes) mined(carrier *order.Order, now time.Duration) {
	members, mined := carrier.Manifest.Members, sizeOf(carrier)
	for m := range s.limits {
		s.limits[m].Passed(mined[m], now)
	}
	s.width.Passed(widthOf(carrier), now)
	s.misfits = slices.DeleteFunc(s.misfits, func(f misfit) bool {
		if now >= f.until {
			return true
		}
		if carrier.Newest().Fees.Tip > f.tip {
			return false
		}
		for i := range members {
			delete(f.unmined, members[i].Order)
		}
		if len(f.unmined) > 0 {
			return false
		}
		for m := range s.limits {
			if s.limits[m].Halve(f.size[m], f.since, now) {
				s.learntIn = carrier.Inclusion.Block.Number
			}
		}
		return true
	})
}

// FollowCarrier takes a change of any order, and looks for a carrier that a reorg has undone, or whose no-op a block has taken.
func (c *Chain) FollowCarrier(old, o *order.Order) {
	switch s := &c.carrying.sizes; {
	case old == nil || !o.IsCarrier():
	case old.Inclusion != nil && o.Inclusion == nil && old.Inclusion.Outcome != order.NoopMined:
		s.minedTo[o.Signer] = max(s.minedTo[o.Signer], o.Nonce+1)
	case old.Inclusion == nil && o.Inclusion != nil && o.Inclusion.Outcome == order.NoopMined:
		c.noopMined(o)
	}
}

// noopMined takes a carrier whose no-op a block has taken. That has next to no size, so if blocks left it out too, size was not their reason.
func (c *Chain) noopMined(carrier *order.Order) {
	s := &c.carrying.sizes
	i := slices.IndexFunc(s.misfits, func(f misfit) bool { return f.id == carrier.ID })
	if i < 0 {
		return
	}
	allowed := c.trialBlocks() + uint64(noopArrivesWithin/c.profile.BlockTime)
	wasLeftOut := func(a order.Attempt) bool {
		return a.Kind == order.Noop && carrier.Inclusion.Block.Number > a.Checked.Number+allowed
	}
	if slices.ContainsFunc(carrier.Attempts, wasLeftOut) {
		s.misfits = slices.Delete(s.misfits, i, i+1)
	} else {
		s.misfits[i].replaced, s.rung = true, 1
	}
}

// seats returns how many members the next carrier may have. After a misfit's no-op they are one, two, four and so on, so that blocks show
// the limit in one round, however low it is.
func (s *sizes) seats(now time.Duration) int {
	if s.rung > topRung || !s.hasReplaced(now) {
		return halving.None
	}
	s.rung *= 2
	return s.rung / 2
}

func (s *sizes) hasReplaced(now time.Duration) bool {
	return slices.ContainsFunc(s.misfits, func(f misfit) bool { return f.replaced && now < f.until })
}

// MindsSizes reports whether the chain has lately taken something small where it ignored a carrier: its halves, or its no-op.
func (c *Chain) MindsSizes(now time.Duration) bool {
	s := &c.carrying.sizes
	isLimited := s.learnt(now) != size{halving.None, halving.None}
	return isLimited && c.limitStands() || s.hasReplaced(now)
}

// limitStands reports whether the misfit that taught the limit has had its blocks to be mined after all, as one is that was only unlucky.
func (c *Chain) limitStands() bool {
	return c.state.Cursor.Number >= c.carrying.sizes.learntIn+c.trialBlocks()
}

// IsCatchingUpWithTips reports whether endpoints suggest more than a call first offered, and so many blocks have yet to see it at twice that.
func (c *Chain) IsCatchingUpWithTips(o *order.Order, blocks uint64) bool {
	return c.offer.suggested > o.Attempts[0].Fees.Tip && !slices.ContainsFunc(o.Attempts, func(a order.Attempt) bool {
		return a.Fees.Tip/2 >= c.offer.suggested && a.Checked.Number+blocks <= c.state.Cursor.Number
	})
}

// HurryWithin returns how near its deadline an order is in a hurry.
func (c *Chain) HurryWithin() time.Duration { return timeToRaise(c.profile) }

// ExpiresBetween reports whether a ready order has a deadline within a span.
func (c *Chain) ExpiresBetween(from, to order.Time) (found bool) {
	c.deadlines.Ascend(deadline{at: from}, func(d deadline) bool {
		found = d.at < to
		return false
	})
	return found
}

// WasMined reports whether a carrier is unmined only since a reorg. It is then missing from the pools, whatever its size.
func (c *Chain) WasMined(carrier *order.Order) bool {
	return carrier.Nonce < c.carrying.sizes.minedTo[carrier.Signer]
}

// HadRoomFor reports whether the newest block had the gas for a call, and its price met the market.
func (c *Chain) HadRoomFor(call *order.Attempt) bool {
	last := &c.market.last
	return c.profile.Spare(last.GasUsed, last.GasLimit) >= call.Fees.Limit() && call.Fees.Cap >= last.BaseFee+min(call.Fees.Tip, c.offered.Tip[order.Normal])
}

// BlocksSinceMove returns how many have come since the lane's first open slot became that.
func (ln *Lane) BlocksSinceMove() int {
	return int(max(ln.chain.state.Cursor.Number, ln.movedIn) - ln.movedIn)
}

// SinceMove returns how long ago a block last used one of the lane's slots.
func (ln *Lane) SinceMove(now time.Duration) time.Duration { return now - ln.movedAt }

// NoteMisfit takes a carrier of several members, which blocks that had room for it have left out.
func (c *Chain) NoteMisfit(carrier *order.Order, now time.Duration) {
	s, until := &c.carrying.sizes, now+max(misfitLasts, misfitBlocks*c.profile.BlockTime)
	if i := slices.IndexFunc(s.misfits, func(f misfit) bool { return f.id == carrier.ID }); i >= 0 {
		s.misfits[i].tip, s.misfits[i].until = c.ignoredTip(carrier), until
	}
	if s.noted[carrier.Signer] == carrier.ID {
		return
	}
	s.noted[carrier.Signer] = carrier.ID
	f := misfit{size: sizeOf(carrier), since: now, until: until, unmined: map[order.ID]bool{}}
	f.id, f.tip = carrier.ID, c.ignoredTip(carrier)
	for i := range carrier.Manifest.Members {
		f.unmined[carrier.Manifest.Members[i].Order] = true
	}
	s.misfits = append(slices.DeleteFunc(s.misfits, func(old misfit) bool { return now >= old.until }), f)
}

func (c *Chain) ignoredTip(carrier *order.Order) (tip uint64) {
	for i := range carrier.Attempts {
		if call := &carrier.Attempts[i]; i == 0 || call.Checked.Number < c.state.Cursor.Number {
			tip = max(tip, call.Fees.Tip)
		}
	}
	return tip
}

// SizesDue reports whether it is time to look at the unmined carriers again.
func (c *Chain) SizesDue(now time.Duration) bool {
	s := &c.carrying.sizes
	if now < s.reviewAt {
		return false
	}
	s.reviewAt = now + reviewPeriod
	return true
}

// KnownTooLarge reports whether a carrier is well over a limit that the chain has shown.
func (c *Chain) KnownTooLarge(carrier *order.Order, now time.Duration) bool {
	return sizeOf(carrier).wellOver(c.carrying.sizes.learnt(now)) && c.limitStands()
}

// MayBeTooLarge reports whether a carrier is larger than any that would be made now.
func (c *Chain) MayBeTooLarge(carrier *order.Order, now time.Duration) bool {
	return sizeOf(carrier).exceeds(c.carrying.sizes.most(now))
}
