package slot

import (
	"fmt"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/order"
)

// Standing is why the last block did not mine a lane's first open slot.
type Standing uint8

// The standings. Only Skipped and its two kinds count towards a turn, and only while the lane can act.
const (
	// Moving means that no block has left the slot out yet.
	Moving Standing = iota
	// Queued waits behind our own transactions. A higher tip would only outbid those.
	Queued
	// Outbid was left out of a full block.
	Outbid
	// Skipped blocks a nonce that the chain would take.
	Skipped
	// Yielded is Skipped by a block that took urgent or smaller calls of ours. They may have crowded it out, so a raise waits.
	Yielded
	// Squeezed is Skipped by a block in which others left gas to spare, but too little for it.
	Squeezed
	// Unreachable means that no node is answering sends, or that none has had this one yet.
	Unreachable
	// PricedOut is under the market because of the ceiling, as every other call would be.
	PricedOut
	Unfunded
	Paused
)

// passedOver reports whether a higher tip might help.
func (s Standing) passedOver() bool { return s == Outbid || s == Skipped || s == Squeezed }

// counts reports whether the block had room.
func (s Standing) counts() bool { return s == Skipped || s == Yielded || s == Squeezed }

// judge says why a block, or the lack of one, has left the first slot out.
func (l *Line) judge(s *Slot, idle bool, v *View) Standing {
	switch state := s.State(v); {
	case v.Paused && s.isLive() && !s.Order.Ended():
		return Paused
	case !v.Answering, s.refusedByOne(v):
		return Unreachable
	case s.pricedOut(v):
		return PricedOut
	case s.unfunded(v):
		return Unfunded
	case s.obstacle(v) != nil, s.Ignored && s.isCall():
		return Skipped
	case state == Unsent && s.Complaint == chain.Unanswered && !s.Stopping() && (idle || !s.answersBlock(v)):
		return Unreachable
	case idle:
		return Skipped
	}
	return l.judgeRoom(s, v)
}

// judgeRoom says whether the newest block had room for a slot that nodes hold.
func (l *Line) judgeRoom(s *Slot, v *View) Standing {
	switch fits := s.fits(v); {
	case !fits && !v.full() && (s.behindOurs(v) || s.behindAnotherShards(v)): // Large calls of ours take turns at the front, whatever they tip.
		return Queued
	case s.overtaken(v) || l.outbidsMarket(s, v), fits && !s.isCall() && !s.Order.FillsFence(): // A no-op has next to no bytes.
		return Skipped
	case s.behindOurs(v), v.full() && v.minedOurs():
		return Queued
	case v.full():
		return Outbid
	case l.age(s, v) >= v.doubtAfter():
	case v.minedOurs() && (!fits || s.yieldsTo(v.Progress.MinedTip, v)):
		return Yielded
	case !fits:
		return Squeezed
	}
	return Skipped
}

// refusedByOne reports whether a live call has not been taken by the only endpoint that answers. Its word ends no order.
func (s *Slot) refusedByOne(v *View) bool {
	return s.OneOpinion && s.State(v) == Unsent && s.isLive() && !s.Order.Ended()
}

// answersBlock reports whether the slot's attempt was signed only after the newest block, which left out an earlier one that nodes had.
func (s *Slot) answersBlock(v *View) bool {
	return s.AnsweredAt != 0 && len(s.Order.Attempts) > 1 && s.Attempt.Checked.Number >= v.Cursor
}

// Unexplained reports whether neither its price nor a full block says why the first slot was left out.
func (l *Line) Unexplained(v *View) bool {
	return (l.Standing == Skipped || l.Standing == Yielded && l.first.fits(v)) && !l.first.underpriced(v)
}

// underpriced reports whether the slot's price explains why it is not mined.
func (s *Slot) underpriced(v *View) bool {
	fees := s.Attempt.Fees
	return fees.Cap < add(v.Head.BaseFee, min(fees.Tip, v.Profile.MinTip)) || v.full() && outbid(s.tip(v)) <= v.tipAt(s.Order)
}

// pricedOut reports whether a ceiling keeps the slot under the market, as it would any other.
func (s *Slot) pricedOut(v *View) bool {
	if !s.isCall() {
		return s.underpriced(v) && v.Price() > s.noopLimit(s.Attempt.Fees.Gas, v)
	}
	return s.underTheOffer(v) || s.underpriced(v) && (v.TooHigh() || outbid(s.Attempt.Fees.Cap) > v.Ceilings.Call && s.Attempt.Fees.Cap >= v.Price())
}

// unfunded reports whether the slot waits for a top-up, as any other would.
func (s *Slot) unfunded(v *View) bool {
	// A node's complaint counts only if the agreed balance bears it out. A barred call is not sent again, so no node can take that back.
	if s.Complaint == chain.NoFunds && s.Barred == nil && v.Overdrawn || s.reserved() > v.Balance {
		return !s.isCall() || s.Order.Spec.Call.Value.IsZero() || v.Balance < times(v.NoopGas, outbid(s.Attempt.Fees.Cap))
	}
	return s.isCall() && s.underpriced(v) && s.hasRoom(v) && !s.affordsBump(v)
}

// obstacle returns what is known to keep a call from the chain, when that would take another. It may pass.
func (s *Slot) obstacle(v *View) *order.Failure {
	unincludable := func(detail string) *order.Failure { return &order.Failure{Reason: order.Unincludable, Detail: detail} }
	switch state, fees := s.State(v), s.Attempt.Fees; {
	case !s.isCall() || v.Paused && !s.Order.Ended():
	case fees.Limit() > v.Head.GasLimit:
		return unincludable(fmt.Sprintf("its gas limit is %d, and a block holds %d", fees.Limit(), v.Head.GasLimit))
	case state == Unsent && isRefusal(s.Complaint):
		return unincludable(s.Trouble())
	case s.pricedOut(v):
	case s.Barred != nil && (state == Unsent || s.underpriced(v)):
		return s.Barred
	case s.underpriced(v) && !s.hasRoom(v):
		detail := fmt.Sprintf("it was not mined at a cap of %s a gas, and its limit is %s", order.Gwei(fees.Cap), order.Gwei(s.callLimit(v)))
		return &order.Failure{Reason: order.FeeLimit, Detail: detail}
	}
	return nil
}

var complaints = map[chain.Class]string{
	chain.NonceGap:  "the node lacks an earlier nonce",
	chain.Cheap:     "the node says that it is underpriced or that the pool is full",
	chain.NoFunds:   "the node says that the balance is too low",
	chain.BadGas:    "the node refuses its gas limit",
	chain.NodeLimit: "the node's own cap on a transaction's fee or size refuses it",
	chain.Reverts:   "the node says that it reverts",
	chain.Doubtful:  "the relay has acknowledged only a repeat of it",
	chain.Delegated: "the signer has an EIP-7702 delegation, so nodes take few of its transactions",
}

// Trouble says, for people, why a slot that is slow is not mined.
func (s *Slot) Trouble() string {
	switch {
	case complaints[s.Complaint] != "":
		return complaints[s.Complaint]
	case s.Barred != nil:
		return s.Barred.Detail
	case !s.Sent && s.Withheld:
		return "it waits for the endpoints' quota"
	case !s.Sent && s.Complaint != chain.Acknowledged:
		return "no node has taken it"
	}
	return "it is not being mined"
}
