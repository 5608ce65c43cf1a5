package lane

import (
	"cmp"
	"fmt"
	"time"

	"github.com/holiman/uint256"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/chain/evidence"
	"github.com/kestrel-perps/kestrel/internal/executor/check"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

const (
	// reviewPeriod is how often the open slots are looked over when nothing has happened.
	reviewPeriod = 250 * time.Millisecond
	// minReviewGap keeps a slot that cannot be repaired from being read in a tight loop.
	minReviewGap = 20 * time.Millisecond
	// restPeriod is how long a slot goes unread after a recheck that nothing could be done about.
	restPeriod = time.Second
	// maxPrecautions bounds the bumps of a call that is not yet underpriced.
	maxPrecautions = 2
	// reissueAfter is how long a no-op that cannot be outbid may block before it is signed anew.
	// maxReissued keeps some attempts for when an operator raises the ceiling.
	reissueAfter = 10 * time.Second
	maxReissued  = order.MaxAttempts - 16
)

type repair struct {
	job   *job
	cases []repairCase
	// nonce and noopGas are the indexes of those answers.
	nonce, noopGas int
	// nextAt is when to look over the slots again, and lastAt when that was last done.
	nextAt, lastAt time.Duration
	// consumed is the chain's nonce at block consumedAt, which the store may not have followed yet.
	consumed   order.Nonce
	consumedAt uint64
}

type repairCase struct {
	slot *slot
	// check is nil if the slot is to get a no-op whatever the chain's state.
	check *check.Check
	// resizing means that check estimates the call's gas, and does not use the limit that was signed.
	resizing bool
}

func (r *repair) hurry(now time.Duration) { r.nextAt = min(r.nextAt, max(now, r.lastAt+minReviewGap)) }

func (l *Lane) stepRepair() {
	r := &l.repair
	stamp, fresh := l.world.Stamp()
	// A lane that takes no orders for their price would otherwise never learn that the tip has fallen.
	pricedOut := l.intake.told.Health == wire.FeesTooHigh
	if r.job != nil || len(l.slots) == 0 && !pricedOut || l.now < r.nextAt || !fresh || !l.current || !l.broadcast.probed {
		return
	}
	r.nextAt, r.lastAt, r.cases = l.now+reviewPeriod, l.now, nil
	j := l.newJob(stamp, func() {
		if len(r.cases) > 0 {
			// Down to one, or a later slot's slow recheck would keep the first from its no-op.
			l.fitBatch(len(r.cases), 1, r.lastAt)
		}
		r.job, r.cases = nil, nil
	})
	j.refused = func(refusal *wire.Refusal) { l.repairRefused(j, refusal) }
	from := l.state.Mined
	if r.consumedAt > l.chain.Cursor.Number {
		from = max(from, r.consumed)
	}
	lastUnheld := l.lastUnheld()
	for s := range l.unmined(from) {
		l.condemn(s, stamp.Wall, l.hindrance(s, lastUnheld))
		switch {
		case l.now < s.restUntil:
		case l.wantsNoop(s):
			r.cases = append(r.cases, repairCase{slot: s})
		case !s.order.Ended() && !s.order.InTime(stamp.Interval()):
			// It may have expired, and waits until the stores know.
		case l.head.Number < s.attempt.Checked.Number:
			// An earlier holder saw further. This head may be from before the order's reason to act.
		case s.attempt.Kind == order.Noop || s.stopping() || l.held(s) || s.doubt.Waits(l.head.Number, l.now):
		case l.missized(s):
			r.cases = append(r.cases, repairCase{slot: s, check: new(j.plan.Order(s.order.Spec, l.state.ID.Signer, 0, nil)), resizing: true})
		case l.wantsBump(s) || s.due && !l.sendable(s):
			r.cases = append(r.cases, repairCase{slot: s, check: new(j.plan.Order(s.order.Spec, l.state.ID.Signer, s.attempt.Fees.Gas, nil))})
		}
		if len(r.cases) == l.batchLimit {
			break
		}
	}
	// A slot that a block has passed over may be underpriced, so the tip is worth a read by itself.
	first := l.slots[l.state.Mined]
	passedOver := first != nil && l.hadChance(first)
	if len(r.cases) == 0 && (j.tip < 0 || !passedOver && !pricedOut) {
		return
	}
	if len(r.cases) > 0 {
		signer := l.state.ID.Signer
		r.nonce = j.plan.Nonce(signer)
		r.noopGas = j.plan.Add(chain.Query{Kind: chain.Estimate, From: signer, Call: order.Call{To: signer}})
	}
	r.job = j
	l.world.Read(j.id, j.head.BlockRef, j.plan.Queries)
}

// stopping reports whether a slot's call is to be replaced by a no-op.
func (s *slot) stopping() bool {
	return s.attempt.Kind != order.Noop && (s.doom != nil || s.order.Failure != nil)
}

// condemn looks for a reason to replace a slot's call with a no-op.
func (l *Lane) condemn(s *slot, now order.Time, hindrance string) {
	if hindrance != "" {
		s.hinderedAt = cmp.Or(s.hinderedAt, l.now)
	} else if lostReply := s.due && s.complaint == chain.Unanswered && !l.held(s); !lostReply {
		s.hinderedAt = 0
	}
	switch {
	case s.attempt.Kind == order.Noop || s.stopping():
	case !s.order.Ended() && s.order.ExpiredAt(now):
		s.doom = s.order.Expiry()
	case hindrance != "" && (l.now-s.hinderedAt >= noopAfter || l.givenUp(s)):
		s.doom = &order.Failure{Reason: order.Unincludable, Detail: fmt.Sprintf("it blocked its lane for %s (%s)", noopAfter, hindrance)}
	case l.givenUp(s):
		s.doom = &order.Failure{Reason: order.Unincludable, Detail: fmt.Sprintf("it blocked its lane for %s (%s)", noopAfter, l.whyStuck())}
	}
}

func (l *Lane) givenUp(s *slot) bool { return l.blockedFor(s) >= noopAfter }

// replaceable reports whether a new attempt could get past the one that nodes hold.
func (l *Lane) replaceable(s *slot) bool {
	return l.cfg.Profile.Replacement || s.due || s.order.Nonce >= l.broadcast.pooled || l.givenUp(s)
}

func (l *Lane) escalating(s *slot) bool {
	return l.blocking.escalate && s.order.Nonce == l.blocking.nonce
}

// outbid reports whether a slot needs higher fees. One that is underpriced gets at most one bump
// a block, and is given a block's chance if only its tip is low.
func (l *Lane) outbid(s *slot) bool {
	fees := s.attempt.Fees
	return l.escalating(s) || !l.pricesFor(s).covered(fees) && (l.hadChance(s) || fees.Cap < l.head.BaseFee)
}

// hadChance reports whether a block or a node has passed a slot over. One that a reorg or a
// takeover has just brought here had its chance before.
func (l *Lane) hadChance(s *slot) bool {
	return min(s.seenBlock, s.attempt.Checked.Number+1) < l.chain.Cursor.Number || s.complaint == chain.Cheap
}

// slipping reports whether to bump a call before it is underpriced, which would show only a block
// later and hold up every nonce behind it. A precaution must never turn a call into a no-op, so it
// keeps clear of the limits on fees and attempts.
func (l *Lane) slipping(s *slot) bool {
	last, p := s.attempt.Fees, l.prices()
	pricedEarlier := s.attempt.Checked.Number < l.chain.Cursor.Number
	if !pricedEarlier || !p.thin(last) || len(s.order.Attempts) > maxPrecautions {
		return false
	}
	_, allowed := p.replace(last, last.Gas, l.callCeiling(s.order.Spec, last.Gas)/4*3, false)
	return allowed
}

func (l *Lane) wantsNoop(s *slot) bool {
	again := s.attempt.Kind == order.Noop && (l.outbid(s) || s.complaint == chain.BadGas)
	return (again || s.stopping()) && l.replaceable(s)
}

func (l *Lane) mayBump(s *slot) bool {
	return s.attempt.Kind != order.Noop && !s.stopping() && !s.order.Ended() && l.state.ModeOn(&l.chain) != order.Paused && l.replaceable(s)
}

func (l *Lane) wantsBump(s *slot) bool { return l.mayBump(s) && (l.outbid(s) || l.slipping(s)) }

func (l *Lane) rechecked(j *job, answers []chain.Answer) {
	r := &l.repair
	tip := l.market.tip
	if l.noteMarket(j, answers); l.market.tip > tip || len(r.cases) >= l.batchLimit {
		r.hurry(l.now)
	}
	if len(r.cases) == 0 || answers[r.nonce].Status != chain.Answered {
		j.finish()
		return
	}
	r.consumed, r.consumedAt = order.Nonce(answers[r.nonce].Number.Uint64()), j.head.Number
	l.noteNoopGas(&answers[r.noopGas])
	var txs []wire.Unsigned
	budget := l.spare()
	for _, c := range r.cases {
		if tx, ok := l.remedy(j, c, answers, &budget); ok {
			txs = append(txs, tx)
			l.blocking.escalate = l.blocking.escalate && tx.Nonce != l.blocking.nonce
		}
	}
	l.sign(j, txs)
}

// remedy returns the transaction that a slot needs, if it needs one.
func (l *Lane) remedy(j *job, c repairCase, answers []chain.Answer, budget *uint256.Int) (tx wire.Unsigned, ok bool) {
	s, o := c.slot, c.slot.order
	if l.slots[o.Nonce] != s {
		return tx, false
	}
	if o.Nonce < l.repair.consumed {
		// The slot is mined. A recheck would be seeing the order's own effect.
		s.due, s.takenAt = false, l.now
		return tx, false
	}
	tx = wire.Unsigned{Order: o.ID, Revision: o.Spec.Revision, Nonce: o.Nonce, Position: len(o.Attempts)}
	if c.check != nil {
		if gas, passed := l.judgeRecheck(j, c, c.check.Result(answers)); passed && (gas != s.attempt.Fees.Gas || l.wantsBump(s)) {
			if tx.Fees, ok = l.priceBump(s, gas, budget); ok {
				tx.Kind, tx.Call = order.FeeBump, o.Spec.Call
				return tx, true
			}
		}
	}
	if !l.wantsNoop(s) || tx.Position >= order.MaxAttempts {
		return tx, false
	}
	gas := l.market.noopGas
	if s.attempt.Kind == order.Noop && s.complaint == chain.BadGas {
		gas = min(max(gas, 2*s.attempt.Fees.Gas), l.cfg.Policy.MaxGas, l.head.GasLimit)
	}
	tx.Kind, tx.Why = order.Noop, cmp.Or(o.Failure, s.doom)
	if tx.Fees, ok = l.pricesFor(s).replace(o.Newest().Fees, gas, l.noopCeiling(gas, lastCallCap(o)), l.escalating(s)); !ok {
		tx.Fees, ok = l.reissue(s, gas)
	}
	return tx, ok
}

// judgeRecheck reports whether a slot's call may go on, and with which gas limit. A limit that we
// chose and that no longer suits the call is replaced in a fee bump.
func (l *Lane) judgeRecheck(j *job, c repairCase, result check.Result) (gas uint64, passed bool) {
	s, spec := c.slot, c.slot.order.Spec
	need := l.gas(&j.head).Estimate(&result)
	switch gas = s.attempt.Fees.Gas; {
	case result.Failure.Reason == order.SimulationReverted && spec.GasLimit == 0 && !c.resizing:
		s.reverted, s.checkedAt = true, 0
		l.repair.hurry(l.now)
	case result.Failure.Reason != order.Undecided:
		l.weigh(s, &result, &j.head, j.began)
	case !result.Passed:
	case !c.resizing || need <= gas && gas <= j.head.GasLimit:
		s.checkedAt, s.reverted, s.doubt = j.began, false, evidence.Doubt{}
		return gas, true
	case need > min(j.head.GasLimit, l.cfg.Policy.MaxGas) || !l.mayBump(s):
		s.doubt, s.restUntil = evidence.Doubt{}, l.now+restPeriod
	default:
		s.doubt = evidence.Doubt{}
		return l.gas(&j.head).Unsimulated(need, spec.Call.Data, !spec.MaxFee.IsZero()), true
	}
	return gas, false
}

// reissue prices a no-op that has other bytes than the last, and need not outbid it. A node may drop
// a transaction and call it "already known" for ever, and one at its ceiling has no other successor.
func (l *Lane) reissue(s *slot, gas uint64) (order.Fees, bool) {
	last, p := s.attempt.Fees, l.prices()
	// A node that says that the slot is held has an attempt which this would not replace.
	due := s.attempt.Kind == order.Noop && l.escalating(s) && l.now-s.learntAt >= reissueAfter && s.complaint != chain.SlotHeld
	fees := order.Fees{Gas: max(gas, last.Gas+1)}
	fees.Cap = min(last.Cap, l.noopCeiling(fees.Gas, lastCallCap(s.order)))
	fees.Tip = min(max(last.Tip, p.ampleTip()), fees.Cap)
	return fees, due && len(s.order.Attempts) < maxReissued && fees.Gas <= l.cfg.Policy.MaxGas && p.covered(fees)
}

// priceBump returns a call's next fees. If a ceiling forbids them, the slot gets a no-op instead.
// If only the balance does, it waits: a top-up revives the attempt that it has.
func (l *Lane) priceBump(s *slot, gas uint64, budget *uint256.Int) (order.Fees, bool) {
	last, spec := s.attempt.Fees, s.order.Spec
	ceiling := l.callCeiling(spec, gas)
	var own uint256.Int
	own.Add(budget, &s.cost)
	fees, allowed, funded := l.priceWithin(&own, spec.Call, l.pricesFor(s), func(p prices) (order.Fees, bool) {
		return p.replace(last, gas, ceiling, l.escalating(s))
	})
	if !allowed && ceiling == l.cfg.Policy.Ceilings.Call && l.now-l.policySince < policyProbation {
		s.restUntil = l.now + restPeriod
		return fees, false
	}
	if !allowed || len(s.order.Attempts) >= order.MaxCallAttempts {
		s.doom = &order.Failure{Reason: order.FeeLimit, Detail: fmt.Sprintf("it was not mined at a cap of %d wei a gas, and its limit is %d", last.Cap, ceiling)}
		return fees, false
	}
	if funded {
		*budget = own
	}
	return fees, funded
}

// repairRefused turns a bump that every signer forbids into a no-op. If some could not be asked, the
// slot rests, so that those behind it get their turn.
func (l *Lane) repairRefused(j *job, refusal *wire.Refusal) {
	for _, c := range l.repair.cases {
		switch s := c.slot; {
		case s.order.ID != refusal.Order:
		case !j.unanimous:
			s.restUntil = l.now + restPeriod
		case s.doom == nil && j.price:
			s.doom = &order.Failure{Reason: order.FeeLimit, Detail: refusal.Detail}
		case s.doom == nil:
			s.doom = &order.Failure{Reason: order.Policy, Detail: refusal.Detail}
		}
	}
}
