package schedule

import (
	"time"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// An order that would expire before a raise could show what miners want is in a hurry. While there is one, every order offers one tip as far as it can.
// That offer rises with the endpoints' suggestion, and when blocks with room take no call. It falls to any tip of ours that is mined as it was
// first offered. Nodes suggest what was last paid, so only a lower tip can show that the offer is too high, and trial.go sees that one is tried.

const (
	// The offer is multiplied by hurryStep, up to maxHurry times what it would be without that, unless the endpoints ask for more.
	hurryStep, maxHurry = 4, 64
	// That is done once a call has waited for hurryBlocks, and for a part in hurryTries of the life that it had left.
	hurryBlocks, hurryTries = 2, 4
	// echoMargin allows for nodes that suggest somewhat more than was paid.
	echoMargin = 2
	// hurrySavedFrom is the version from which the log holds the offer, so that it outlasts a term.
	hurrySavedFrom = 5
)

type hurry struct {
	// tip is the offer. It counts until until, and active says whether that is still to come.
	tip    uint64
	until  time.Duration
	active bool
	// heard is the endpoints' last suggestion, and suggested as much of it as is believed. That is never over tip.
	heard, suggested uint64
	own              ownTips
	// leaptAt is the last block that may be older than the offer's last leap, and so says nothing against it.
	leaptAt uint64
	// proven is the tip of the last call that was mined, if that was its first offer, and provenAt when.
	proven   uint64
	provenAt time.Duration
	// waiting, if set, is the first call in a hurry that was signed since any was mined.
	waiting *hurriedCall
	trial   trial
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

// save adds to a debt what a new leader could not tell from the endpoints' echo. The offer is rounded up to a step.
// It also lets the ledger take a trial's no-op.
func (h *hurry) save(d *order.Debt, m *market) {
	if d.Suggested, d.Highest, d.Steps = 0, 0, 0; h.own.highest == 0 && !h.overpays(m) {
		return
	}
	d.Suggested, d.Highest = max(h.suggested, 1), h.own.highest
	for tip := d.Suggested; tip < h.tip; tip = times(tip, hurryStep) {
		d.Steps++
	}
}

func savedHurry(d *order.Debt, p *chain.Profile, now time.Duration) hurry {
	h := hurry{tip: d.Suggested, suggested: d.Suggested, own: ownTips{highest: d.Highest, turnAt: now + firstFloorLife(p)}}
	for range d.Steps {
		h.tip = times(h.tip, hurryStep)
	}
	return h
}

// noteHurry looks for a due order that is in a hurry.
func (c *Chain) noteHurry(now Clock) {
	needed := timeToRaise(c.profile)
	if first, ok := c.deadlines.Min(); ok && first.at.Sub(now.Wall) < needed {
		c.hurry.until, c.hurry.active = now.Monotonic+needed, true
	}
}

// suggest follows the endpoints, except in a rise that a tip of ours can account for.
func (h *hurry) suggest(tip uint64, m *market) {
	h.heard = min(tip, maxPrice)
	rose := h.heard > h.suggested
	switch h.own.faded = !rose || h.suggested == 0 || h.heard/echoMargin > h.own.highest; {
	case !h.own.faded:
	case rose:
		h.suggested = h.heard
		h.raise(h.heard, m)
	case h.tip == h.suggested:
		h.suggested, h.tip = h.heard, h.heard
	default:
		h.suggested = h.heard
	}
	h.tip = min(h.tip, h.most(m))
}

func (h *hurry) most(m *market) uint64 {
	return max(times(max(h.suggested, m.leastAbove(0), 1), maxHurry), h.heard)
}

// raise lifts the offer. What earlier trials found says nothing of a leap.
func (h *hurry) raise(tip uint64, m *market) {
	if tip/2 > h.tip {
		h.leaptAt, h.trial = m.last.Block+1, trial{}
	}
	h.tip = max(h.tip, tip)
}

// lower takes a tip that has sufficed. A suggestion that nobody is offering falls by itself if it is an echo, so it stands.
func (h *hurry) lower(tip uint64) {
	if h.active {
		h.suggested = min(h.suggested, max(tip, 1))
		h.offered(h.heard)
	}
	h.tip = max(tip, h.suggested)
}

// offered takes a tip of ours, of any kind.
func (h *hurry) offered(tip uint64) {
	if tip > h.suggested {
		h.own.highest, h.own.recent = max(h.own.highest, tip), max(h.own.recent, tip)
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

// mined takes one of our transactions.
func (h *hurry) mined(o *order.Order, m *market, now time.Duration) {
	first := o.Attempts[0]
	sufficed := first.Hash == o.Inclusion.Hash
	lowers := sufficed && first.Fees.Tip < h.tip && o.Inclusion.Block.Number > h.leaptAt
	if lowers {
		h.lower(first.Fees.Tip)
	}
	if o.FillsFence() {
		h.trial.mined(o.Signer, lowers, m.profile, now)
	} else if outcome := o.Inclusion.Outcome; outcome == order.CallSucceeded || outcome == order.CallReverted {
		if h.waiting, h.provenAt = nil, 0; sufficed {
			h.proven, h.provenAt = first.Fees.Tip, now
		}
		h.trial.begin(now)
	}
}

// review follows a block.
func (h *hurry) review(m *market, now time.Duration) {
	h.active = now < h.until
	h.own.review(m.profile, now)
	switch call := h.waiting; {
	case call == nil:
	case m.full() || m.firstCome():
		h.waiting = nil
	case m.last.Block >= call.block+hurryBlocks && (now-call.since >= call.patience || h.trial.phase == risking):
		h.passedOver(call, m, now)
		if call.since, call.block = now, m.last.Block; now >= call.expires {
			h.waiting = nil
		}
	}
}

func (h *hurry) passedOver(call *hurriedCall, m *market, now time.Duration) {
	if h.trial.phase == risking {
		h.trial.fail(m.profile, now)
		return
	}
	// What endpoints have asked all along may be no echo after all, and the call has no time to get there by steps.
	stepped := times(max(h.tip, m.leastAbove(0), 1), hurryStep)
	h.raise(min(max(stepped, min(call.heard, h.heard)), h.most(m)), m)
}

// overpays reports whether orders now offer enough over the market for a trial to be worth its gas.
func (h *hurry) overpays(m *market) bool {
	return h.offer(m) != 0 && h.tip > m.leastTip() && (h.tip > h.suggested || h.tip/hurryStep > m.leastTip())
}

// offer returns the tip that orders offer as far as they can, or zero.
func (h *hurry) offer(m *market) uint64 {
	switch {
	case !h.active || m.full() && !m.idle: // A full block has shown the real tip.
		return 0
	case h.trial.phase == risking:
		return wire.TrialTip(h.tip)
	}
	return h.tip
}
