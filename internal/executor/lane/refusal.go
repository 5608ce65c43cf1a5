package lane

import (
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/internal/chain"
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
	// The lane's last is best, since some chains refuse strangers. But a reorg may have undone it unseen, so it must be free to run again.
	if o := l.line.Previous(); o != nil && o.Nonce < l.state.Mined && (o.Newest().Kind == order.Noop || o.Failure == nil && !restsOnStore(o)) {
		return first, [][]byte{o.Raw(o.Newest())}
	}
	return first, [][]byte{order.Decoy(l.state.ID.ChainID, first.Attempt.Fees)}
}

// noteOthers takes whether nodes answered for another transaction, when they had not for this one.
func (s *openSlot) noteOthers(answered bool) {
	if s.singledOut++; !answered {
		s.singledOut = 0
	}
	s.Ignored = answered && (s.Ignored || s.singledOut >= ignoredAfter)
}

// limitTest asks whether gas limits that orders gave, and that a node has refused, are too low even to carry their data.
// No bump changes such a limit, so if endpoints agree on that, the call gets its no-op at once.
type limitTest struct {
	// id is the Confirm in flight, which has one query for each of slots.
	id     uint64
	slots  []*openSlot
	nextAt time.Duration
}

// nowhere has no code, so a call to it needs only the gas that any transaction with that data does.
var nowhere = common.HexToAddress("0x000000000000000000000000000000000000dEaD")

func (t *limitTest) step(l *Lane) {
	if t.id != 0 || l.now < t.nextAt || !l.current {
		return
	}
	var queries []chain.Query
	for s := range l.unmined(l.broadcast.firstDue) {
		if s.Complaint == chain.BadGas && s.Order.Spec.GasLimit != 0 && s.Attempt.Kind != order.Noop && !s.Stopping() && len(queries) < maxCrossChecked {
			call := order.Call{To: nowhere, Data: s.Order.Call().Data}
			t.slots, queries = append(t.slots, s), append(queries, chain.Query{Kind: chain.Call, From: l.state.ID.Signer, Call: call, Gas: s.Attempt.Fees.Gas})
		}
	}
	if len(queries) > 0 {
		t.id = l.nextID()
		l.world.Confirm(t.id, l.head.BlockRef, queries)
	}
}

func (t *limitTest) answered(l *Lane, answers []chain.Answer) {
	for i, s := range t.slots {
		if answer := &answers[i]; answer.Agreed && answer.Limit == chain.OutOfGas {
			s.Lapsed = &order.Failure{Reason: order.Unincludable, Detail: "its gas_limit is too low for any transaction with its data: " + answer.Detail}
			l.repair.hurry(l.now)
		} else {
			t.nextAt = l.now + testPeriod
		}
	}
	t.id, t.slots = 0, nil
}
