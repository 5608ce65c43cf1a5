package lane

import (
	"cmp"
	"fmt"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/executor/check"
	"github.com/kestrel-perps/kestrel/internal/order"
)

// What a node says of a send settles nothing by itself. These tests find out whether a refusal is the call's own.

// A refused slot is tested every testPeriod. One without an answer counts as ignored after so many tests in a row.
const testPeriod, ignoredAfter = time.Second, 2

// test returns the first slot and a transaction that cannot be mined, if it is time to send one. A slot without an answer may have
// met an outage, a rate limit, or a refusal in words that we do not know. The answer for another transaction tells them apart.
func (l *Lane) test() (*openSlot, [][]byte) {
	b, first := &l.broadcast, l.slots[l.state.Mined]
	if first == nil || first.Sent || first.Complaint != chain.Unanswered || first.Stopping() || l.view.Paused {
		b.testAt = l.now + testPeriod
		return nil, nil
	}
	if !first.tried || l.now < max(b.testAt, first.learntAt+testPeriod) {
		return nil, nil
	}
	b.testAt, first.tried = l.now+testPeriod, false
	// The lane's last is best, since some chains refuse strangers.
	if o := l.line.Previous(); o != nil && o.Nonce < l.state.Mined && l.mayRepeat(o) {
		return first, [][]byte{o.Raw(o.Newest())}
	}
	return first, [][]byte{order.Decoy(l.state.ID.ChainID, first.Attempt.Fees)}
}

// mayRepeat reports whether a mined slot may be sent again. A reorg that the store has yet to follow could let it run.
func (l *Lane) mayRepeat(o *order.Order) bool {
	linked := l.lineage.relate(l.head.BlockRef, l.chain.Cursor) == sameBranch
	return o.Newest().Kind == order.Noop || o.Failure == nil && (linked || !restsOnStore(o))
}

// noteOthers takes whether nodes answered for another transaction, when they had not for this one. That shows only that they
// validate. So if they refuse several lanes, and take nothing, just the first lane acts on it, and its no-op shows the rest.
func (l *Lane) noteOthers(s *openSlot, answered bool) {
	if s.singledOut++; !answered {
		s.singledOut = 0
	}
	singled := answered && (s.Ignored || s.singledOut >= ignoredAfter)
	s.Ignored = singled && !l.view.Progress.Yields || l.overtaken(s) && (singled || !s.Hangs)
}

// overtaken reports whether a transaction that was signed after nodes began to refuse a slot has been mined. Lanes' heads may be a block apart.
func (l *Lane) overtaken(s *openSlot) bool {
	taken := l.view.Progress.Taken
	return s.refusedOn != 0 && (taken > s.refusedOn+1 || taken > s.refusedOn && l.cfg.Profile.SlowBlocks())
}

// noteAnswer takes what a node has just said of a slot's attempt.
func (l *Lane) noteAnswer(s *openSlot) {
	if s.Complaint == chain.Unanswered {
		s.refusedOn = cmp.Or(s.refusedOn, l.head.Number)
		return
	}
	s.AnsweredAt, s.refusedOn, s.Ignored = l.now, 0, false
	if s.Complaint != chain.BadGas || s.Order.Spec.GasLimit == 0 || s.Attempt.Kind == order.Noop {
		return
	}
	// No bump changes a limit that the order gave. One that is too low only for a rollup's charge may yet be enough.
	l.testLimitsUntil = l.now + limitsTestedFor
	if least := order.FloorGas(s.Order.Call().Data); s.Attempt.Fees.Gas < least {
		s.Lapsed = &order.Failure{Reason: order.Unincludable, Detail: fmt.Sprintf("its gas_limit is below the %d gas that nodes ask of any transaction with its data", least)}
	}
}

// limitsTestedFor is how long after a refused gas limit the lane tests those of orders that are not simulated.
const limitsTestedFor = 10 * time.Minute

// nowhere has no code, so a call to it needs only the gas that any transaction with that data does.
var nowhere = common.HexToAddress("0x000000000000000000000000000000000000dEaD")

// planLimitTest returns the index of the answer that says whether an unsigned order's gas limit can carry its data, or -1.
func (l *Lane) planLimitTest(plan *check.Plan, spec *order.Spec) int {
	if !spec.SkipSimulate || spec.GasLimit == 0 || l.now >= l.testLimitsUntil {
		return -1
	}
	return plan.Add(chain.Query{Kind: chain.Call, From: l.state.ID.Signer, Call: order.Call{To: nowhere, Data: spec.Call.Data}, Append: spec.Append, Gas: spec.GasLimit})
}
