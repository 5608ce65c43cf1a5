package lane

import (
	"slices"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/chain/evidence"
	"github.com/kestrel-perps/kestrel/internal/executor/check"
	"github.com/kestrel-perps/kestrel/internal/executor/slot"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// recheckRoom returns how many calls to check now. Without credit it is one now and then, or the checks would use up what their sends need.
func (l *Lane) recheckRoom() int {
	room := l.world.SendRoom()
	if room == 0 && l.now-l.repair.recheckedAt < l.unpaidPeriod() {
		return 0
	}
	return room/recheckRuns + 1
}

// needsCheck is given the first nonce that the next send cannot carry.
func (l *Lane) needsCheck(s *openSlot, verb slot.Verb, sendsEnd order.Nonce) bool {
	switch {
	case s.Attempt.Kind == order.Noop && verb != slot.Replace || s.Stopping() || l.stranded(s) || s.lapse != nil || s.State(&l.view) == slot.Suspended:
	case l.mayHaveExpired(s):
	case l.head.Number < s.Attempt.Checked.Number:
		// An earlier holder saw further. This head may be from before the order's reason to act.
	case s.failures.Waits(l.head.Number, l.now) || s.waitsPast == l.head.BlockRef && s.wasBehind == l.behind(s):
	case verb == slot.Replace || s.failures.Strength != 0 || l.missized(s):
		return true
	case verb == slot.Resend && !l.sendable(s):
		// Each is checked once, so that all that have lapsed are found together. After that, only what the next send can carry.
		return s.checkedAt <= s.takenAt || s.Order.Nonce < sendsEnd
	}
	return false
}

// mayHaveExpired reports whether a call must wait until the stores know the time.
func (l *Lane) mayHaveExpired(s *openSlot) bool {
	return !s.Order.Ended() && !s.Order.InTime(l.stamp.Interval())
}

var timeUnknown = &order.Failure{Reason: order.Delayed, Detail: "it may have expired, and the stores do not agree on the time"}

// noteTime bars such a call, so that it holds its nonce for no longer than any other. Its no-op needs no time.
func (l *Lane) noteTime(s *openSlot) {
	if l.mayHaveExpired(s) && s.Attempt.Kind != order.Noop {
		s.Barred, s.GraceUntil = timeUnknown, l.now
	} else if s.Barred == timeUnknown {
		s.Barred = nil
	}
}

// awaitSource bars a call whose check got no bytes. If that repeats, the leader is to try another executor's adapter.
func (l *Lane) awaitSource(s *openSlot, why string) {
	if s.Barred != nil {
		l.world.Ready(&wire.Ready{Lane: l.state.ID, Epoch: l.state.Epoch, Findings: []wire.Verdict{{Order: s.Order.ID, Unfed: true}}})
	}
	s.Fail(why, l.now+stopGrace)
	s.restUntil = l.now + restPeriod
}

// missized reports whether the gas limit that we chose for a call may no longer suit it.
func (l *Lane) missized(s *openSlot) bool {
	return s.Order.Spec.GasLimit == 0 && (s.starved || s.Complaint == chain.BadGas || s.Call().Fees.Gas > l.head.GasLimit)
}

func (l *Lane) planRecheck(j *job, c *repairCase) {
	if l.planEnforced(j, c) {
		return
	}
	plan, spec, gas := &j.plan, asSigned(c.Order), c.Call().Fees.Gas
	fired := spec.Trigger != nil && c.HasFired(&l.view, l.stamp.Interval())
	followed := (fired || c.Order.Dependency != order.Met) && (l.followed(c.openSlot, j) || l.askLink(j, l.chain.Cursor))
	if c.fired = fired && followed; c.fired {
		spec = withoutTrigger(spec)
	}
	c.retrial = l.planRetrial(j, spec, gas)
	if c.resizing = l.missized(c.openSlot); c.resizing {
		gas = 0
	}
	c.check = new(plan.Order(spec, l.state.ID.Signer, gas, nil))
	l.planPinned(plan, c, spec, gas)
}

// asSigned returns an order's spec with the journaled bytes in place of its call's feed. A condition on
// that same feed gets them too, since they are what the call will see.
func asSigned(o *order.Order) *order.Spec {
	if o.Spec.Append == nil {
		return o.Spec
	}
	spec := *o.Spec
	pin := func(probe *order.Probe) {
		if probe.Append != nil && *probe.Append == *o.Spec.Append {
			probe.Data, probe.Append = slices.Concat(probe.Data, o.Appended), nil
		}
	}
	spec.Call, spec.Append, spec.Preconditions = o.Call(), nil, slices.Clone(spec.Preconditions)
	for i := range spec.Preconditions {
		pin(&spec.Preconditions[i].Probe)
	}
	if spec.Trigger != nil {
		spec.Trigger = new(*spec.Trigger)
		pin(&spec.Trigger.Probe)
	}
	return &spec
}

func withoutTrigger(spec *order.Spec) *order.Spec {
	fired := *spec
	fired.Trigger = nil
	return &fired
}

func (l *Lane) rechecked(j *job, answers []chain.Answer) {
	r := &l.repair
	r.wary = slices.ContainsFunc(r.cases, func(c repairCase) bool { return c.check != nil && !c.check.Result(answers).Passed })
	if r.wary && r.nonce < 0 {
		r.hurry(l.now)
		j.finish()
		return
	}
	served := r.nonce < 0 || answers[r.nonce].Status == chain.Answered
	if !r.cancelling {
		l.fitRechecks(answers, served, !r.patient && l.now-j.began > l.cfg.MaxCheckAge*9/10)
	}
	if !served {
		j.finish()
		return
	}
	if r.consumed, r.consumedAt = l.state.Mined, j.head.Number; r.nonce >= 0 {
		r.consumed = order.Nonce(answers[r.nonce].Number.Uint64())
	}
	if r.noopGas >= 0 {
		l.noteNoopGas(&answers[r.noopGas])
	}
	l.look()
	view := l.view
	if r.hint >= 0 && answers[r.hint].Status == chain.Answered {
		view.Hint = saturated(&answers[r.hint].Number)
	}
	var txs []wire.Unsigned
	for _, c := range r.cases {
		if tx, ok := l.remedy(j, c, answers, &view); ok {
			view.Spend(c.Attempt.Fees, tx.Fees)
			txs = append(txs, tx)
		}
	}
	if r.cancelling && len(txs) > 0 { // Slots behind may go with these.
		r.hurry(l.now)
	}
	l.sign(j, txs)
}

// fitRechecks sets the size of the next recheck by what came of this one's first call.
func (l *Lane) fitRechecks(answers []chain.Answer, served, late bool) {
	r := &l.repair
	first := r.cases[0]
	if late && slices.ContainsFunc(r.cases, func(c repairCase) bool { return c.retrial.runs != nil }) {
		l.simulations.miss(false, l.now) // The runs may be what the time went on.
	}
	switch result := first.check.Result(answers); {
	case late || !served || !result.Passed && result.Failure.Reason == order.Undecided && !result.Unfed:
		if r.most == 1 && (late || served) { // The trouble is its own, so those behind it get their turn.
			first.restUntil = l.now + restPeriod
		}
		l.noteUnread(first.openSlot, answers)
		r.most = max(len(r.cases)/2, 1)
	case len(r.cases) >= r.most:
		r.most = min(2*r.most, maxBatch)
		r.hurry(l.now)
	}
}

// lacksSecondOpinion reports whether no second endpoint bears out a recheck's result, which then settles no more than none.
func (l *Lane) lacksSecondOpinion(s *openSlot, result *check.Result) bool {
	return result.Passed && !l.mayRestOn(result) || result.Failure.Reason != order.Undecided && s.failures.Strength == evidence.Unconfirmed
}

// judgeRecheck reports whether a slot's call has passed.
func (l *Lane) judgeRecheck(j *job, c repairCase, result check.Result) (passed bool) {
	s, spec := c.openSlot, c.Order.Spec
	switch onWord := c.fired || c.Order.Dependency != order.Met; {
	case onWord && !l.followed(s, j), result.Passed && l.stranded(s),
		(c.fired || result.TriggerFalse) && c.fired != s.HasFired(&l.view, l.stamp.Interval()):
		// Only the store can say what a reorg has left of its reason to run, and it soon will.
		s.checkedAt, s.checkedOn = 0, order.BlockRef{}
		return false
	case result.TriggerFalse:
		s.failures = evidence.Failures{}
		l.putOff(s, &j.head, "it cannot be sent again while its "+result.Failure.Detail)
		if result.Support == wire.Confirmed {
			s.Confirm()
		}
		return false
	case result.EnforcedFalse:
		l.putOff(s, &j.head, "its carrier cannot be signed again while "+result.Failure.Detail)
		return false
	case result.Failure.Reason == order.SimulationReverted && spec.GasLimit == 0 && !c.resizing:
		s.starved, s.checkedAt, s.checkedOn = true, 0, order.BlockRef{}
		l.repair.hurry(l.now)
		return false
	case result.Failure.Reason != order.Undecided:
		if mayBeAged(s.Order, &result) { // Only a cross-check tests its bytes.
			result.Support = wire.OneView
		}
		l.weigh(s, &result, nil, &j.head, j.began)
		return false
	case result.Unfed:
		l.awaitSource(s, result.Failure.Detail)
		return false
	case !result.Passed:
		return false
	}
	if s.failures = (evidence.Failures{}); s.Barred != nil && s.Barred.Reason == order.Delayed {
		s.Barred = nil
	}
	return true
}

// judgeLimit reports whether a call that has passed its recheck may be signed again. A limit that we chose and that no longer suits
// the call is replaced in a fee bump, by all the gas there is.
func (l *Lane) judgeLimit(j *job, c *repairCase, result *check.Result, answers []chain.Answer) bool {
	s := c.openSlot
	gas, need, fit := s.Call().Fees.Gas, l.gas(&j.head).Estimate(result), l.fit(j, c, answers)
	switch {
	case fit == outgrown, c.resizing && (need > gas || gas > j.head.GasLimit):
		s.checkedAt, s.checkedOn = 0, order.BlockRef{}
	case fit == fits:
		s.checkedAt, s.checkedOn, s.starved, s.Gas, s.restUntil = j.began, j.head.BlockRef, false, gas, 0
		if l.repair.patient { // It would be out of date as it came.
			s.checkedAt = l.now
		}
		return true
	case !l.mayRestOn(result): // It waits out the outage.
		s.restUntil = l.now + restPeriod
		return false
	case fit == unanswered:
		return false
	}
	all := min(j.head.GasLimit, l.cfg.Policy.MaxGas)
	s.starved, s.restUntil = true, l.now+restPeriod
	if need > all {
		s.Barred = &order.Failure{Reason: order.Delayed, Detail: "it has come to need more gas than a transaction may have"}
		return false
	}
	s.Gas = all // An estimate shows only what the call needs not to revert. With that much it may skip its work.
	return true
}
