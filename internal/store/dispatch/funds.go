package dispatch

import (
	"cmp"
	"fmt"
	"time"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/treasury"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

const (
	fundsPeriod = 250 * time.Millisecond
	// A balance is low if it lasts less than lowFunds.
	lowFunds = time.Hour
	// unpaidPatience is how long a top-up may be held up without a warning. It covers an election or a change of holder.
	unpaidPatience = 5 * time.Second
)

// backlog returns the work ahead of a lane, if so many share its chain's queue.
func (l *Leader) backlog(ln *laneState, shared int) treasury.Backlog {
	b := treasury.Backlog{Unmined: float64(ln.state.Unmined())}
	if !ln.queue.NamedOnly {
		b.Queued, b.Value = float64(ln.chain.queue.Queued())/float64(shared), l.ledger.QueuedValue(ln.id.ChainID)/float64(shared)
	}
	for nonce := ln.state.Mined; nonce < ln.state.Next; nonce++ {
		if o := l.ledger.At(order.Slot{Lane: ln.id, Nonce: nonce}); o != nil {
			b.Value += o.Spec.Call.Value.Float64()
		}
	}
	return b
}

func (l *Leader) reviewFunds() {
	passed := l.now.Monotonic - l.fundsAt
	if passed < fundsPeriod {
		return
	}
	l.fundsAt = l.now.Monotonic
	var warnings []wire.Warning
	for _, c := range l.chains {
		l.readPaces(c, passed)
		why := l.reviewTopUps(c)
		c.unpaidFor += passed
		if why == "" {
			c.unpaidFor = 0
		} else if c.unpaidFor >= unpaidPatience {
			warnings = append(warnings, wire.Warning{Kind: wire.TopUpsStopped, ChainID: c.state.ID, Detail: why})
		}
		if low := cmp.Or(c.lowFunds(), l.lowCap(c)); low != "" {
			warnings = append(warnings, wire.Warning{Kind: wire.FundsLow, ChainID: c.state.ID, Detail: low})
		}
	}
	l.tellPayments()
	l.warnings.Set("funds", warnings...)
}

func (l *Leader) readPaces(c *chainState, passed time.Duration) {
	paces, open := make([]treasury.Pace, len(c.lanes)), c.queue.Movable()
	for i, ln := range c.lanes {
		paces[i] = l.ledger.Pace(ln.id)
		ln.pace = paces[i]
		ln.pace.PassTo(l.now.Wall)
		open += ln.state.Unmined()
	}
	c.rush.Review(paces, open, l.now.Wall, passed, c.profile.BlockTime)
}

// lasts returns how long a lane's balance lasts as things go now, or zero if nothing shows that.
func (ln *laneState) lasts() time.Duration { return ln.lastsAt(ln.chain.rush.Times) }

// lastsAt is for so many times the lane's pace. A treasury's balance goes at the pace of all its keys.
func (ln *laneState) lastsAt(times float64) time.Duration {
	perSecond := 0.0
	for _, other := range ln.chain.lanes {
		if t := &ln.chain.topUps; other == ln || t.pays() && t.payer == ln {
			perSecond += other.pace.PerSecond()
		}
	}
	return treasury.Lasts(ln.state.Balance, times*perSecond)
}

// lowFunds names the balance that runs out first, if that is soon. A key that the treasury keeps funded does not run out.
func (c *chainState) lowFunds() string {
	var first *laneState
	soonest, low := lowFunds, 0
	for _, ln := range c.lanes {
		keptFunded := c.topUps.pays() && c.unpaidFor < unpaidPatience && ln != c.topUps.payer
		lasts := ln.lastsAt(1)
		if lasts == 0 || lasts >= lowFunds || keptFunded || !ln.inService() {
			continue
		}
		low++
		if lasts < soonest {
			first, soonest = ln, lasts
		}
	}
	if first == nil {
		return ""
	}
	whose := first.id.Signer.Hex()
	if first == c.topUps.payer {
		whose = "the treasury " + whose
	}
	span := fmt.Sprint("at most ", soonest)
	if lasts := first.lasts(); lasts != 0 {
		span = fmt.Sprint("about ", lasts)
	}
	text := fmt.Sprintf("%s has %s coins, which last %s", whose, order.Coins(first.state.Balance.ToBig()), span)
	if low > 1 {
		text += fmt.Sprintf(", and is the first of %d to run out within an hour", low)
	}
	return text
}

// lowCap says so if the daily cap will soon stop a top-up. Until then its keys count as kept funded, and nothing else would warn.
func (l *Leader) lowCap(c *chainState) string {
	t := &c.topUps
	if !t.pays() || c.unpaidFor >= unpaidPatience {
		return ""
	}
	if _, short := l.planTopUps(c, lowFunds); short != treasury.OfCap {
		return ""
	}
	left := l.payments.Left(t.payer.nextSlot(), t.rules)
	return fmt.Sprintf("the treasury %s has %s coins of its daily cap left, and its keys need more within an hour", t.payer.id.Signer.Hex(), order.Coins(left.ToBig()))
}

// whyUnpaid says what keeps a treasury from a top-up that is due, or "". unable means that its lane cannot begin one.
func (l *Leader) whyUnpaid(c *chainState, short treasury.Shortage, unable bool) string {
	t := &c.topUps
	name := "the treasury " + t.payer.id.Signer.Hex()
	switch {
	case short == treasury.OfCap:
		return fmt.Sprintf("%s has reached its daily cap of %s coins", name, order.Coins(t.rules.DailyCap.ToBig()))
	case short == treasury.OfFunds:
		return fmt.Sprintf("%s has only %s coins", name, order.Coins(t.payer.state.Balance.ToBig()))
	case unable:
		return fmt.Sprintf("the lane of %s is %s", name, l.laneView(t.payer).Health)
	}
	for _, o := range t.open {
		switch waited := l.now.Wall.Std().Sub(o.AcceptedAt.Std()); {
		case o.rests(l.now.Wall):
			return fmt.Sprintf("%s, to %s, has failed: %s", o.Spec.Key, o.Spec.Call.To, o.Failure.Detail)
		case unsigned(o.Order) && o.LastCheck != nil:
			return fmt.Sprintf("%s is not signed: %s", o.Spec.Key, o.LastCheck.Failure.Detail)
		case o.State < order.Included && waited > max(stallPatience, stallBlocks*c.profile.BlockTime):
			return fmt.Sprintf("%s is still %s after %s", o.Spec.Key, o.State, waited.Round(time.Second))
		}
	}
	return ""
}

// treasuryView is nil for a lane that is no treasury's.
func (l *Leader) treasuryView(ln *laneState) *wire.TreasuryView {
	t := &ln.chain.topUps
	if ln != t.payer {
		return nil
	}
	paid, _ := l.payments.Paid(ln.nextSlot(), t.rules)
	return &wire.TreasuryView{Paid: paid, DailyCap: t.rules.DailyCap}
}
