package ledger

import (
	"cmp"
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/internal/order"
)

// A no-op ends a try, and not its order. The entry that finds a try void in a final block makes its order unsigned again, so
// at most one plain try of a key is ever open, and at most one takes effect. guard_members.go has the tries in carriers. See journal/tries.md.

// sumsTriesFrom is the first version at which all of an order's tries together decide its end, its fee and what may be sent for it.
const sumsTriesFrom = 7

// tellsUnmarkedFrom is the first version that sets order.Inclusion.Unmarked.
const tellsUnmarkedFrom = 9

// sumsTries is for the rules that the leader also asks between commands.
func (l *Ledger) sumsTries() bool { return max(l.version, l.Version()) >= sumsTriesFrom }

// mayStartTry reports whether an order may get a slot. Every try, the first too, passes here as it is journaled.
func (l *Ledger) mayStartTry(o *order.Order) bool {
	return o.State == order.Queued && !l.awaitsHold(o) && l.successOf(o.Spec.Key) == nil && l.isOwed(o) && l.SuspensionOf(o.Spec) == nil
}

// noopWon is why a try is void whose call had outbid its no-op.
var noopWon = &order.Failure{Reason: order.Delayed, Detail: "it blocked its lane, and its no-op was mined before the call that was to replace it"}

var replacedInLostHistory = &order.Failure{Reason: order.Fenced, Detail: "Kestrel itself used its nonce for something else, in a history that the stores have lost"}

// endTry takes an open order whose slot is final.
func (l *Ledger) endTry(o *order.Order) {
	why, owed := l.outcomeOfTry(o)
	if owed || why != nil && l.version >= sumsTriesFrom && isClients(o) {
		bar := l.barToTry(o, why)
		if s := l.liftAfter(o, o.Slot()); s != nil && o.CancelledBy == "" {
			if o = l.update(o, func(o *order.Order) { o.CancelledBy = s.LiftedBy }); owed {
				bar = dueDuring(s)
			}
		}
		if owed && (bar == nil || l.Recovering()) { // The lost history may have made another try before the order was barred.
			l.voidTry(o, why, bar)
			return
		}
		if l.version < sumsTriesFrom && why.Reason == order.NonceTaken { // That stood for a lost no-op too.
			why = bar
		}
		why = reasonToFail(why, bar)
	}
	o = l.update(o, func(o *order.Order) {
		o.State, o.Failure = order.Failed, why
		if why == nil {
			o.State = order.Confirmed
		}
	})
	if o.State == order.Confirmed && o.Spec.OCO != "" {
		l.winOCO(o)
	}
}

func isClients(o *order.Order) bool { return !o.IsCarrier() && !o.FillsFence() }

// reasonToFail returns why an order fails, plain or guarded, given why its last try took no effect and what bars another, which may be nil.
func reasonToFail(last, bar *order.Failure) *order.Failure {
	if bar == nil || isTheChainsVerdict(last.Reason) {
		return last
	}
	return bar
}

// outcomeOfTry returns why a try whose slot is final took no effect, or nil if it did, and whether the order's terms allow another.
func (l *Ledger) outcomeOfTry(o *order.Order) (why *order.Failure, owed bool) {
	switch in := o.Inclusion; in.Outcome {
	case order.CallSucceeded:
		return nil, false
	case order.CallReverted:
		return in.Failure(), l.mayTryAfterCall(o)
	case order.Skipped:
		return l.asKnown(*skipFailure(in)), l.mayTryAfterCall(o)
	case order.NoopMined:
		stopped := *o
		stopped.Failure = cmp.Or(o.Failure, l.asKnown(*noopWon))
		return stopped.Failure, stopped.MayTryAfterNoop()
	default:
		if l.version >= sumsTriesFrom && isClients(o) && l.lostNoop(o) {
			stopped := *o
			stopped.Failure = replacedInLostHistory
			return stopped.Failure, stopped.MayTryAfterNoop()
		}
		// Any other transaction may be an operator's own version of the order, or their way to stop it.
		return nonceTaken(in), l.lostNoop(o) && o.MayTryAfterNoop()
	}
}

// mayTryAfterCall is for an order whose call was mined without effect. An earlier member of its carrier may have caused that.
func (l *Ledger) mayTryAfterCall(o *order.Order) bool {
	switch {
	case !o.Inclusion.RanInVain() || !o.Seat.RunsFirst():
		return !o.Spec.Once
	case o.IsMember() && l.version >= sumsTriesFrom: // Its share pays for more gas than its own, so it does not show the price.
		return o.MayTryAfterRevert(cmp.Or(standing(l.order(o.Seat.Carrier)), o.Inclusion))
	}
	return o.MayTryAfterRevert(o.Inclusion)
}

// lostNoop reports whether a lost history's no-op took an order's nonce, or its call of another order. Neither is recorded as an outside
// transaction. Nor is a wallet's no-op, but that has no mark.
func (l *Ledger) lostNoop(o *order.Order) bool {
	hash := o.Inclusion.Hash
	return (l.Recovering() || l.LostHistory() != "") && !o.Inclusion.Unmarked && hash != (common.Hash{}) && l.OutsideByHash(o.Spec.ChainID, hash) == nil
}

// barToTry returns why an order whose try is void may have no other, or nil.
// An order in a block is not in memory for certain, so neither its timer, its set's winner nor its prerequisite has reached it.
func (l *Ledger) barToTry(o *order.Order, why *order.Failure) *order.Failure {
	switch spec := o.Spec; {
	case o.Failure != nil && o.Failure.Reason.EndsOrder():
		return o.Failure
	case o.CancelledBy != "" || o.IsMember() && o.Disarmed == order.Cancelled: // Version 5 left no other trace of it, if the no-op's reason gave no successor.
		return cancelledByClient
	case o.Disarmed != "":
		return &order.Failure{Reason: o.Disarmed, Detail: "it was " + string(o.Disarmed) + " while its no-op was on its way"}
	case l.version >= sumsTriesFrom && o.HasUndoneTry():
		return earlierTryUndone
	case o.ExpiredAt(l.time.Earliest):
		return o.Expiry()
	case spec.OCO != "" && l.group(ocoGroup(spec)).Won:
		return superseded
	case spec.Trigger != nil && !l.canWatchAgain(spec.ChainID, &spec.Trigger.Probe):
		return &order.Failure{Reason: why.Reason, Detail: why.Detail + "; it cannot rest again, since the chain has as many distinct trigger calls as it may"}
	}
	prerequisite, _ := l.prerequisite(o.Spec)
	return l.dependencyFailure(prerequisite)
}

// voidTry returns an order to where an unsigned one would be. One with a bar only waits for its recovery to end.
func (l *Ledger) voidTry(o *order.Order, why, bar *order.Failure) {
	held := l.holdAfterTry(o)
	l.update(o, func(o *order.Order) {
		o.MinBlock = max(o.MinBlock, o.Inclusion.Block.Number)
		o.LastCheck, o.Disarmed = nil, ""
		shelveTry(o, why, l.now)
		l.startAgain(o, held, bar)
		l.restAfterDelays(o)
	})
}

// startAgain edits an order that has given up its try. held is its holdAfterTry, and bar may be nil.
func (l *Ledger) startAgain(o *order.Order, held order.Hold, bar *order.Failure) {
	l.start(o)
	switch {
	case held != 0: // The lost history may have tried again, revised it or cancelled it.
		hold(o, held)
		if outlastsRevisions(o, bar) {
			o.Failure = bar
		}
	case l.suspected(o.Spec):
		hold(o, l.wanted())
	}
}

// shelveTry edits an order, so that its current try is the last of its earlier ones.
func shelveTry(o *order.Order, why *order.Failure, now order.Time) {
	try := order.Try{Slot: o.Slot(), Revision: o.Spec.Revision, Attempts: o.Attempts, Failure: *why, EndedAt: now, Appended: o.Appended, SignedIn: o.SignedIn, Seat: o.Seat}
	if o.Inclusion != nil {
		try.Inclusion = *o.Inclusion
	}
	o.Tries = append(slices.Clip(o.Tries), try)
	o.Signer, o.Nonce, o.Attempts, o.Appended, o.Inclusion, o.SignedIn, o.Failure, o.Seat = common.Address{}, 0, nil, nil, nil, 0, nil, nil
}

// outranks reports whether a reason to stop a signed order takes the place of the one that it has. The order's own causes come
// first, since they bar another try, and then the store's, since they bar the call from outbidding its no-op.
func outranks(why order.Reason, o *order.Order) bool {
	had, signed := o.Failure.Reason, o.HasSlot() || o.HasOpenTry()
	return signed && !o.FillsFence() && !had.EndsOrder() && (why.EndsOrder() || had.MayPass() && !why.MayPass())
}

// mayOutbidNoop reports whether a stopped order's call may be signed again.
func (l *Ledger) mayOutbidNoop(o *order.Order) bool { return o.MayOutbidNoop() && l.followsAgain(o) }

// inSlot returns what a lane's nonce holds, or nil.
func (l *Ledger) inSlot(ln *lane, nonce order.Nonce) *order.Order {
	o := l.order(ln.orderAt(nonce))
	if o == nil {
		return nil
	}
	return o.InSlot(order.Slot{Lane: ln.ID, Nonce: nonce})
}
