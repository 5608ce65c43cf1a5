package lane

import (
	"slices"
	"time"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/chain/evidence"
	"github.com/kestrel-perps/kestrel/internal/chain/quota"
	"github.com/kestrel-perps/kestrel/internal/executor/check"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// A signed call whose check fails waits for the earlier unmined calls of its tag, which might mend it. After a reorg those stand
// behind other calls that wait so. So the lane has them run, and a failure that they leave untouched waits for none of them.
// See journal/lapses-in-a-reorg.md.

// maxTried is how many earlier calls are run at once, past which no more slots join.
const maxTried = 512

// tagWait follows one part of a slot's check, which fails while the slot is behind.
type tagWait struct {
	stage tagStage
	// result is the latest such failure, of a check of head that began at a time.
	result check.Result
	head   chain.Head
	began  time.Duration
	// failures is what its failures would come to, if it were behind no call.
	failures evidence.Failures
	// askedAt is when the leader was last asked, and calls its answer, as of reopenings.
	askedAt    time.Duration
	calls      []wire.EarlierCall
	reopenings uint64
}

type tagStage uint8

const (
	// unshown means that nothing is known of the earlier calls, and mayMend that they bear on the failure or do not all run.
	unshown tagStage = iota
	mayMend
	// listed calls are to be run, or are being run.
	listed
	// cannotMend is the word of two endpoints.
	cannotMend
)

// mending has one read in flight, as id, for the slots that are open.
type mending struct {
	wanted        []wire.Verdict
	waiting, open []tagCase
	id            uint64
}

type tagCase struct {
	slot *openSlot
	*tagWait
}

// awaitsTag reports whether an earlier call of a slot's tag might mend a failure.
func (l *Lane) awaitsTag(s *openSlot, failure *order.Failure) bool {
	w := s.tagWait
	return l.behind(s) && (w == nil || w.stage != cannotMend || w.reopenings != l.view.Progress.Reopenings || !evidence.SamePart(failure, &w.result.Failure))
}

// doubtTag takes a failure that waits so, and asks for the earlier calls.
func (l *Lane) doubtTag(s *openSlot, result *check.Result, head *chain.Head, began time.Duration) {
	w := s.tagWait
	if w == nil || w.stage == cannotMend || !evidence.SamePart(&result.Failure, &w.result.Failure) {
		w = &tagWait{failures: s.failures}
	}
	s.tagWait, w.result, w.head, w.began = w, *result, *head, began
	w.failures.Weigh(&wire.Verdict{Failure: result.Failure, Block: head.Number, BlockTime: l.cfg.Profile.BlockTime}, evidence.Due{Named: true}, began, l.now)
	if _, mayRun := l.failedCall(s, &result.Failure); mayRun && w.stage != listed && (w.askedAt == 0 || l.now-w.askedAt >= restPeriod) {
		w.askedAt, l.mending.wanted = l.now, append(l.mending.wanted, wire.Verdict{Order: s.Order.ID, WantsEarlier: true})
	}
}

// failedCall returns the query, without the earlier calls, of the part that has failed. None can be made of what takes a source's bytes, or deploys its own code.
func (l *Lane) failedCall(s *openSlot, failure *order.Failure) (q chain.Query, mayRun bool) {
	spec, condition := s.Order.Spec, evidence.FailedPrecondition(s.Order.Spec, failure)
	q = chain.Query{Kind: chain.Mendable, Prelude: &chain.Prelude{Condition: condition, Start: l.cfg.Profile.NextTime(l.head.Time)}}
	if condition != nil {
		q.Call, q.Gas = order.Call{To: condition.Probe.To, Data: condition.Probe.Data}, l.cfg.Policy.MaxGas
		mayRun = condition.Probe.Append == nil && condition.Probe.To != chain.Creation
	} else {
		q.From, q.Call, q.Gas = l.state.ID.Signer, spec.Call, s.Call().Fees.Gas
		mayRun = failure.Reason == order.SimulationReverted
	}
	return q, mayRun && spec.Append == nil && l.now >= l.simulations.at
}

// noteEarlier takes the leader's answers. Calls that may mend a failure are run again only once they are fewer, or a reorg has come.
func (l *Lane) noteEarlier(p *wire.Progress) {
	for _, list := range p.Earlier {
		s := l.slots[list.Nonce]
		if s == nil || s.tagWait == nil {
			continue
		}
		if w := s.tagWait; w.stage == unshown || w.stage == mayMend && (len(list.Calls) != len(w.calls) || p.Reopenings != w.reopenings) {
			w.stage, w.calls, w.reopenings = listed, list.Calls, p.Reopenings
			l.mending.waiting = append(l.mending.waiting, tagCase{s, w})
		}
	}
}

func (l *Lane) isCurrent(c tagCase) bool {
	return l.slots[c.slot.Order.Nonce] == c.slot && c.slot.tagWait == c.tagWait
}

func (l *Lane) stepMending() {
	m := &l.mending
	if len(m.wanted) > 0 {
		l.world.Ready(&wire.Ready{Lane: l.state.ID, Epoch: l.state.Epoch, Findings: m.wanted})
		m.wanted = nil
	}
	if len(m.waiting) == 0 || len(m.open) > 0 || !l.current {
		return
	}
	m.waiting = slices.DeleteFunc(m.waiting, func(c tagCase) bool { return !l.isCurrent(c) })
	var queries []chain.Query
	for most, tried := min(len(m.waiting), maxCrossChecked, max(l.recheckRoom(), 1)), 0; len(m.open) < most && tried < maxTried; {
		c := m.waiting[len(m.open)]
		q, _ := l.failedCall(c.slot, &c.result.Failure)
		for _, call := range c.calls {
			q.Prelude.Calls = append(q.Prelude.Calls, chain.Query{From: call.From, Call: call.Call, Gas: call.Gas})
		}
		m.open, queries, tried = append(m.open, c), append(queries, q), tried+len(c.calls)
	}
	if m.waiting = slices.Delete(m.waiting, 0, len(m.open)); len(m.open) > 0 {
		m.id = l.nextID()
		l.world.Confirm(m.id, quota.Send, l.head.BlockRef, queries)
	}
}

// mendingTried takes the answers. A failure that nothing earlier can mend is weighed after all.
func (l *Lane) mendingTried(answers []chain.Answer) {
	for i, c := range l.mending.open {
		switch s, a := c.slot, &answers[i]; {
		case a.Status != chain.Answered:
			c.stage = unshown
		case !a.Number.IsZero():
			c.stage = mayMend
		case l.isCurrent(c):
			c.stage, c.calls, s.AwaitedTag, s.waitsPast = cannotMend, nil, false, order.BlockRef{}
			if s.failures.Strength == 0 && s.lapse == nil {
				s.failures = c.failures
				l.weigh(s, &c.result, nil, &c.head, c.began)
			}
			l.repair.hurry(l.now)
		}
	}
	l.mending.open = nil
}
