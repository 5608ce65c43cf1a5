package schedule

import (
	"cmp"
	"time"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/order"
)

// An order that would expire before a raise could show what miners want is in a hurry. While there is one, every order offers the endpoints'
// suggestion as far as it can. If blocks with room still take no call of ours, that offer is multiplied, in time for the order that waits.

const (
	// The offer rises and falls by hurryStep, and never passes maxHurry times what it would be without that, unless the endpoints ask for more.
	hurryStep, maxHurry = 4, 64
	// It rises once a call has waited for hurryBlocks, and for a part in hurryTries of the life that it had left.
	hurryBlocks, hurryTries = 2, 4
	// An order with testBlocks to live has time to be passed over and raised again.
	testBlocks = 5
)

type hurry struct {
	// suggested is the endpoints' tip. It counts until until, and active says whether that is still to come.
	suggested uint64
	until     time.Duration
	active    bool
	// heard is the last suggestion, taken or not.
	heard uint64
	own   ownTips
	// lowest is the least suggestion of this term. A rise from it is not tested before testsFrom, for the sake of orders that have no time for that.
	lowest    uint64
	testsFrom time.Duration
	// steps is how often the offer has been multiplied. One is taken back at fallsAt, which is life after the last change.
	// worked means that a call has been mined since, and fell that it was a fall from an offer that had worked.
	steps         int
	fallsAt, life time.Duration
	worked, fell  bool
	// proven is the tip of the last call that was mined, if that was its first offer, and provenAt when.
	proven   uint64
	provenAt time.Duration
	// waiting, if set, is the first call in a hurry that was signed since any was mined.
	waiting *hurriedCall
}

// ownTips bounds what endpoints may echo: the tips that we have offered above their suggestion. One is forgotten once
// they have shown no echo a while after it, or else after maxFloorLife.
type ownTips struct {
	// recent is the highest since the last turn, and highest since the one before. The next is due at turnAt.
	highest, recent uint64
	turnAt          time.Duration
	// faded means that the last suggestion since that turn was no echo.
	faded bool
}

func (o *ownTips) review(p *chain.Profile, now time.Duration) {
	if now >= o.turnAt && o.faded || now >= o.turnAt+maxFloorLife || o.highest == 0 {
		*o = ownTips{highest: o.recent, turnAt: now + firstFloorLife(p)}
	}
}

// hurriedCall has waited since a time and a block at the present offer.
type hurriedCall struct {
	since, patience, expires time.Duration
	block                    uint64
	// heard is what the endpoints suggested when it was signed.
	heard uint64
}

// hurrySavedFrom is the version from which the log holds a multiplied offer, so that it outlasts a term.
const hurrySavedFrom = 5

// save adds to a debt what a new leader could not tell from the endpoints' echo.
func (h *hurry) save(d *order.Debt) {
	d.Suggested, d.Highest, d.Steps = 0, 0, 0
	if h.own.highest != 0 {
		d.Suggested, d.Highest, d.Steps = h.suggested, h.own.highest, uint8(h.steps)
	}
}

func savedHurry(d *order.Debt, p *chain.Profile, now time.Duration) hurry {
	if d.Highest == 0 {
		return hurry{}
	}
	life := firstFloorLife(p)
	return hurry{suggested: d.Suggested, own: ownTips{highest: d.Highest, turnAt: now + life}, steps: int(d.Steps), life: life, fallsAt: now + life}
}

// noteHurry looks for a due order that is in a hurry.
func (c *Chain) noteHurry(now Clock) {
	needed := timeToRaise(c.profile)
	if first, ok := c.deadlines.Min(); ok && first.at.Sub(now.Wall) < needed {
		c.hurry.until, c.hurry.active = now.Monotonic+needed, true
	}
}

// suggest takes no rise that a tip of ours can account for. Offering it would hold the suggestion up for ever.
func (h *hurry) suggest(tip uint64) {
	h.lowest = min(cmp.Or(h.lowest, h.suggested, tip), tip)
	rose := h.suggested != 0 && tip > h.suggested
	if h.heard, h.own.faded = tip, !rose || tip > h.own.highest; !h.own.faded {
		return
	}
	if h.suggested = tip; rose {
		h.steps = 0 // It has passed the multiplied offer, and may be the echo of another shard's.
	}
}

// offered takes a tip of ours, of any kind.
func (h *hurry) offered(tip uint64) {
	if tip > h.suggested {
		h.own.highest, h.own.recent = max(h.own.highest, tip), max(h.own.recent, tip)
	}
}

func (h *hurry) signed(o *order.Order, m *market, now Clock) {
	if o.Deadline != 0 && o.Deadline.Sub(now.Wall) < testBlocks*m.profile.BlockTime {
		h.testsFrom = now.Monotonic + timeToRaise(m.profile)
	}
	if life := o.Deadline.Sub(now.Wall); h.active && h.waiting == nil && o.Deadline != 0 && life < timeToRaise(m.profile) {
		h.waiting = &hurriedCall{since: now.Monotonic, patience: life / hurryTries, expires: now.Monotonic + life, block: m.last.Block, heard: h.heard}
		if h.provenAt != 0 && now.Monotonic < h.provenAt+firstFloorLife(m.profile) && o.Attempts[0].Fees.Tip >= h.proven {
			h.waiting.since += h.waiting.patience // Such a tip has just been enough, so a wait is likelier to be chance.
		}
	}
}

// mined takes one of our calls.
func (h *hurry) mined(o *order.Order, now time.Duration) {
	if h.waiting, h.provenAt, h.worked = nil, 0, true; o.Attempts[0].Hash == o.Inclusion.Hash {
		h.proven, h.provenAt = o.Attempts[0].Fees.Tip, now
	}
}

// review follows a block.
func (h *hurry) review(m *market, now time.Duration) {
	switch h.active = now < h.until; {
	case now < h.fallsAt || m.TipFloor != 0: // A learnt floor would hide that a lower offer is too low, and then lapse.
	case h.steps > 0:
		h.steps, h.fallsAt, h.fell, h.worked = h.steps-1, now+h.life, h.worked, false
	case h.active && h.worked && now >= h.testsFrom && h.suggested/hurryStep > h.lowest:
		// Offering a rise holds it up, whoever's tip began it. So it falls like a step, and what was offered counts as ours.
		paid := h.suggested
		h.suggested, h.life = (paid-1)/hurryStep+1, max(h.life, firstFloorLife(m.profile))
		h.fallsAt, h.fell, h.worked = now+h.life, true, false
		h.offered(paid)
	default:
		h.life, h.fell = 0, false
	}
	h.own.review(m.profile, now)
	switch call := h.waiting; {
	case call == nil:
	case m.full() || m.firstCome():
		h.waiting = nil
	case m.last.Block >= call.block+hurryBlocks && now-call.since >= call.patience:
		// What endpoints have asked all along may be no echo after all, and the call has no time to get there by steps.
		asked := min(call.heard, h.heard, maxPrice)
		for first := true; first && h.factor() < maxHurry || h.multiplied(m) < asked; first = false {
			h.rise(m, now)
		}
		if call.since, call.block = now, m.last.Block; now >= call.expires {
			h.waiting = nil
		}
	}
}

// rise adds a step. One that undoes a fall lasts longer, since each fall puts an order at risk.
func (h *hurry) rise(m *market, now time.Duration) {
	if h.life = max(h.life, firstFloorLife(m.profile)); h.fell {
		h.life = min(h.life*floorLifeGrowth, maxFloorLife)
	}
	h.steps, h.fallsAt, h.fell, h.worked = h.steps+1, now+h.life, false, false
}

func (h *hurry) factor() float64 {
	factor := 1.0
	for range h.steps {
		factor *= hurryStep
	}
	return factor
}

// offer returns the tip that orders offer as far as they can, or zero.
func (h *hurry) offer(m *market) uint64 {
	switch {
	case !h.active || m.full() && !m.idle: // A full block has shown the real tip.
		return 0
	case h.steps == 0:
		return h.suggested
	}
	return h.multiplied(m)
}

func (h *hurry) multiplied(m *market) uint64 {
	base := max(h.suggested, m.leastAbove(0), 1)
	return min(times(base, h.factor()), max(times(base, maxHurry), h.heard))
}
