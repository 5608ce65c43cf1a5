package ledger

import (
	"cmp"
	"time"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// defaultLifetime is how long an order without an expiry or a trigger may wait.
const defaultLifetime = time.Hour

func (l *Ledger) owns(key string) bool { return order.ShardOf(key, l.shards) == l.shard }

// submit looks the key up before it applies any rule, so that a retry gets the first try's answer
// even after the rules have changed.
func (l *Ledger) submit(s Submission) wire.Result {
	spec := s.Spec
	if !l.takes(spec) {
		return wire.Result{Status: wire.Forbidden}
	}
	if !l.owns(spec.Key) {
		return wire.Result{Status: wire.WrongShard}
	}
	spec = l.AsAccepted(spec)
	s.Spec = spec
	if spec.NoRearm && l.version < 6 { // The replicas of an older build drop it too.
		s.Spec = new(*spec)
		s.Spec.NoRearm = false
	}
	l.lookUpFor(spec)
	l.meetLifts(spec.Key)
	result := l.saveApart(l.catchUp(l.Order(spec.Key)), s)
	l.noteOldTerms()
	spent := result.Status == wire.TooLate && l.version >= 6 && hadItsOnlyTry(l.Order(spec.Key))
	if spent || result.Status == wire.Forbidden || result.Status == wire.SetTaken || result.Status == wire.AlreadyExpired {
		l.stopAwaiting(spec)
	}
	return l.noteRefusal(s, result)
}

// takes reports whether a spec is one that a client can have, at the command's version.
func (l *Ledger) takes(spec *order.Spec) bool {
	if spec == nil || spec.IsTombstone() || order.IsCarrierKey(spec.Key) {
		return false
	}
	if size := len(spec.Call.Data); spec.Append != nil && (size < order.MinStem || size > order.MaxStem) {
		return false
	}
	needed, _ := spec.NeedsVersion()
	return needed <= l.version && spec.Priority < order.Priorities && (l.version < 4 || !order.IsSuccessor(spec.Key))
}

func (l *Ledger) save(saved *order.Order, s Submission) wire.Result {
	spec := s.Spec
	if saved != nil && saved.Successor != "" && l.compareSaved(saved, spec) == wire.AlreadySaved {
		newest := l.newest(spec.Key) // A client's replay after a recovery vouches for it.
		if heard := l.save(newest, Submission{Spec: newest.Spec}); heard.Status == wire.Overloaded {
			return heard
		}
	}
	l.claimIfSignedInVain(saved)
	if l.Recovering() && mayRearm(saved) && l.compareSaved(saved, spec) == wire.AlreadySaved {
		l.addClaim(spec) // It vouches for a successor that is yet to come too.
	}
	switch {
	case l.awaitsHold(saved):
		return wire.Result{Status: wire.Overloaded}
	case l.mayHaveRun(saved):
		return l.replay(saved, s)
	case saved != nil && saved.Adoption != nil:
		return l.repeatAdopted(saved, l.credited(saved, s))
	case saved != nil:
		if status := l.compareSaved(saved, spec); status == wire.AlreadySaved {
			return l.repeat(saved)
		} else if status != wire.Saved {
			return wire.Result{Status: status, Order: order.Redact(saved)}
		}
	}
	switch {
	case s.Refusal == wire.Forbidden, l.version >= 7 && s.Refusal == wire.Firing, s.Refusal != 0 && l.needsRoom(saved, spec):
		return wire.Result{Status: s.Refusal}
	case l.hasExpired(saved, spec):
		return wire.Result{Status: wire.AlreadyExpired}
	case !l.canWatchFor(saved, spec):
		// The leader asked too, but before the submissions ahead of this one were applied.
		return wire.Result{Status: wire.Overloaded}
	}
	fresh := l.accept(spec)
	if saved == nil {
		fresh = l.create(fresh)
	} else {
		fresh.ID, fresh.AcceptedAt = saved.ID, saved.AcceptedAt
		if l.version >= 5 && saved.Deadline != 0 && getsDefaultDeadline(saved) && getsDefaultDeadline(fresh) {
			fresh.Deadline = cmp.Or(amends(saved).Deadline, saved.Deadline)
		}
		l.keepFired(saved, fresh)
		fresh = l.put(saved, fresh)
	}
	if l.version >= 5 && fresh.ExpiredAt(l.time.Earliest) {
		fresh = l.stop(fresh, fresh.Expiry())
	}
	return wire.Result{Status: wire.Saved, Order: order.Redact(fresh)}
}

// credited returns the spec with which a submitted key may be taken to have run. It names no set that the token may not use,
// since an adoption would end that set's other members.
func (l *Ledger) credited(saved *order.Order, s Submission) *order.Spec {
	if l.version < 5 || !s.Confined || saved != nil && saved.Spec.OCO == s.Spec.OCO {
		return s.Spec
	}
	alone := *s.Spec
	alone.OCO = ""
	return &alone
}

// compareSaved returns Saved if spec may replace the saved order, or else the answer to it.
func (l *Ledger) compareSaved(saved *order.Order, spec *order.Spec) wire.Status {
	terms, submitted := saved.NewestSpec(), spec
	if l.version >= 7 {
		spec = spec.SpeltAs(terms)
	}
	keptNoRearm := l.version >= 6 && saved.ID > l.meta.LastBefore6
	sameRearm := !keptNoRearm || spec.NoRearm == terms.NoRearm
	switch {
	case saved.CancelledInAdvance():
		return wire.Conflict
	case saved.Revised != nil && spec.Equal(saved.Spec): // It has been revised, and has run all the same.
		return wire.AlreadySaved
	case spec.Revision < terms.Revision:
		return wire.StaleRevision
	case spec.Revision == terms.Revision && saved.Shrunk == nil && spec.Equal(terms) && sameRearm:
		return wire.AlreadySaved
	case spec.Revision == terms.Revision && saved.Shrunk != nil && l.isRepeatOf(saved, submitted):
		return wire.AlreadySaved
	case spec.Revision == terms.Revision:
		return wire.Conflict
	case saved.HasSlot() || saved.Ended() || l.keepsItsFailure(saved) || hadItsOnlyTry(saved) || wasTooLate(saved, spec):
		return wire.TooLate
	}
	return wire.Saved
}

// accept returns the order as it starts out, whether it is a submission or a revision.
func (l *Ledger) accept(spec *order.Spec) *order.Order {
	o := &order.Order{Spec: spec, Deadline: spec.ExpiresAt, MinBlock: spec.MinBlock, SubmittedBy: l.by}
	if lacksDeadline(o) {
		o.Deadline = l.defaultDeadline()
	}
	p, _ := l.prerequisite(spec)
	o.Failure = l.dependencyFailure(p)
	if spec.OCO != "" && l.group(ocoGroup(spec)).Won {
		o.Failure = superseded
	}
	o.State = order.Failed
	if o.Failure == nil {
		l.start(o)
	}
	if l.version >= 5 && l.suspected(spec) {
		hold(o, l.wanted())
	}
	return o
}

// start edits an unsigned order that nothing holds, so that it waits for no more than it must.
func (l *Ledger) start(o *order.Order) {
	o.State, o.Scheduled, o.Hold = startState(o.Spec), false, 0
	l.countLostReverts(o)
	_, dependency := l.prerequisite(o.Spec)
	if depend(o, dependency); dependency.Waits() || o.Spec.NotBefore > l.time.Earliest {
		o.State, o.Scheduled = order.Waiting, true
	}
}

// startState is an order's state once its time has come.
func startState(spec *order.Spec) order.State {
	if spec.Trigger != nil {
		return order.Waiting
	}
	return order.Queued
}

var cancelledByClient = &order.Failure{Reason: order.Cancelled, Detail: "cancelled by a client"}

func (l *Ledger) cancel(key string) wire.Result { return l.cancelFor(key, cancelledByClient) }

func (l *Ledger) cancelFor(key string, why *order.Failure) wire.Result {
	if l.version >= 6 && order.IsCarrierKey(key) {
		return wire.Result{Status: wire.Forbidden}
	}
	if !l.owns(key) {
		return wire.Result{Status: wire.WrongShard}
	}
	l.lookUpFor(order.Tombstone(order.FirstKey(key)))
	o := l.newest(key)
	if o == nil {
		barred := &order.Order{Spec: order.Tombstone(order.FirstKey(key)), State: order.Failed, CancelledBy: l.by}
		barred.Failure = &order.Failure{Reason: order.Cancelled, Detail: "cancelled before it was submitted"}
		if l.Recovering() {
			barred.Failure.Detail = "cancelled during a recovery, which had no order under this key"
			hold(barred, order.InDoubt)
		}
		o = l.create(barred)
	} else if !o.Ended() && o.CancelledBy == "" && l.by != "" {
		o = l.update(o, func(o *order.Order) { o.CancelledBy = l.by })
	}
	if !o.Ended() && !o.Ticket.IsZero() && o.Disarmed == "" { // Its failure may keep or take another reason.
		o = l.update(o, func(o *order.Order) { o.Disarmed = order.Cancelled })
	}
	o = l.stop(o, why)
	switch {
	case o.State == order.Failed && !l.mayHaveRun(o) && (l.version < 5 || !l.Recovering() || !signedInVain(o)):
		return wire.Result{Status: wire.NeverExecutes, Order: order.Redact(o)}
	case o.State == order.Confirmed:
		return wire.Result{Status: wire.Executed, Order: order.Redact(o)}
	}
	return wire.Result{Status: wire.MayExecute, Order: order.Redact(o)}
}

// stop fails an open order that has no slot. One that has is only marked for a no-op, since its
// signed call may still be mined. So is one in doubt, which may have been.
func (l *Ledger) stop(o *order.Order, why *order.Failure) *order.Order {
	if o.Ended() {
		return o
	}
	// A recovery may yet drop any other reason.
	cancelsInRecovery := why.Reason == order.Cancelled && l.Recovering() && o.HasSlot() && !o.FillsFence()
	if replaces := o.Failure != nil && l.version >= 6 && (outranks(why.Reason, o) || cancelsInRecovery); o.Failure != nil && !replaces {
		return l.disarm(o, why.Reason)
	}
	return l.update(o, func(o *order.Order) {
		o.Failure = why
		if l.awaitsHold(o) {
			hold(o, order.InDoubt)
		}
		if !o.HasSlot() && !heldInDoubt(o) {
			o.State, o.Scheduled, o.Hold = order.Failed, false, 0
		}
	})
}

func (l *Ledger) rule(r *Ruling) {
	o := l.order(r.Order)
	if o == nil || o.State != order.Queued || o.Spec.Revision != r.Revision || l.awaitsHold(o) {
		return
	}
	mayPass := r.Failure.Reason == order.PreconditionFailed || r.Failure.Reason == order.SimulationReverted
	check := &order.LastCheck{Block: r.Block, At: l.now, Failure: r.Failure}
	if l.version >= 5 {
		check.Doom = r.Doom
	}
	switch {
	case r.Failure.Reason == order.Policy && l.version >= 4: // A policy holds an order, and never ends it.
		check.Failure.Reason = order.Undecided
		fallthrough
	case r.Failure.Reason == order.Undecided:
		if l.version >= 8 {
			check.RefusedSince = r.RefusedSince
		}
		l.update(o, func(o *order.Order) { o.LastCheck = check })
	case mayPass && r.Block < o.MinBlock: // The check is older than the order's reason to act.
	case mayPass && o.Spec.Trigger != nil:
		if !r.TriggerFalse && l.version >= BlocksFrom {
			check.BlockedSince = cmp.Or(o.BlockedSince(), l.now)
		} else if !r.TriggerFalse {
			check.RestUntil = restUntil7(o.LastCheck, l.now)
		}
		l.update(o, func(o *order.Order) { o.State, o.LastCheck = order.Waiting, check })
	default:
		l.stop(o, new(r.Failure))
	}
}
