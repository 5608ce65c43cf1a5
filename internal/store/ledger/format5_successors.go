package ledger

import (
	"cmp"
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// Before version 6 a key never got a second slot. An order that might try again did so as a successor, under a key of its own.
// The entry that ends it by a final no-op makes that successor, so at most one of a line is ever open, and at most one runs.

func mayRearm(o *order.Order) bool {
	return o != nil && (o.Rearms() > 0 || o.Spec.RetryReverts > 0) && o.HasSlot() && !o.Ended()
}

// wantsSuccessor reports whether an open order's no-op is for a reason that may pass.
func wantsSuccessor(o *order.Order) bool {
	if o.Spec.Rearm == 0 || o.Failure == nil {
		return false
	}
	switch o.Failure.Reason {
	case order.PreconditionFailed, order.SimulationReverted, order.FeeLimit, order.Unincludable:
		return true
	default:
		return false
	}
}

// mayDisarm reports whether an order that is being stopped may yet get a successor. See lostItsNoop for one that is fenced.
func (l *Ledger) mayDisarm(o *order.Order) bool {
	return l.version < 6 && o.Disarmed == "" && (wantsSuccessor(o) || l.version >= 5 && o.Spec.Rearm > 0 && o.Failure.Reason == order.Fenced)
}

// disarm records that an order which is being stopped for another reason must not come back either.
func (l *Ledger) disarm(o *order.Order, why order.Reason) *order.Order {
	mayComeBack := l.mayDisarm(o) || l.onlySuperseded(o) && why != order.Superseded
	if !mayComeBack || why == order.Fenced { // A recovery holds the successor instead.
		return o
	}
	return l.update(o, func(o *order.Order) { o.Disarmed = why })
}

// barToSuccessor returns why an order that wants a successor may have none, or nil.
// An order in a block is not in memory for certain, so neither its timer nor its set's winner has reached it.
func (l *Ledger) barToSuccessor(o *order.Order) *order.Failure {
	switch spec := o.Spec; {
	case o.Disarmed != "":
		return &order.Failure{Reason: o.Disarmed, Detail: "it was " + string(o.Disarmed)}
	case o.ExpiredAt(l.time.Earliest):
		return &order.Failure{Reason: order.Expired, Detail: "it has expired"}
	case spec.OCO != "" && l.group(ocoGroup(spec)).Won:
		return superseded
	case spec.Trigger != nil && !l.canWatchAgain(spec.ChainID, &spec.Trigger.Probe):
		return &order.Failure{Reason: o.Failure.Reason, Detail: "the chain has as many distinct trigger calls as it may"}
	}
	return nil
}

// nameSuccessor edits an order whose no-op has become final. If it wants a successor and gets none, its failure says why.
// During a recovery it gets one all the same, since the lost history may have made and run that.
func (l *Ledger) nameSuccessor(o *order.Order) {
	if !wantsSuccessor(o) {
		return
	}
	if bar := l.barToSuccessor(o); bar == nil || l.Recovering() {
		o.Successor = order.SuccessorKey(o.Spec.Key)
	} else {
		o.Failure = new(*o.Failure)
		o.Failure.Detail = cmp.Or(o.Failure.Detail, "stopped") + "; it has no successor, because " + bar.Detail
	}
}

// lostItsNoop reports whether an order that may try again has lost its nonce to a no-op that the journal lacks.
// A lost history may have signed that, and given it a successor. Only no-ops are not recorded as outside transactions.
func (l *Ledger) lostItsNoop(o *order.Order) bool {
	hash := o.Inclusion.Hash
	// The successor of one that has expired since is barred, and only waits to be adopted.
	expiredSince := l.Recovering() && o.Failure != nil && o.Failure.Reason == order.Expired && o.ExpiredAt(l.time.Earliest)
	return l.version >= 5 && o.Spec.Rearm > 0 && (o.Failure == nil || o.Failure.Reason == order.Fenced || expiredSince || wantsSuccessor(o)) &&
		hash != (common.Hash{}) && l.OutsideByHash(o.Spec.ChainID, hash) == nil
}

// rearmLate gives a replayed order the successor that it missed, because it lost its no-op before the rollback was noticed.
func (l *Ledger) rearmLate(spec *order.Spec) {
	if l.version >= 6 || !l.Recovering() || l.recovery.Rollback.ServedSince == 0 || !l.takes(spec) {
		return
	}
	if o := l.newest(spec.Key); amends(o).MayRearm && l.compareSaved(l.Order(spec.Key), spec) == wire.AlreadySaved {
		l.createSuccessor(l.update(o, func(o *order.Order) {
			o.Successor = order.SuccessorKey(o.Spec.Key)
			amend(o, func(a *order.Amends) { a.MayRearm = false })
		}))
	}
}

// forgoRearm keeps a key that its client cancels from getting such a successor.
func (l *Ledger) forgoRearm(key string) {
	if o := l.newest(key); amends(o).MayRearm {
		l.update(o, func(o *order.Order) { amend(o, func(a *order.Amends) { a.MayRearm = false }) })
	}
}

func (l *Ledger) createSuccessor(ended *order.Order) {
	spec := *ended.Spec
	spec.Key, spec.Rearm = ended.Successor, spec.Rearm-1
	o := l.accept(&spec)
	o.SubmittedBy = ended.SubmittedBy
	o.MinBlock = max(o.MinBlock, ended.Inclusion.Block.Number)
	if o.Dependency != order.Settling {
		o.Deadline = cmp.Or(ended.Deadline, o.Deadline)
	}
	if l.Recovering() { // The lost history may have made it too, and run or cancelled it.
		hold(o, order.InDoubt)
		if bar := l.barToSuccessor(ended); bar != nil { // It only waits to be adopted, or else to fail.
			o.Failure, o.CancelledBy = bar, ended.CancelledBy
		}
		if slices.ContainsFunc(l.recovery.claims[ended.Spec.Key], func(c claim) bool { return c.Equal(ended.Spec) }) {
			o.Hold = order.Wanted
		}
	}
	l.create(o)
}

// newest returns the last order of the line that a key belongs to, or nil. Whatever is asked of any key in a line is asked of that one.
func (l *Ledger) newest(key string) *order.Order {
	o := l.Order(order.FirstKey(key))
	for o != nil && o.Successor != "" && o.State != order.Confirmed { // The reorg of a final no-op can let its call run.
		o = l.Order(o.Successor)
	}
	return o
}

// stopSuccessors is for an order whose final no-op has been undone, so that its call may yet be mined.
func (l *Ledger) stopSuccessors(o *order.Order) {
	if o.Successor != "" {
		l.stop(l.newest(o.Spec.Key), noopUndone(o))
	}
}

func noopUndone(o *order.Order) *order.Failure {
	return &order.Failure{Reason: order.Superseded, Detail: "the final block with the no-op of " + o.Spec.Key + " was reorganised away, so that order's call may still run"}
}

// endWithSuccessor takes an open order whose slot is final.
func (l *Ledger) endWithSuccessor(o *order.Order) {
	o = l.update(o, func(o *order.Order) {
		o.State = order.Failed
		switch in := o.Inclusion; in.Outcome {
		case order.CallSucceeded:
			o.State, o.Failure = order.Confirmed, nil
		case order.CallReverted:
			o.Failure = in.Failure()
		case order.TakenByOutsideTx:
			if lost := l.lostItsNoop(o); lost && l.Recovering() {
				o.Successor = order.SuccessorKey(o.Spec.Key)
			} else if lost {
				amend(o, func(a *order.Amends) { a.MayRearm = true })
			}
			o.Failure = nonceTaken(in)
		case order.NoopMined: // The failure was recorded with the first no-op.
			l.nameSuccessor(o)
		}
	})
	if o.Successor != "" {
		l.createSuccessor(o)
	}
	l.claimIfSignedInVain(o)
	if o.State == order.Confirmed && o.Spec.OCO != "" {
		l.winOCO(o)
	}
}
