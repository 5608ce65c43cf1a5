package slot

import (
	"cmp"
	"time"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/order"
)

const (
	// promptRaises is how many times a tip that a node refuses is raised without waiting for a block.
	promptRaises = 3
	// closeFollows is how many attempts may follow the market by a tenth. Later ones wait until it doubles, so that they last.
	closeFollows = 8
	// A full block is no excuse for leaving out farAbove times the market's tip, which the first slot offers after doubtAfter.
	farAbove, doubtAfter = 4, 15 * time.Second
	// reissueAfter is how long an attempt that cannot be outbid may block before it is signed anew. That
	// leaves spareAttempts for when an operator raises the ceiling.
	reissueAfter, spareAttempts = 10 * time.Second, 6
)

// Verb is what to do with a slot.
type Verb uint8

// The verbs.
const (
	Wait Verb = iota
	// Resend broadcasts the attempt that the slot has.
	Resend
	// Replace signs the call again, once it has passed a check.
	Replace
	// Cancel signs a no-op, or a better one.
	Cancel
)

// Action is a decision.
type Action struct {
	Verb Verb
	// Fees are those of the new attempt.
	Fees order.Fees
	// Raise means that they go past the market's, for which View.Hint is worth reading.
	Raise bool
	// Why is the reason for a slot's first no-op, or one that takes its place.
	Why *order.Failure
}

// Decide says what to do with a slot now.
func Decide(s *Slot, l *Line, v *View) Action {
	state := s.State(v)
	if !s.isCall() {
		if action := l.recall(s, v); action.Verb != Wait {
			return action
		}
		if action := l.bump(s, v); action.Verb != Wait {
			return action
		}
	} else if why := l.reasonToCancel(s, v); why != nil {
		return l.cancel(s, why, v)
	} else if s.mayBump(v) {
		if action := l.bump(s, v); action.Verb != Wait {
			return action
		}
	}
	if state == Unsent {
		return Action{Verb: Resend}
	}
	return Action{}
}

// reasonToCancel returns why a call is to be replaced by a no-op, or nil.
func (l *Line) reasonToCancel(s *Slot, v *View) *order.Failure {
	switch o := s.Order; {
	case s.Stopping():
		return cmp.Or(o.Failure, s.Lapsed)
	case !o.Ended() && o.ExpiredAt(v.Wall):
		return o.Expiry()
	case !l.overdue(s, v):
		return nil
	}
	return l.whyOverdue(s, v)
}

// cancel prices a slot's first no-op. It is signed whatever the funds, since it also stops the call from being sent.
func (l *Line) cancel(s *Slot, why *order.Failure, v *View) Action {
	if !l.replaceable(s, v) && !l.isDue(s, v) || len(s.Order.Attempts) >= order.MaxAttempts {
		return Action{}
	}
	last, limit := s.highest(), s.noopLimit(v.NoopGas, v)
	want := order.Fees{Gas: v.NoopGas, Tip: l.noopTip(s, v)}
	fees, ok := v.replacement(last, want, limit)
	if !ok && fees.Cap < outbid(last.Cap) {
		fees, ok = v.reissue(s.Order, want, limit)
	}
	if !ok {
		return Action{}
	}
	fees, _ = s.afford(order.Noop, fees, v)
	if why.Reason == order.Unincludable && s.Order.SignedIn >= delaysVersion && add(v.Head.BaseFee, want.Tip) > v.Ceilings.Call {
		why = &order.Failure{Reason: order.Delayed, Detail: "miners want more than any call may pay"}
	}
	if why.Reason == order.Unincludable && s.Order.SignedIn >= delaysVersion && v.HoldsUpChain && !l.hadPatience(s, v) {
		why = &order.Failure{Reason: order.Delayed, Detail: "after a restart, " + why.Detail}
	}
	return Action{Verb: Cancel, Fees: fees, Why: why}
}

// recall prices a call that outbids its own no-op. Nodes have refused that too, so it was an outage, which would end with the no-op mined.
func (l *Line) recall(s *Slot, v *View) Action {
	o := s.Order
	if !s.spurned || !o.MayOutbidNoop() || !o.Failure.Reason.IsForTime() || s.Lapsed != nil || !s.mayBump(v) ||
		len(o.Attempts) >= order.MaxCallAttempts-spareAttempts || s.Sent && !v.Profile.Replacement {
		return Action{}
	}
	fees, ok := v.replacement(s.highest(), order.Fees{Gas: s.Gas, Tip: v.tipAt(o)}, s.callLimit(v))
	// If its cap is at the limit, replacements have brought it there, and not the market.
	fees.Tip = min(fees.Tip, max(v.tipAt(o), outbid(s.highest().Tip)))
	if !ok {
		fees, ok = v.reissue(o, order.Fees{Gas: s.Gas}, s.callLimit(v))
	}
	fees, funded := s.afford(order.FeeBump, fees, v)
	if !ok || !funded {
		return Action{}
	}
	return Action{Verb: Replace, Fees: fees}
}

// bump prices the next attempt of the kind that a slot has, if it needs one: to follow the market, to get past
// a chain that will not have it at the market's price, or to change its gas limit.
func (l *Line) bump(s *Slot, v *View) Action {
	action, kind, most := Action{Verb: Replace, Raise: l.slow(s, v)}, order.FeeBump, order.MaxCallAttempts
	last, want := s.highest(), order.Fees{Gas: s.Gas, Tip: l.tipFor(s, v)}
	limit := s.callLimit(v)
	if !s.isCall() {
		want.Gas = s.Attempt.Fees.Gas
		if s.Complaint == chain.BadGas {
			want.Gas = min(max(v.NoopGas, 2*last.Gas), v.MaxGas, v.Head.GasLimit)
		}
		action.Verb, kind, most, limit = Cancel, order.Noop, order.MaxAttempts, s.noopLimit(want.Gas, v)
	}
	market := v.tipAt(s.Order)
	follows := s.behind(market, v) || want.Gas != last.Gas || l.needsOtherBytes(s, v) || l.trailsNoop(s, v)
	if !action.Raise && !follows && !s.behind(want.Tip, v) || !l.replaceable(s, v) || len(s.Order.Attempts) >= most {
		return Action{}
	}
	if action.Raise {
		want.Tip, want.Cap = max(want.Tip, v.raised(last.Tip)), s.raisedCap(limit)
	}
	if action.Raise && s.isCall() && l.isLastRaise(s, v) {
		want.Tip = max(want.Tip, times(max(last.Tip, market), farAbove))
	}
	if l.doubts(s, v) {
		want.Tip = max(want.Tip, times(v.tipAt(s.Order), farAbove+1))
	}
	offer := max(v.Tip(order.Normal), v.Prices.Suggested)
	switch {
	case !action.Raise || kind != order.Noop:
	case s.Order.FillsFence() && len(s.Order.Attempts) == 1 && outbid(last.Tip) <= offer: // It has only tried a lower tip.
		want.Tip = max(want.Tip, offer)
	case !s.Order.FillsFence() || l.age(s, v) >= turn:
		rounds := (l.plannedBlocks(s, v)-1)/l.spacing(s, v) + 1
		want.Tip = max(want.Tip, towards(want.Tip/2, limit, replacementsLeft(last.Cap, limit, rounds)))
	}
	if s.Order.FillsFence() { // Blocks take equal tips as they came, so a bump would cost it its place. A wei for each second keeps that.
		want.Tip = add(want.Tip, uint64(max(l.age(s, v), 0)/time.Second))
	}
	mostTip := l.mostTip(s, v)
	if action.Raise && outbid(want.Tip) > mostTip {
		want.Tip = max(mostTip, market)
	}
	fees, ok := v.replacement(last, want, limit)
	if dearMarket := add(v.nextBaseFee(), market) > limit/2; !follows || !dearMarket || kind == order.Noop {
		fees.Tip = min(fees.Tip, max(mostTip, outbid(last.Tip)))
		ok = ok && (follows || fees.Tip <= mostTip)
	}
	if !ok && action.Raise && len(s.Order.Attempts) < most-spareAttempts && l.mayBeDropped(s, v) {
		action.Why = s.acquittal()
		fees, ok = v.reissue(s.Order, want, limit)
	}
	fees, funded := s.afford(kind, fees, v)
	if action.Fees = fees; kind == order.Noop && v.paid(fees) > v.Ceilings.Call {
		action.Why = s.acquittal()
	}
	if !ok || !funded {
		return Action{}
	}
	return action
}

// behind reports whether the market has left a slot's price behind: the next block's base fee may pass its cap,
// or a block or a node has left it out at too low a tip. In a backlog, one that is ahead of an urgent order does not wait for that.
func (s *Slot) behind(tip uint64, v *View) bool {
	last, base := s.Attempt.Fees, v.Head.BaseFee
	enough := outbid(last.Tip)
	if len(s.Order.Attempts) >= closeFollows {
		enough = add(times(last.Tip, 2), 1)
	}
	if v.Prices.Enough != 0 && last.Tip >= v.Prices.Enough && s.Complaint != chain.Cheap && tip == v.Tip(s.Order.Spec.Priority) {
		tip = min(tip, last.Tip) // Unless it holds up a more urgent order.
	}
	holdsUp := v.Prices.Foreseen != 0 && s.Order.Spec.Priority != order.Urgent && s.Order.Nonce < v.Ends[order.Urgent]
	leftOut := holdsUp || s.tooLateFor < v.Cursor || !s.Sent && s.Complaint > chain.Acknowledged
	return last.Cap < add(base, min(last.Tip, tip)) || leftOut && (tip >= enough || last.Cap < add(v.nextBaseFee(), min(last.Tip, tip)))
}

// slow reports whether a slot's tip is to be raised past the market's.
func (l *Line) slow(s *Slot, v *View) bool {
	if s.Complaint == chain.Cheap && !s.Sent && s.Attempt.Fees.Cap >= v.Head.BaseFee && len(s.Order.Attempts) <= promptRaises {
		return true
	}
	if l.makesUpForABlock(s, v) && len(s.Order.Attempts) == 1 {
		return true
	}
	// A higher tip helps only a transaction that nodes have seen and could pay for.
	seen := s.Sent || s.Complaint != chain.Unanswered && s.Complaint != chain.NoFunds
	return seen && !s.doubtful.lasts() && (s == l.first && l.passedOver(v) && l.passes-s.passes >= l.spacing(s, v) || l.doubts(s, v))
}

// doubts reports whether full blocks have been the first slot's excuse for so long that it is to be tested, with a tip far above the market's.
func (l *Line) doubts(s *Slot, v *View) bool {
	crowded := l.Standing == Queued && !s.behindOurs(v) || l.Standing == Outbid || l.Standing == Yielded || l.Standing == Squeezed
	excused := crowded && v.Profile.Replacement && v.Prices.Block != 0
	return s == l.first && excused && v.blockTimes(above(v.Cursor, l.since)) >= v.doubtAfter() && s.Attempt.Checked.Number < v.Cursor &&
		s.Attempt.Fees.Tip <= times(v.tipAt(s.Order), farAbove)
}

// spacing returns how many blocks the first slot's attempt gets. It grows, so that the attempts last.
func (l *Line) spacing(s *Slot, v *View) int {
	return max(min(v.round()*(l.raises(s)-1), v.turnBlocks()), v.round())
}

// mayBeDropped reports whether other bytes might get a slot in, at no higher price.
func (l *Line) mayBeDropped(s *Slot, v *View) bool {
	refused := s.Complaint == chain.Cheap && !v.Profile.Replacement && s.tip(v) < above(s.Attempt.Fees.Cap, v.Head.BaseFee)
	// A pending nonce may be counting an earlier attempt. A call still has its no-op to come, and a no-op has nothing.
	held := s.Complaint == chain.SlotHeld || v.Profile.Replacement && s.State(v) == Pooled && s.isCall()
	return refused || !held && v.blockTimes(uint64(max(l.passes-s.passes, 0))) >= reissueAfter
}

// replaceable reports whether a new attempt could get past the one that nodes hold. A sequencer keeps what it has.
func (l *Line) replaceable(s *Slot, v *View) bool {
	switch state := s.State(v); {
	case v.Profile.Replacement || state <= Unsent:
		return true
	case state == Taken:
		return v.ShowsPool || s.Attempt.Fees.Cap < v.Head.BaseFee || s == l.first && l.seenPasses >= v.round()
	}
	return s == l.first && !s.isCall() && l.isDue(s, v)
}

func (s *Slot) mayBump(v *View) bool { return !s.Order.Ended() && !v.Paused }

// canRaise reports whether a call could be signed again at a higher tip.
func (s *Slot) canRaise(v *View) bool {
	held := !v.Profile.Replacement && s.State(v) == Pooled
	return s.mayBump(v) && !held && s.Barred == nil && s.hasRoom(v) && s.affordsBump(v)
}

// hasRoom reports whether the limits on fees and attempts allow a call another bump that a block could take.
func (s *Slot) hasRoom(v *View) bool {
	return s.callLimit(v) >= max(outbid(s.highest().Cap), v.Head.BaseFee) && len(s.Order.Attempts) < order.MaxCallAttempts
}

func (s *Slot) affordsBump(v *View) bool {
	return s.funds(order.FeeBump, v)/v.withMark(s.Gas) >= max(outbid(s.Attempt.Fees.Cap), v.Price())
}

// highest returns the fees that a new attempt must outbid, since a pool may hold any earlier one.
func (s *Slot) highest() order.Fees {
	fees := s.Order.Newest().Fees
	for i := range s.Order.Attempts {
		earlier := &s.Order.Attempts[i].Fees
		fees.Tip, fees.Cap = max(fees.Tip, earlier.Tip), max(fees.Cap, earlier.Cap)
	}
	return fees
}

func (s *Slot) callLimit(v *View) uint64 {
	return min(v.Ceilings.Call, v.ownLimit(s.Order.Spec, s.Gas))
}

func (s *Slot) noopLimit(gas uint64, v *View) uint64 {
	if call := s.Order.DearestCall(); call != nil {
		return v.NoopLimit(gas, call.Fees.Cap)
	}
	return v.NoopLimit(gas, 0)
}

// funds returns the wei that a slot's next attempt may offer for gas. The lane's reserve is for no-ops and for the
// first slot, which would otherwise wait for ever for what those behind it have reserved. Its no-op gets back what it took.
func (s *Slot) funds(kind order.Kind, v *View) uint64 {
	funds := add(v.Spare, s.reserved())
	if kind == order.Noop || s.Order.Nonce == v.Mined {
		funds = add(funds, v.Reserve())
	}
	return min(funds, v.Balance)
}

// reserved returns the wei that the slot's attempt offers for gas.
func (s *Slot) reserved() uint64 { return times(s.Attempt.Fees.Limit(), s.Attempt.Fees.Cap) }

// Reserve returns the wei that a lane keeps for one no-op at the ceiling. Only its first slot can need that much.
func (v *View) Reserve() uint64 { return v.withMark(v.NoopGas) * v.NoopLimit(v.NoopGas, 0) }

// tip returns what the slot's attempt would pay a block's maker now.
func (s *Slot) tip(v *View) uint64 {
	return min(s.Attempt.Fees.Tip, above(s.Attempt.Fees.Cap, v.Head.BaseFee))
}

// doubtAfter is early enough to leave time within the promise for three rounds and a no-op's block.
func (v *View) doubtAfter() time.Duration {
	return min(doubtAfter, promise-v.blockTimes(uint64(patientRounds*v.round()+1)))
}
