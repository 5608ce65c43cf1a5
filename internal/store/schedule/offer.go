package schedule

import (
	"slices"
	"time"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/order"
)

// The offer is the tip that gets a transaction into a block with room. It rises to a suggestion that is news, and when blocks
// show that it is too low. It falls only with the suggestion, or to a lower tip of ours that is mined, and trial.go sees that one
// is tried. journal/first-offer.md has the rules that lost to this one.

const (
	// A suggestion is wild past wildAbove times what is known to be needed.
	wildAbove = 64
	// echoMargin allows for nodes that suggest somewhat more than was paid.
	echoMargin = 1.25
	// echoLife is the longest that a tip of ours accounts for a suggestion.
	echoLife = time.Hour
	// maxLesson bounds what one mined raise can teach, since the call may have waited for another reason than its tip.
	maxLesson = 16
	// offerStep divides the offer for a trial, and multiplies it for a call in a hurry that is passed over.
	offerStep = 4
	// Such a call has waited for hurryBlocks, and for a part in hurryTries of the life that it had left.
	hurryBlocks, hurryTries = 2, 4
)

// timeToRaise is what an order needs to be passed over, raised and mined, twice over. One with less is in a hurry.
func timeToRaise(p *chain.Profile) time.Duration { return max(15*time.Second, 8*p.BlockTime) }

// recently is how long what a block has shown counts as fresh.
func recently(p *chain.Profile) time.Duration { return max(15*time.Second, 5*p.BlockTime) }

type offer struct {
	// heard is the endpoints' last suggestion, and suggested as much of it as is neither an echo nor refuted.
	heard, suggested uint64
	// needed is what blocks have shown that miners want.
	needed uint64
	own    ownTips
	// roseAt is the last block that may be older than the offer's last leap, and so says nothing against it.
	roseAt uint64
	// excusedAt is the last block that was full, took the offer, or ended a gap that no tip explains. A call which it left out may have had no need of more.
	excusedAt uint64
	// sufficedAt is when a block last took the offer.
	sufficedAt time.Duration
	// lesson is the lowest raise that the block at hand has mined, in a slot whose call no block has excused.
	lesson uint64
	// hurried means that an order in a hurry has been due, which lasts until hurriedUntil.
	hurried      bool
	hurriedUntil time.Duration
	// waiting, if set, is the first call in a hurry that was signed since any was mined.
	waiting *hurriedCall
	trial   trial
}

// hurriedCall has waited since a time and a block at the present offer.
type hurriedCall struct {
	since, patience, expires time.Duration
	block                    uint64
	// heard is what the endpoints suggested when it was signed.
	heard uint64
}

// ownTips bounds what endpoints may echo. A tip is forgotten once they have shown no echo a while after it, or else after echoLife.
type ownTips struct {
	// recent is the highest since the last turn, and highest since the one before. The next is due at turnAt.
	highest, recent uint64
	turnAt          time.Duration
	// echoed means that the last suggestion was taken for an echo, or that none has come since the last turn.
	echoed bool
}

func (o *ownTips) add(tip uint64) { o.highest, o.recent = max(o.highest, tip), max(o.recent, tip) }

func (o *ownTips) review(p *chain.Profile, now time.Duration) {
	if now >= o.turnAt && !o.echoed || now >= o.turnAt+echoLife {
		*o = ownTips{highest: o.recent, turnAt: now + recently(p), echoed: true}
	}
}

func savedOffer(d *order.Debt, p *chain.Profile, now time.Duration) offer {
	f := offer{suggested: d.Suggested, needed: d.TipFloor, own: ownTips{highest: d.Highest, turnAt: now + recently(p), echoed: true}}
	f.trial.ordinaryAt = now
	return f
}

// save adds the offer to a debt, since a new leader could not tell it from the endpoints' echo. The ledger takes
// a trial's no-op only while Suggested is set.
func (f *offer) save(d *order.Debt) {
	d.Suggested, d.TipFloor, d.Highest, d.Steps = max(f.suggested, min(f.needed, 1)), f.needed, f.own.highest, 0
}

// tip returns the offer. Only orders that have no time to find out go by a wild suggestion.
func (f *offer) tip(m *market) uint64 {
	known := max(f.needed, m.leastTip())
	if wild := f.suggested > times(known, wildAbove); wild && !f.hurried {
		return known
	}
	return max(known, f.suggested)
}

// suggest follows the endpoints down, and up to what no tip of ours can account for. After a full block they tell of the bids in it.
func (f *offer) suggest(tip uint64, m *market, now time.Duration) {
	if next := f.needed / offerStep; tip < next && f.heard >= next { // They now say that the next trial would succeed.
		f.trial.shortenPause(now + recently(m.profile))
	}
	f.heard = min(tip, maxPrice)
	rose := f.heard > f.suggested
	f.own.echoed = rose && f.heard <= times(f.own.highest, echoMargin)
	switch {
	case !rose:
		f.suggested = f.heard
	case !f.own.echoed && !m.full():
		f.riseTo(f.heard, m)
		f.suggested = f.heard
	}
}

// riseTo precedes a rise. What earlier blocks and trials found says nothing of a leap.
func (f *offer) riseTo(tip uint64, m *market) {
	if tip/2 >= f.tip(m) {
		f.roseAt = m.last.Block + 1
		f.trial.hasten()
	}
}

// noteHurry looks for a due order that is in a hurry.
func (c *Chain) noteHurry(now Clock) {
	span := timeToRaise(c.profile)
	if first, ok := c.deadlines.Min(); ok && first.at.Sub(now.Wall) < span {
		c.offer.hurried, c.offer.hurriedUntil = true, now.Monotonic+span
	}
}

// signed takes an order's first attempt.
func (f *offer) signed(o *order.Order, m *market, now Clock) {
	life := o.Deadline.Sub(now.Wall)
	inAHurry := o.Deadline != 0 && life < timeToRaise(m.profile)
	if !inAHurry || f.waiting != nil || o.Attempts[0].Fees.Tip < f.tip(m) {
		return
	}
	f.waiting = &hurriedCall{since: now.Monotonic, patience: life / hurryTries, expires: now.Monotonic + life, block: m.last.Block, heard: f.heard}
	if f.sufficedAt != 0 && now.Monotonic < f.sufficedAt+recently(m.profile) {
		f.waiting.since += f.waiting.patience // The offer has just been enough, so a wait is likelier to be chance.
	}
}

// mined takes one of our transactions in the block that comes next. usual is the tip that a normal order has had to pay.
func (f *offer) mined(o *order.Order, usual uint64, m *market, now time.Duration) {
	attempt := minedAttempt(o)
	if attempt == nil {
		return
	}
	tip, offered := attempt.Fees.Tip, f.tip(m)
	refutes := tip < max(f.needed, f.suggested) && o.Inclusion.Block.Number > f.roseAt
	if refutes {
		f.own.add(f.heard) // A suggestion that has been refuted is no news when it is repeated.
		f.needed, f.suggested = min(f.needed, tip), min(f.suggested, tip)
	}
	f.trial.mined(o, refutes, offered, m.profile, now)
	if attempt.Kind != order.Noop || metNoBlock(o, m.profile) {
		f.waiting = nil
	}
	switch lesson := lessonOf(o, attempt, offered, m); {
	case tip <= max(offered, usual)+1: // An order that passes a flood adds a wei.
		f.excusedAt, f.sufficedAt, f.lesson = o.Inclusion.Block.Number, now, 0
	case lesson != 0 && o.Attempts[0].Checked.Number >= f.excusedAt && (f.lesson == 0 || lesson < f.lesson):
		f.lesson = lesson
	case lesson == 0 && attempt.Kind == order.Noop && o.Failure != nil && o.Failure.Reason.IsForTime():
		f.excusedAt = o.Inclusion.Block.Number // The calls behind it have waited for its nonce, and may have been dropped meanwhile.
	}
}

// metNoBlock reports whether a call was stopped before any block could take it, and the very next one mined its no-op.
// Some chains make no block until a tip suits them, so there its time counts too.
func metNoBlock(o *order.Order, p *chain.Profile) bool {
	call := &o.Attempts[0]
	stoppedAtOnce := p.EmptyBlocks || o.Newest().At.Sub(call.At) < p.BlockTime
	return call.Kind != order.Noop && stoppedAtOnce && o.Inclusion.Block.Number <= call.Checked.Number+1
}

// lessonOf returns the tip that a slot's mined attempt shows to be wanted, or zero unless blocks left out its call at the offer.
func lessonOf(o *order.Order, mined *order.Attempt, offered uint64, m *market) uint64 {
	offersEnough := func(a *order.Attempt) bool { return a.Fees.Tip >= offered && a.Fees.Cap/2 >= m.BaseFee }
	first, call := &o.Attempts[0], o.DearestCall()
	// A no-op that blocks took at once says nothing of tips, since they may have shunned the call.
	cheaperNoop := func(a order.Attempt) bool { return a.Kind == order.Noop && a.Fees.Tip <= mined.Fees.Tip/2 }
	switch {
	case mined.Kind == order.Noop && o.Failure != nil && o.Failure.Reason == order.Delayed:
	case mined.Kind != order.Noop && mined != first && offersEnough(first):
		return mined.Fees.Tip
	case mined.Kind == order.Noop && call != nil && offersEnough(call) && slices.ContainsFunc(o.Attempts, cheaperNoop):
		// The floor may be past all that a call is raised to in its time. A no-op's tip may be its whole ceiling.
		return min(mined.Fees.Tip, times(call.Fees.Tip, offerStep))
	}
	return 0
}

func minedAttempt(o *order.Order) *order.Attempt {
	for i := range o.Attempts {
		if o.Attempts[i].Hash == o.Inclusion.Hash {
			return &o.Attempts[i]
		}
	}
	return nil
}

// saw takes a block, after the transactions of ours that it has mined.
func (f *offer) saw(m *market) {
	f.own.add(m.last.ShardsTip)
	if m.full() {
		f.excusedAt, f.lesson, f.waiting = m.last.Block, 0, nil
	}
}

// review follows the newest block, and raises the offer if that has shown it to be too low.
func (f *offer) review(m *market, now time.Duration) {
	f.hurried = now < f.hurriedUntil
	f.own.review(m.profile, now)
	if f.lesson != 0 {
		f.need(min(f.lesson, times(max(f.tip(m), 1), maxLesson)), m)
		f.trial.prove(min(f.lesson, f.tip(m)), max(f.trial.provenUntil, now+recently(m.profile)))
		f.lesson = 0
	}
	f.trial.review(f.tip(m), now)
	call := f.waiting
	if call == nil || m.last.Block < call.block+hurryBlocks || now-call.since < call.patience {
		return
	}
	// Blocks that take nothing look the same, so the steps are bounded. What endpoints have asked all along may be no echo after all.
	stepped := min(times(max(f.tip(m), 1), offerStep), max(times(max(f.suggested, m.leastTip(), 1), wildAbove), f.heard))
	f.need(max(stepped, min(call.heard, f.heard)), m)
	call.since, call.block = now, m.last.Block
	if now >= call.expires {
		f.waiting = nil
	}
}

func (f *offer) need(tip uint64, m *market) {
	f.riseTo(tip, m)
	f.needed = max(f.needed, tip)
}
