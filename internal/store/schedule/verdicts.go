package schedule

import (
	"cmp"
	"slices"
	"time"

	"github.com/kestrel-perps/kestrel/internal/chain/evidence"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/store/ledger"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

const (
	// setAsideFor is how long an order waits for a price or a policy before it is tried anyway.
	setAsideFor = time.Minute
	// shownFor is how long the cause of a delay stands before another replaces it. Its text may hold
	// prices, which would otherwise make a log entry of every check.
	shownFor = 10 * time.Second
)

// rulings are what one message of a lane leads to.
type rulings struct {
	list    []ledger.Ruling
	tickets []*Ticket
	// crossChecks list the orders whose failures the lane is to confirm, by their routes.
	crossChecks []*wire.Work
}

func (r *rulings) add(t *Ticket, block uint64, failure order.Failure) *ledger.Ruling {
	r.list = append(r.list, ledger.Ruling{Order: t.order.ID, Revision: t.order.Spec.Revision, Block: block, Failure: failure, RefusedSince: t.failures.RefusedSince()})
	return &r.list[len(r.list)-1]
}

// lateAfter returns how long a batch may take, and not count as late.
func lateAfter(maxCheckAge time.Duration) time.Duration { return maxCheckAge * 9 / 10 }

// release ends a lane's batch, if it has one.
func (s *Scheduler) release(ln *Lane, verdicts []wire.Verdict) {
	if b := ln.batch; b != nil {
		ln.batch = nil
		s.end(ln, b, verdicts)
	}
}

// end takes a batch back. Orders that got no slot keep their place in line, and give their gas back.
func (s *Scheduler) end(ln *Lane, b *batch, verdicts []wire.Verdict) {
	c := ln.chain
	span := s.now.Monotonic - b.handedAt
	took := cmp.Or(b.took, span)
	late := took > lateAfter(s.tuning.MaxCheckAge)
	unchecked := len(verdicts) == len(b.items) && !slices.ContainsFunc(verdicts, func(v wire.Verdict) bool { return !v.Early }) // Its time says nothing.
	if !late && !b.aside && !unchecked {                                                                                        // One slow order or source must not space out everyone's batches.
		c.cycle += (span - c.cycle) / cycleSmoothing
	}
	if late && !b.aside {
		ln.ranOutAt = s.now.Monotonic
	}
	b.suspect = b.suspect || b.aside && !slices.ContainsFunc(verdicts, passes) && len(verdicts) == len(b.items) // Its source may be slow, and nothing was to be signed.
	b.suspect = b.suspect || unchecked
	c.finished(b, len(c.lanes), took, s.tuning.MaxCheckAge)
	if !unchecked {
		c.vanguard.ended(b, s.now.Monotonic)
	}
	c.meter.spend(-b.gas)
	verdictOf := make(map[order.ID]*wire.Verdict, len(verdicts))
	for i := range verdicts {
		verdictOf[verdicts[i].Order] = &verdicts[i]
	}
	var r rulings
	fetchTickets(b.tickets)
	for i, t := range b.tickets {
		verdict := verdictOf[b.items[i].Order]
		if !late {
			c.refund(b, t, verdict)
		}
		t.cameBack(b, verdict)
		t.batch = nil
		if t.slow+t.lateAlone > 0 && !late && (t.state == gone || verdict != nil) {
			s.provedPrompt(t)
		}
		switch {
		case t.state == gone && verdict == nil:
			s.leftUnfaulted(t)
		case t.state == gone:
		case verdict != nil && passes(*verdict):
			t.gasLimit, t.failures = cmp.Or(verdict.Gas, t.gasLimit), evidence.Failures{}
			t.served, t.shown, t.servedRevision, t.servedAt = verdict.Served, verdict.Shown, verdict.Revision, s.now.Monotonic
			t.passed(ln)
			t.let = t.failing() // Its second check belongs to the same turn.
			s.enter(t, ready)
		case verdict != nil && (verdict.InCompany || verdict.Displaced): // Neither says anything of the order itself.
			b.revertedBehind(i, verdict)
			s.enter(t, ready)
		case verdict != nil && verdict.Early:
			s.awaitBlock(t)
		case t.unsaved(): // No ruling can name it yet.
			s.noteRevert(ln, t, verdict)
			s.enter(t, ready)
		case late && verdict == nil && c.overlap.explains(b):
			s.enter(t, ready)
		case late && (verdict == nil || verdict.Failure.Reason == order.Undecided && !verdict.Unfed):
			s.ranOutOfTime(t, len(b.tickets), &r)
		case verdict != nil:
			t.split(verdict, len(b.tickets))
			s.judge(ln, t, &b.items[i], verdict, b.handedAt, &r)
		case t.refusal != nil:
			s.setBack(t, &r)
		default:
			s.enter(t, ready)
		}
		s.markOut(t, false)
		if verdict != nil {
			s.takeFinding(t, &r)
		}
		t.finding, t.refusal = nil, nil
	}
	s.restAlong(verdicts, &r)
	s.propose(ln, r)
}

// cameBack notes what a batch has shown that bears on the ticket's next one. verdict may be nil.
func (t *Ticket) cameBack(b *batch, verdict *wire.Verdict) {
	setBack := b.spoilt
	if verdict != nil {
		setBack, t.unread = verdict.Displaced, cmp.Or(verdict.Unread, t.unread)
	}
	if verdict != nil && verdict.InCompany {
		t.failedBehind++
	}
	if setBack && t.survived >= 0 {
		t.survived++
	}
}

// leftUnfaulted takes a ticket that has left the queue with no verdict against it. Others may have shared its former trouble.
func (s *Scheduler) leftUnfaulted(t *Ticket) {
	if t.unfedAt != 0 {
		s.sourceMended(t)
	}
	if t.failing() {
		t.chain.failing.earn(mendedEarns)
	}
	s.gotThrough(t)
	t.chain.failing.mending.note(t, true)
	s.recallAhead(t)
}

// passes reports whether a verdict only asks for another check.
func passes(v wire.Verdict) bool { return v.Gas != 0 || v.Served != 0 }

// judge decides what a lane's verdict on an item means. Its check began no earlier than began.
func (s *Scheduler) judge(ln *Lane, t *Ticket, item *wire.Item, verdict *wire.Verdict, began time.Duration, r *rulings) {
	// A check that an endpoint left undecided says nothing of the source. One that only needs a lower price has passed.
	if !verdict.Unfed && verdict.Fetched == 0 && (verdict.Failure.Reason != order.Undecided || verdict.Needs != 0) {
		t.unfedAt, t.blame = 0, ""
	}
	unpaid := t.noteFunds(ln, verdict)
	if t.timesheet.fault = faultOf(verdict); unpaid {
		t.timesheet.fault = order.ByFunds
	}
	if isSilence(verdict) && !unpaid {
		s.noteSilence(t)
		t.chain.failing.mending.note(t, false)
	} else {
		t.silence, t.keptOut = silence{}, verdict.Needs != 0
	}
	if verdict.Support == wire.Confirmed || verdict.Failure.Reason == order.SimulationReverted {
		t.chain.failing.failed(t, s.now.Monotonic)
	}
	switch reason, spent := verdict.Failure.Reason, s.outOfFees(t, verdict); {
	case spent != nil:
		verdict = &wire.Verdict{Block: verdict.Block, Failure: *spent}
	case verdict.Unfed:
		t.failures.Interrupt()
		s.awaitSource(ln, t, item, verdict, verdict.Failure.Detail, r)
		return
	case reason == order.Undecided:
		t.failures.Interrupt()
		if verdict.Needs != 0 && verdict.Needs < t.chain.price() {
			if !t.order.Spec.MaxFee.IsZero() { // A passing fault may have raised its limit past what that can ever cover.
				t.gasLimit = 0
			}
			s.sleep(t, nap{reason: wire.ForFees, until: s.now.Monotonic + setAsideFor, price: verdict.Needs})
		} else if !s.napUndecided(t) {
			return
		}
		s.show(t, verdict.Block, verdict.Failure, r)
		return
	case reason == order.Policy:
		s.awaitPolicy(t, verdict.Block, verdict.Failure.Detail, r)
		return
	case reason == order.PreconditionFailed, reason == order.SimulationReverted:
		if s.overtaken(t, item) {
			s.enter(t, ready)
			return
		}
		if !s.counts(ln, t, item, verdict, began, r) {
			t.timesheet.failedChecks++
			return
		}
		if before := s.mayUndoFailure(t, item, verdict); len(before) > 0 {
			s.condemn(t, verdict, before, r)
			return
		}
	}
	s.rule(t, verdict, r)
}

// overtaken reports whether the orders that an item follows have changed since it was handed out. A write can outlast its batch,
// so another order of the tag or set may even have got a slot.
func (s *Scheduler) overtaken(t *Ticket, item *wire.Item) bool {
	current, blockedBy := s.ledger.ItemThrough(t.order, t.guard)
	return blockedBy != "" || current.Turn != item.Turn || t.order.Spec.Exclusive && !slices.Equal(current.After, item.After)
}

// awaitPolicy sets an order aside that the policy has come to forbid.
func (s *Scheduler) awaitPolicy(t *Ticket, block uint64, rule string, r *rulings) {
	// A slip that is mended between two reports never shows as a change, so the first waits are short.
	t.forbiddenAt = cmp.Or(t.forbiddenAt, s.now.Monotonic)
	span := min(max(3*(s.now.Monotonic-t.forbiddenAt), 2*wire.ReportPeriod), setAsideFor)
	s.sleep(t, nap{reason: wire.ForPolicy, until: s.now.Monotonic + span})
	if delay, shown := (order.Failure{Detail: "the policy now forbids it: " + rule}), t.order.LastCheck; shown == nil || shown.Failure != delay {
		r.add(t, block, delay)
	}
}

// show makes the cause of a delay the order's last check, unless it has a recent one with the same wait for other bytes.
func (s *Scheduler) show(t *Ticket, block uint64, delay order.Failure, r *rulings) {
	shown := t.order.LastCheck
	if shown == nil || shown.Failure.Reason != order.Undecided || shown.Failure != delay && s.now.Wall >= shown.At.Add(shownFor) ||
		shown.RefusedSince != t.failures.RefusedSince() && s.ledger.Version() >= 8 {
		r.add(t, block, delay)
	}
}

// counts reports whether a failed check is to be ruled on. If not, it arranges what the check still lacks.
func (s *Scheduler) counts(ln *Lane, t *Ticket, item *wire.Item, verdict *wire.Verdict, began time.Duration, r *rulings) bool {
	spec, now := t.order.Spec, s.now.Monotonic
	if spec.Exclusive && t.failures.Since <= t.tagSeat().undoneAt { // Its failures so far may rest on what a reorg undid.
		t.failures.Interrupt()
	}
	t.failures.Fetched(verdict, ln.state.Holder, began, s.now.Wall.Add(began-now))
	standing := t.failures.Weigh(verdict, evidence.DueAt(spec, t.checkableSince, now, s.now.Interval()), began, now)
	retry := s.noteRevert(ln, t, verdict) && (t.triesAnother(&verdict.Failure, now) || standing == evidence.Senders)
	keepsTurn := false
	switch {
	case retry && standing != evidence.Own && len(item.After) == 0 && s.betterLane(ln, t) != nil:
		s.enter(t, ready)
		return false
	case evidence.MayBeTheSources(verdict) && (standing <= evidence.Frozen || spec.Trigger != nil):
		s.awaitSource(ln, t, item, verdict, unverified+verdict.Failure.Detail, r)
		return false
	case spec.Trigger != nil: // It only goes back to rest.
		return true
	case standing == evidence.Frozen:
		// Only one executor's answers can show that the source moves, and only another's adapter may be sound. So they take turns.
		if t.frozenOn = cmp.Or(t.frozenOn, ln); ln != t.frozenOn {
			t.backTo = t.frozenOn
		}
		s.awaitSource(ln, t, item, verdict, noNewBytes+verdict.Failure.Detail, r)
		return false
	case standing == evidence.Own:
		return true
	case standing >= evidence.Unconfirmed && verdict.Support == wire.OneView:
		s.askCrossCheck(t, item, verdict, r)
		keepsTurn = spec.Trigger == nil && t.mayKeepTurn(t.failures.RetryAt-now) // The finding is void if another of its tag is signed first.
	}
	n := nap{reason: wire.ForCheck, until: t.failures.RetryAt, block: t.failures.RetryBlock, keepsTurn: keepsTurn}
	if now-t.failures.Since > shownFor {
		s.show(t, verdict.Block, order.Failure{Detail: unproven[standing] + verdict.Failure.Detail}, r)
	}
	s.sleep(t, n)
	return false
}

// askCrossCheck has a failure confirmed.
func (s *Scheduler) askCrossCheck(t *Ticket, checked *wire.Item, verdict *wire.Verdict, r *rulings) {
	item := wire.Item{Order: t.order.ID, Spec: t.order.Spec, Turn: checked.Turn, Unread: t.unread}
	item.LeftGuard = t.order.LeftGuard
	item.OwnGas = item.Spec.GasLimit != 0 && t.gasLimit != 0 // Its own limit may have met a node's cap.
	if len(r.crossChecks) == 0 || r.crossChecks[len(r.crossChecks)-1].Guard != t.guard {
		r.crossChecks = append(r.crossChecks, &wire.Work{CrossCheck: true, Guard: t.guard})
	}
	work := r.crossChecks[len(r.crossChecks)-1]
	work.MinBlock, work.Items = verdict.Block, append(work.Items, item)
}

// unproven tells clients why a failed check has not ended their order.
var unproven = map[evidence.Strength]string{
	evidence.Lone:        "its check failed, and has yet to be repeated: ",
	evidence.Old:         "its check fails on a block that may be older than the order: ",
	evidence.Unconfirmed: "its check fails, but no second endpoint confirms that: ",
	evidence.Senders:     "only an address that is not taking orders can send it: ",
}

// noteRevert remembers a verdict that is a revert, and reports whether it is one. A guarded call comes from the guard on any lane.
func (s *Scheduler) noteRevert(ln *Lane, t *Ticket, verdict *wire.Verdict) bool {
	if verdict == nil || verdict.Failure.Reason != order.SimulationReverted || t.guarded() {
		return false
	}
	if t.passedOn == ln {
		t.passedOn = nil
	}
	t.backTo = t.passedOn
	from := ln.state.ID.Signer
	t.reverts = slices.DeleteFunc(t.reverts, func(r revert) bool { return r.from == from })
	t.reverts = append(t.reverts, revert{from: from, block: verdict.Block, at: s.now.Monotonic, fetched: verdict.Fetched, detail: verdict.Failure.Detail})
	return true
}

// passed notes that an order has passed a check on a lane, and needs another. That lane may be the only one that can send it.
func (t *Ticket) passed(ln *Lane) {
	t.passedOn = ln
	if len(t.reverts) > 0 {
		t.backTo = ln
	}
}

// heard takes the findings of a lane's cross-check.
func (s *Scheduler) heard(ln *Lane, findings []wire.Verdict) {
	var r rulings
	for i := range findings {
		if s.rehearsed(ln.chain, &findings[i]) {
			continue
		}
		ln.chain.functions.noteFinding(ln.state.ID.Signer, &findings[i])
		if t := s.tickets[findings[i].Order]; t != nil {
			t.finding, t.findingFrom = &findings[i], ln
			s.takeFinding(t, &r)
		}
	}
	s.propose(ln, r)
}

// takeFinding judges a ticket's finding, once no lane has the order. One for an order that has moved on meanwhile is dropped.
func (s *Scheduler) takeFinding(t *Ticket, r *rulings) {
	finding := t.finding
	if finding == nil || t.state == inHand {
		return
	}
	t.finding = nil
	if finding.Failure.Reason == order.Undecided {
		s.measured(t, finding)
		return
	}
	if t.state == stayed {
		s.holderFails(t, finding, r)
		return
	}
	if t.state != ready && t.state != asleep || t.nap.doom != nil || t.failures.Strength < evidence.Unconfirmed || t.order.Spec.Revision != finding.Revision {
		return
	}
	ofEarlierTry := len(t.order.Tries) > 0 && finding.Block < t.order.MinBlock
	if item, blockedBy := s.ledger.ItemThrough(t.order, t.guard); blockedBy == "" && item.Turn == finding.Turn && !ofEarlierTry {
		s.judge(t.findingFrom, t, &item, finding, s.now.Monotonic, r)
	}
}

func (s *Scheduler) propose(ln *Lane, r rulings) {
	for _, work := range r.crossChecks {
		work.Lane, work.Epoch = ln.state.ID, ln.state.Epoch
		s.host.Hand(work)
	}
	s.proposeRulings(&r)
}

func (s *Scheduler) proposeRulings(r *rulings) {
	if ruled := r.tickets; len(r.list) > 0 {
		s.host.Rule(r.list, func() {
			for _, t := range ruled {
				s.enter(t, ready) // It is gone unless the order is still queued.
			}
		})
	}
}
