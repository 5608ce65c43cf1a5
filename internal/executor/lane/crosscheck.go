package lane

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/chain/evidence"
	"github.com/kestrel-perps/kestrel/internal/chain/quota"
	"github.com/kestrel-perps/kestrel/internal/executor/check"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

const (
	// maxCrossChecked is the most orders in one cross-check. Past maxAwaitingCrossCheck more are dropped, to be asked for again.
	maxCrossChecked, maxAwaitingCrossCheck = 64, 1024
	// maxCrossCheckedBytes is the size past which one takes no more orders.
	maxCrossCheckedBytes = 1 << 20
	// slotOtherSenders is how many other addresses try a signed call. Its own could send it a moment ago.
	slotOtherSenders = 2
	// stopGrace is how long a signed stop's check may fail before it gets a no-op. It cannot go back to rest, as an
	// unsigned one does, but its lane stands still meanwhile. Any call in a line gets as long for a failure that does not count yet.
	stopGrace = 5 * time.Second
)

// crossChecks confirm failed checks. They wait for a second endpoint, so nothing else waits for them. A lane has two lines of them.
// A signed call holds up its lane meanwhile, so its cross-check is part of its repair. That of an unsigned order can wait for spare quota.
type crossChecks struct {
	kind    quota.Kind
	waiting []crossCheckCase
	listed  map[order.ID]bool
	// open are being read as id, at head.
	open []crossCheckCase
	id   uint64
	head chain.Head
	// supplies has the feeds of the guarded ones among the first so many that wait, whose carriers cannot be built without their bytes.
	supplies fetching
	count    int
}

type crossCheckCase struct {
	item wire.Item
	// slot is nil for an unsigned order.
	slot *openSlot
	// guard, unless zero, is the one through which the order goes.
	guard common.Address
	// failedAt is the block of the failed check. No older one may confirm it.
	failedAt   uint64
	crossCheck check.CrossCheck
	// ample, unless nil, is the run with all the gas of an order that is being measured.
	ample *check.Pair
	// For a slot, nonce is the index of the signer's nonce, and ownBytes what planOwnBytes returned.
	nonce, ownBytes int
}

func newCrossChecks(kind quota.Kind) crossChecks {
	return crossChecks{kind: kind, listed: map[order.ID]bool{}}
}

func (h *crossChecks) ask(c crossCheckCase) {
	if !h.listed[c.item.Order] && len(h.waiting) < maxAwaitingCrossCheck {
		h.listed[c.item.Order], h.waiting = true, append(h.waiting, c)
	}
}

func (l *Lane) stepCrossChecks(h *crossChecks) {
	if len(h.waiting) == 0 || len(h.open) > 0 || !l.current {
		return
	}
	if h.supplies.feeds == nil {
		l.fetchForCrossChecks(h)
	}
	if h.isFetching() {
		return
	}
	signer, count := l.state.ID.Signer, h.count
	others := slices.DeleteFunc(l.world.Addresses(), func(a common.Address) bool { return a == signer })
	plan := l.newPlan(0)
	for _, c := range h.waiting[:count] {
		otherSenders := others
		switch {
		case l.head.Number < c.failedAt:
			delete(h.listed, c.item.Order)
			continue
		case c.guard != common.Address{}:
			l.crossCheckAlone(&plan, c)
			continue
		case c.slot != nil:
			c.nonce, otherSenders = plan.Nonce(signer), others[:min(len(others), slotOtherSenders)]
			c.ownBytes = l.planOwnBytes(&plan, c.slot.Order)
		case c.item.OtherSender != common.Address{}:
			otherSenders = []common.Address{c.item.OtherSender}
		}
		c.crossCheck, c.ample = plan.CrossCheck(c.item.Spec, signer, otherSenders), l.planAmple(&plan, &c.item)
		h.open = append(h.open, c)
	}
	h.supplies = fetching{}
	h.waiting = slices.Delete(h.waiting, 0, count)
	if len(h.open) > 0 {
		h.id, h.head = l.nextID(), l.head
		l.world.Confirm(h.id, h.kind, h.head.BlockRef, plan.Queries)
	}
}

func (l *Lane) fetchForCrossChecks(h *crossChecks) {
	h.count = 0
	for size := 0; h.count < min(len(h.waiting), maxCrossChecked) && size < maxCrossCheckedBytes; h.count++ {
		size += h.waiting[h.count].item.Spec.Msgsize()
	}
	if h.kind == quota.Send {
		h.count = min(h.count, max(l.recheckRoom(), 1))
	}
	for _, c := range h.waiting[:h.count] {
		if c.guard != (common.Address{}) {
			h.supplies.add(&c.item)
		}
	}
	if h.isFetching() {
		h.id = l.nextID()
		l.world.Read(h.id, l.head.BlockRef, h.supplies.queries())
	}
}

func (h *crossChecks) isFetching() bool { return h.supplies.feeds != nil && h.supplies.fetched == nil }

// crossCheckAlone opens the cross-check of a guarded order, if the lane could carry it.
func (l *Lane) crossCheckAlone(plan *check.Plan, c crossCheckCase) {
	terms := l.suppliedCarriage(&l.head, &l.crossChecks.supplies)
	rider, err := terms.Board(&c.item)
	if err != nil || c.guard != terms.Manifest.Guard {
		delete(l.crossChecks.listed, c.item.Order)
		return
	}
	c.crossCheck = plan.CrossCheckAlone(terms, l.state.ID.Signer, rider)
	l.crossChecks.open = append(l.crossChecks.open, c)
}

func (l *Lane) heard(h *crossChecks, answers []chain.Answer) {
	if h.isFetching() {
		h.supplies.take(answers)
		return
	}
	var findings []wire.Verdict
	for _, c := range h.open {
		delete(h.listed, c.item.Order)
		switch result := c.crossCheck.Result(answers); {
		case c.item.Blocked && (result.Passed || result.Failure != order.Failure{}):
			findings = append(findings, l.verdictOn(&c.item, &result, &h.head))
		case c.item.Measures && result.Passed:
			findings = append(findings, l.verdictOn(&c.item, &result, &h.head))
			findings[len(findings)-1].LeastGas = l.measuredGas(&c, &result, &h.head, answers)
		case result.Failure.Reason == order.Undecided:
		case c.slot == nil:
			findings = append(findings, l.verdictOn(&c.item, &result, &h.head))
			findings[len(findings)-1].Fresh = c.item.TestsAge
		case c.slot.failures.Strength < evidence.Unconfirmed: // It has passed a check since.
		case c.lacksWordOnBytes(&result, answers):
		case answers[c.nonce].Status == chain.Answered && order.Nonce(answers[c.nonce].Number.Uint64()) <= c.slot.Order.Nonce:
			l.weigh(c.slot, &result, c.excuseForBytes(&result, answers), &h.head, l.now)
		}
	}
	h.open = nil
	if len(findings) > 0 {
		l.world.Ready(&wire.Ready{Lane: l.state.ID, Epoch: l.state.Epoch, Findings: findings})
	}
}

func (l *Lane) verdictOn(item *wire.Item, result *check.Result, head *chain.Head) wire.Verdict {
	return wire.Verdict{
		Order: item.Order, Revision: item.Spec.Revision, Turn: item.Turn, Block: head.Number, Made: head.Time,
		Failure: result.Failure, TriggerFalse: result.TriggerFalse, Support: result.Support, Unfed: result.Unfed, Fetched: result.Fetched, Verified: result.Verified,
		InCompany: result.InCompany, Unread: result.Unread, BlockTime: l.cfg.Profile.BlockTime, MaxHeadAge: l.cfg.Profile.MaxHeadAge,
	}
}

// weigh takes a signed order's failed check, which began at a time. Until it counts, the call is neither sent nor stopped.
// excuse, unless nil, is then the reason for its no-op.
func (l *Lane) weigh(s *openSlot, result *check.Result, excuse *order.Failure, head *chain.Head, began time.Duration) {
	if l.behind(s) {
		s.failures, s.AwaitedTag = evidence.Failures{}, s.Order.Spec.Append == nil // Appended bytes would only grow older.
		l.putOff(s, head, "an earlier call of its tag is not mined, and "+result.Failure.Detail)
		return
	}
	item := wire.Item{Order: s.Order.ID, Spec: l.withGasLimit(withoutTrigger(asSigned(s.Order)), s.Order.LeftGuard, common.Address{})}
	// It has passed on a block no newer than this, so the view is not one from before the order. A leader that does not
	// say which slots are behind leaves only time to show that.
	due := evidence.Due{Named: true}
	if l.view.Progress.Cursor == 0 {
		due = evidence.DueAt(item.Spec, s.LearntAt, l.now, order.AnyTime)
	}
	s.checkedAt, s.checkedOn = 0, order.BlockRef{}
	verdict := l.verdictOn(&item, result, head)
	if evidence.MayBeTheSources(&verdict) { // That is another feed's bytes, since the call's own are part of it now.
		l.putOff(s, head, "a source may be at fault, and "+result.Failure.Detail)
		return
	}
	standing := s.failures.Weigh(&verdict, due, began, l.now)
	detail := "it cannot be sent again while " + result.Failure.Detail
	if standing == evidence.Senders {
		detail = fmt.Sprintf("the call reverts from %s, which signed it, and not from another address", l.state.ID.Signer)
	}
	graceUntil := s.failures.Since + stopGrace
	if s.Fail(detail, graceUntil); standing != evidence.Senders {
		s.ExpectVerdict(graceUntil)
	}
	switch {
	case standing == evidence.Own && s.Order.Spec.Trigger != nil && l.now < graceUntil:
	case standing == evidence.Own:
		s.lapse, s.lapsedAt, l.repair.nextAt = cmp.Or(excuse, &result.Failure), head.Number, 0
	case standing >= evidence.Unconfirmed && result.Support == wire.OneView:
		l.slotCrossChecks.ask(crossCheckCase{item: item, slot: s, failedAt: head.Number})
	}
}
