package slot

import (
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// No header shows that a block was full of bytes. So a block had room for a call only if it had the gas and took no call of ours
// that had the right to go first, or if it took a later one that is no smaller and tipped about the same.

// full reports whether the newest block had no gas to spare.
func (v *View) full() bool { return v.Profile.Spare(v.Head.GasUsed, v.Head.GasLimit) == 0 }

// fits reports whether the newest block had the gas for the slot's attempt. Miners take one only if its whole limit fits.
func (s *Slot) fits(v *View) bool {
	return v.Profile.Spare(v.Head.GasUsed, v.Head.GasLimit) >= s.Attempt.Fees.Limit()
}

// minedOurs reports whether the newest block that the store has followed mined a slot of any lane.
func (v *View) minedOurs() bool { return v.Progress.Mined >= v.Cursor }

// behindAnotherShards reports whether the newest block mined a transaction of another shard that may have had the right to go first.
// One that tipped far less had none. The prices may be a block behind the cursor.
func (s *Slot) behindAnotherShards(v *View) bool {
	outbid := v.Prices.SharedTop != 0 && s.tip(v) > times(v.Prices.SharedTop, farAbove)
	return v.Prices.Shared && v.Prices.Block+1 >= v.Cursor && !outbid
}

// behindOurs reports whether the newest block mined a call of ours that was signed no later than the slot's.
// One that began under the market, as a trial does, joined the queue with its bump.
func (s *Slot) behindOurs(v *View) bool {
	joined := &s.Order.Attempts[0]
	if len(s.Order.Attempts) == 2 && s.isCall() && s.Attempt.Fees.Tip <= v.tipAt(s.Order) {
		joined = s.Attempt
	}
	return v.minedOurs() && v.Progress.Earliest != 0 && v.Progress.Earliest <= joined.Checked.Number
}

// yieldsTo reports whether a transaction of ours went first by an urgent order's tip, which those ahead of it in its lane offer too.
func (s *Slot) yieldsTo(tip uint64, v *View) bool {
	return tip >= times(max(s.Attempt.Fees.Tip, v.tipAt(s.Order), 1), wire.UrgentMargin)
}

// overtaken reports whether the newest block mined others of ours, although the slot's turn had come: an order that was signed later,
// and is no smaller, has been mined. Blocks take equal tips in their order of arrival, give or take what lanes see of the head.
// Only urgent orders may pass others. Their tip is the higher whenever it arrives, so a bump gives them no new turn.
func (s *Slot) overtaken(v *View) bool {
	after := func(by order.Priority, attempt *order.Attempt) bool {
		served, checked := v.Progress.Served[by], attempt.Checked.Number
		later := served > checked+1 || served > checked && v.Profile.BlockTime > turn/2
		return later && v.Progress.Largest[by].Covers(wire.SizeOf(s.Order)) && !s.yieldsTo(v.Progress.Cheapest[by], v)
	}
	priority, arrival := s.Order.Spec.Priority, s.Attempt
	if priority == order.Urgent && v.Profile.Replacement && s.tip(v) >= outbid(v.Tip(order.Normal)) {
		arrival = &s.Order.Attempts[0]
	}
	return v.minedOurs() && (after(priority, s.Attempt) || after(order.Normal, arrival) || after(order.Low, arrival))
}

// outbidsMarket reports whether the slot has been raised so far that a full block is no excuse: to four times the market's tip, or, once
// it has been skipped, past others of ours that were mined. Near the ceiling the market's tip is cut to fit, and shows nothing.
func (l *Line) outbidsMarket(s *Slot, v *View) bool {
	fees, market := s.Attempt.Fees, v.tipAt(s.Order)
	tip := min(fees.Tip, above(fees.Cap, v.nextBaseFee()))
	raisedFar := v.Prices.Block != 0 && l.raises(s) > 0 && tip > times(market, farAbove)
	return raisedFar || l.skips > 0 && v.minedOurs() && tip >= outbid(market)
}
