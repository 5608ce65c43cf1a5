package lane

import (
	"cmp"
	"slices"
	"time"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/chain/evidence"
	"github.com/kestrel-perps/kestrel/internal/chain/quota"
	"github.com/kestrel-perps/kestrel/internal/executor/check"
	"github.com/kestrel-perps/kestrel/internal/executor/slot"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

const (
	// reviewPeriod is how often the open slots are looked over when nothing has happened.
	reviewPeriod = 250 * time.Millisecond
	// minReviewGap keeps a slot that cannot be repaired from being read in a tight loop.
	minReviewGap = 20 * time.Millisecond
	// recheckRuns is how often a recheck may run its call. It spends the credit of sends, and must leave them enough.
	recheckRuns = 3
	// restPeriod is how long a slot goes unread after a recheck or a refusal that nothing could be done about.
	restPeriod = time.Second
	// A patient recheck is given up after mostPatience, or after leastPatience if no-ops wait for it.
	leastPatience, mostPatience = 2 * time.Second, 5 * time.Second
)

// repair carries out what package slot decides: it reads what a decision needs, decides again, and has the result signed.
type repair struct {
	job   *job
	cases []repairCase
	// cancelling means that the last cases were no-ops.
	cancelling bool
	// patient means that the last recheck waited for a second endpoint, however slow. That is too late for a signature, but not for a resend. See seconded.go.
	patient bool
	// wary means that some call did not pass the last recheck, so the next reads the chain's nonce too.
	wary bool
	// nonce, noopGas and hint are the indexes of those answers, or -1.
	nonce, noopGas, hint int
	// most is how many calls to check at once. It halves when the first gets no result, since any of the others, or their number, may be the cause.
	most int
	// nextAt is when to look over the slots again, and lastAt when that was last done.
	nextAt, lastAt time.Duration
	// recheckedAt is when the last check of calls began.
	recheckedAt time.Duration
	// consumed is the chain's nonce at block consumedAt, which the store may not have followed yet.
	consumed   order.Nonce
	consumedAt uint64
	// served, unless zero, is the block that the last recheck fell short of, at servedAt. told is the one that job must reach.
	served, told uint64
	servedAt     time.Duration
}

type repairCase struct {
	*openSlot
	// judged is the attempt that the slot had.
	judged *order.Attempt
	// check is nil for a no-op.
	check *check.Check
	// resizing means that check estimates the call's gas, and does not use the limit that was signed.
	resizing bool
	retrial  retrial
	// bump means that the call is to be signed again, and not only sent again.
	bump bool
	// routine means that the call is only to be bumped, and that a node took its last attempt.
	routine bool
	// fired means that check leaves out the trigger.
	fired  bool
	pinned *pinnedCheck
}

func (r *repair) hurry(now time.Duration) { r.nextAt = min(r.nextAt, max(now, r.lastAt+minReviewGap)) }

func (l *Lane) stepRepair() {
	r := &l.repair
	if r.job != nil && r.patient && !r.cancelling && l.outOfPatience(l.now-r.job.began) {
		r.job.finish()
	}
	if r.job != nil || len(l.slots) == 0 || l.now < r.nextAt || !l.stamped || !l.current || !l.broadcast.probed {
		return
	}
	r.nextAt, r.lastAt = l.now+reviewPeriod, l.now
	noops, calls, raise := l.review()
	// No-ops go by themselves, since they need no check and must not wait for a slow one. They take turns
	// with the calls, whose resends must not wait for a signer.
	if r.cancelling = len(noops) > 0 && (!r.cancelling || len(calls) == 0); r.cancelling {
		r.cases = noops
	} else {
		r.cases = calls
	}
	if len(r.cases) == 0 {
		return
	}
	j := l.newJob(l.stamp, func() { r.job, r.cases = nil, nil })
	j.refused = func(refusal *wire.Refusal) { l.repairRefused(j, refusal) }
	if len(noops) > 0 && len(calls) > 0 || len(noops) == maxBatch {
		r.hurry(l.now)
	}
	signer := l.state.ID.Signer
	r.job, r.nonce, r.noopGas, r.hint = j, -1, -1, -1
	if r.cancelling && (l.lacksCredit() || l.isOnlySlow()) { // Those reads only refine a no-op. They cost more than it does, and may come too late.
		l.rechecked(j, nil)
		return
	}
	// The store has said which slots this block has used. Only a call that fails there needs the chain's own word.
	if r.wary || l.head.Number != l.view.Cursor || slices.ContainsFunc(r.cases, func(c repairCase) bool { return !c.routine }) {
		r.nonce = j.plan.Nonce(signer)
	}
	if raise {
		r.hint = j.plan.Add(chain.Query{Kind: chain.Tip})
	}
	if r.cancelling {
		r.noopGas = j.plan.Add(chain.Query{Kind: chain.Estimate, From: signer, Call: order.Call{To: signer}})
		l.world.Read(j.id, j.head.BlockRef, j.plan.Queries)
		return
	}
	for i := range calls {
		l.planRecheck(j, &calls[i])
	}
	r.recheckedAt = l.now
	l.beginRecheck()
	// The two kinds take turns, unless a patient one has only fallen short of a block.
	mayBeSlow := !l.checkPing.served(l.now)
	lacksOpinion := slices.ContainsFunc(calls, func(c repairCase) bool { return c.OneOpinion && (!c.Sent || c.bump && mayBeSlow) })
	if r.patient = lacksOpinion && (!r.patient || r.told != 0); r.patient {
		l.askServed(j)
		l.world.Confirm(j.id, quota.Send, j.head.BlockRef, j.plan.Queries)
	} else {
		l.readFresh(j, j.plan.Queries)
	}
}

func (l *Lane) outOfPatience(waited time.Duration) bool {
	if r := &l.repair; waited >= leastPatience && l.now >= r.nextAt {
		r.nextAt, r.lastAt = l.now+reviewPeriod, l.now
		if noops, _, _ := l.review(); len(noops) > 0 {
			return true
		}
	}
	return waited >= min(mostPatience, l.cfg.Profile.MaxHeadAge)
}

// consumed is slot.View.Consumed.
func (l *Lane) consumed() order.Nonce {
	if r := &l.repair; r.consumedAt > l.view.Cursor {
		return max(l.state.Mined, r.consumed)
	}
	return l.state.Mined
}

// review returns the slots that need a no-op and those that need a check, and whether any tip is to be raised.
func (l *Lane) review() (noops, calls []repairCase, raise bool) {
	r, from := &l.repair, l.consumed()
	room := l.recheckRoom()
	windowEnd := l.broadcast.firstDue + order.Nonce(l.broadcast.window)
	sendsEnd := l.broadcast.firstDue + order.Nonce(min(l.broadcast.reach(), room))
	for s := range l.unmined(from) {
		if len(noops) == maxBatch {
			break
		}
		l.settleLapse(s)
		l.noteTime(s)
		s.OnItsWay(l.head.Number)
		action := slot.Decide(&s.Slot, &l.line, &l.view)
		switch c := (repairCase{openSlot: s, judged: s.Attempt}); {
		case action.Verb == slot.Cancel && l.now < s.noopAt, action.Verb != slot.Cancel && l.now < s.restUntil:
			continue
		case action.Verb == slot.Cancel:
			noops = append(noops, c)
		case l.needsCheck(s, action.Verb, sendsEnd):
			c.bump = action.Verb == slot.Replace
			c.routine = c.bump && s.Complaint == chain.Acknowledged
			calls = append(calls, c)
		case l.needsCheck(s, action.Verb, windowEnd):
			l.withhold(s)
		}
		raise = raise || action.Raise && action.Verb != slot.Wait
	}
	// Calls that came to nothing take turns behind the others, or the few at the front would have every check.
	turn := func(c repairCase) time.Duration {
		if c.Order.Nonce == from {
			return 0
		}
		return c.restUntil
	}
	slices.SortStableFunc(calls, func(a, b repairCase) int { return cmp.Compare(turn(a), turn(b)) })
	for _, c := range calls[min(len(calls), room):] {
		l.withhold(c.openSlot)
	}
	return noops, calls[:min(len(calls), r.most, room)], raise
}

// remedy returns the transaction that a slot needs, if it needs one.
func (l *Lane) remedy(j *job, c repairCase, answers []chain.Answer, view *slot.View) (tx wire.Unsigned, ok bool) {
	s, o := c.openSlot, c.Order
	if l.slots[o.Nonce] != s || s.Attempt != c.judged {
		return tx, false
	}
	if o.Nonce < l.repair.consumed {
		// The slot is mined. A recheck would be seeing the order's own effect.
		s.Sent, s.takenAt = true, l.now
		return tx, false
	}
	var passed, borneOut bool
	var result check.Result
	if c.check != nil {
		result = c.result(answers)
		if borneOut = l.bearsOut(s.seconded, j, &result); borneOut {
			result.Alone, result.Agreed = false, s.seconded.on
		}
		passed = l.judgeRecheck(j, c, result) && (borneOut || l.judgeLimit(j, &c, &result, answers) && l.mayRestOn(&result))
		if s.seconded = (seconded{}); passed && l.repair.patient && c.bump {
			s.seconded, s.restUntil = seconded{l.now, cmp.Or(result.Agreed, j.head.BlockRef)}, 0
			l.repair.hurry(l.now)
		}
		if l.lacksSecondOpinion(s, &result) {
			l.noteUnread(s, nil)
		}
		if !l.repair.patient || passed || result.Failure.Reason != order.Undecided {
			s.OneOpinion = result.Passed && result.Alone
		}
	}
	if l.line.Refused(&s.Slot, l.before(s), view) {
		l.repair.hurry(l.now)
	}
	action := slot.Decide(&s.Slot, &l.line, view)
	tx = wire.Unsigned{Order: o.ID, Revision: o.Spec.Revision, Nonce: o.Nonce, Position: len(o.Attempts), Fees: action.Fees}
	switch {
	case action.Verb == slot.Replace && passed && !l.repair.patient && (borneOut || l.mayBump(j, c.check, &result)):
		tx.Kind, tx.Call, tx.Agreed = order.FeeBump, o.Call(), result.Agreed
		if call := o.DearestCall(); o.IsCarrier() {
			tx.Replaces = &wire.Replaced{Fees: call.Fees, Signature: call.Signature, Mark: call.Mark}
		}
	case action.Verb == slot.Resend && passed && s.checkedAt == 0: // It has passed only with more gas than it was signed with.
		s.Barred = unaffordable
	case action.Verb == slot.Cancel:
		tx.Kind, tx.Why = order.Noop, action.Why
		if call := o.DearestCall(); call != nil {
			tx.Replaces = &wire.Replaced{Call: o.Call(), Fees: call.Fees, Signature: call.Signature, Mark: call.Mark}
		}
	}
	return tx, tx.Kind != 0
}

// before returns the open slot just before s, or nil.
func (l *Lane) before(s *openSlot) *slot.Slot {
	if before := l.slots[s.Order.Nonce-1]; before != nil {
		return &before.Slot
	}
	return nil
}

// putOff keeps a call back until another block, for a failed check that is no reason to stop it.
func (l *Lane) putOff(s *openSlot, head *chain.Head, why string) {
	s.checkedAt, s.checkedOn, s.waitsPast, s.wasBehind = 0, order.BlockRef{}, head.BlockRef, l.behind(s)
	s.Fail(why, l.now+stopGrace)
}

// settleLapse stops a call whose failed check counts, once the store has followed that block too. Only then
// is it known whether a reorg undid an earlier call of its tag.
func (l *Lane) settleLapse(s *openSlot) {
	if s.lapse == nil || l.view.Cursor < s.lapsedAt {
		return
	}
	if !l.behind(s) {
		s.Lapsed = s.lapse
	}
	s.lapse, s.failures = nil, evidence.Failures{}
}

func (l *Lane) behind(s *openSlot) bool {
	_, found := slices.BinarySearch(l.view.Progress.Behind, s.Order.Nonce)
	return found
}

// repairRefused rests the slots whose attempts the signers forbid, so that those behind them get their turn. The policy may
// change back, so a call goes on waiting for as long as any other that blocks its lane.
func (l *Lane) repairRefused(j *job, refusal *wire.Refusal) {
	var why *order.Failure
	switch {
	case j.unanimous && j.price:
		why = &order.Failure{Reason: order.FeeLimit, Detail: refusal.Detail}
	case j.unanimous:
		why = &order.Failure{Reason: order.Policy, Detail: refusal.Detail}
	case j.ruling != nil && !j.price: // The reason policy would take every signer's word.
		why = &order.Failure{Reason: order.Delayed, Detail: refusal.Signer + " refuses it, and no other signer signs it: " + refusal.Detail}
	}
	refused := &j.request.Txs[0]
	for i := range j.request.Txs {
		tx := &j.request.Txs[i]
		s := l.slots[tx.Nonce]
		if s == nil || i > 0 && (why == nil || !asksAsMuch(tx, refused, j.price)) {
			continue
		}
		s.restUntil = l.now + restPeriod
		if tx.Kind == order.Noop {
			s.noopAt = s.restUntil
		} else if why != nil {
			s.Barred = why
			l.repair.hurry(l.now)
		}
	}
}

// asksAsMuch reports whether any policy that forbids one bump, for its price or not, forbids another too.
func asksAsMuch(tx, refused *wire.Unsigned, price bool) bool {
	return tx.Kind == order.FeeBump && alike(tx.Call, refused.Call) && tx.Fees.Gas >= refused.Fees.Gas && (!price || tx.Fees.Cap >= refused.Fees.Cap)
}
