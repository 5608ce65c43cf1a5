package schedule

import (
	"time"

	"github.com/kestrel-perps/kestrel/internal/order"
)

// An order that would expire before a raise could show what miners want is in a hurry. While there is one, every order offers the endpoints'
// suggestion as far as it can. If blocks with room still take no call of ours, that offer is multiplied, in time for the order that waits.

const (
	// The offer rises and falls by hurryStep, and never passes maxHurry times what it would be without that, unless the endpoints ask for more.
	hurryStep, maxHurry = 4, 64
	// It rises once a call has waited for hurryBlocks, and for a part in hurryTries of the life that it had left.
	hurryBlocks, hurryTries = 2, 4
)

type hurry struct {
	// suggested is the endpoints' tip. It counts until until, and active says whether that is still to come.
	suggested uint64
	until     time.Duration
	active    bool
	// Until echoesUntil, unless that is zero, a higher suggestion may only be an echo of our multiplied offer, or of a no-op.
	// No echo is above highest, which is the most that we have offered meanwhile. heard is the last suggestion, taken or not.
	echoesUntil    time.Duration
	highest, heard uint64
	// Until noopUntil, unless that is zero, a no-op's echo may be yet to come.
	noopUntil time.Duration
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

// hurriedCall has waited since a time and a block at the present offer.
type hurriedCall struct {
	since, patience, expires time.Duration
	block                    uint64
	// heard is what the endpoints suggested when it was signed.
	heard uint64
}

// noteHurry looks for a due order that is in a hurry.
func (c *Chain) noteHurry(now Clock) {
	needed := timeToRaise(c.profile)
	if first, ok := c.deadlines.Min(); ok && first.at.Sub(now.Wall) < needed {
		c.hurry.until, c.hurry.active = now.Monotonic+needed, true
	}
}

// suggest takes no echo, which would be multiplied again, and then hold the tip up for ever.
func (h *hurry) suggest(tip uint64) {
	if h.heard = tip; h.echoesUntil != 0 && h.suggested != 0 && tip > h.suggested {
		if tip <= h.highest {
			return
		}
		h.steps = 0 // It has passed the multiplied offer, and may be the echo of another shard's.
	}
	if h.suggested = tip; h.steps == 0 && h.noopUntil == 0 {
		h.echoesUntil = 0
	}
}

// offered takes a tip that the endpoints may come to echo.
func (h *hurry) offered(tip uint64) {
	if h.echoesUntil == 0 {
		h.highest = 0
	}
	h.highest = max(h.highest, tip)
}

// attempted takes a transaction as it is signed, and again if it is mined. A no-op is raised blindly, so its tip says nothing of the market.
func (h *hurry) attempted(a *order.Attempt, m *market, now time.Duration) {
	if h.offered(a.Fees.Tip); a.Kind == order.Noop && a.Fees.Tip > h.suggested && m.profile != nil {
		h.echoesUntil, h.noopUntil = now+maxFloorLife, now+firstFloorLife(m.profile)
	}
}

func (h *hurry) signed(o *order.Order, m *market, now Clock) {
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
	default:
		h.life, h.fell = 0, false
	}
	if now >= h.noopUntil {
		h.noopUntil = 0
	}
	if h.steps > 0 {
		h.echoesUntil = now + maxFloorLife
	} else if now >= h.echoesUntil {
		h.echoesUntil = 0
	}
	switch call := h.waiting; {
	case call == nil:
	case m.full() || m.firstCome():
		h.waiting = nil
	case m.last.Block >= call.block+hurryBlocks && now-call.since >= call.patience:
		if h.factor() < maxHurry || h.multiplied(m) < min(call.heard, h.heard) {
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
	h.echoesUntil = now + maxFloorLife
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
	return times(max(h.suggested, m.leastAbove(0)), h.factor())
}
