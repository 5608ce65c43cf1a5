package schedule

import (
	"bytes"
	"fmt"
	"time"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// When the price rebounds, a check that finds one stop's trigger false shows the same of each stop that needs as large a move. Those go
// back to rest with it, and need no check. See journal/one-members-trouble.md.

const (
	// mostRestedAlong bounds the rulings that one batch adds.
	mostRestedAlong = 2048
	// reboundStretch bounds the stops of one book that it looks at.
	reboundStretch = 8 * mostRestedAlong
	// reboundPause is the longest that failing orders wait for a block after one of a rebound.
	reboundPause = 250 * time.Millisecond
)

// rebound is the last block that showed one, and when it did.
type rebound struct {
	block uint64
	at    time.Duration
}

// awaitsNextBlock reports whether more checks of failing orders would likely only show that block's rebound again.
func (c *Chain) awaitsNextBlock(now time.Duration) bool {
	last := &c.failing.rebound
	return c.state.Cursor.Number <= last.block && now < last.at+reboundPause
}

// restAlong takes a batch whose verdicts have been judged. They are all of one block.
func (s *Scheduler) restAlong(verdicts []wire.Verdict, r *rulings) {
	var books []*book
	nearest := map[*book]*order.Condition{}
	for i := range verdicts {
		t := s.tickets[verdicts[i].Order]
		if t == nil || !t.showsRebound(&verdicts[i]) || !t.guarded() && s.ledger.Version() < 8 { // Older lanes do not say that a plain stop's view reverted.
			continue
		}
		t.chain.failing.rebound = rebound{verdicts[i].Block, s.now.Monotonic}
		trigger, before := t.order.Spec.Trigger, nearest[t.book]
		if before == nil {
			books = append(books, t.book)
		}
		if before == nil || implies(before, trigger) {
			nearest[t.book] = trigger
		}
	}
	most := len(r.list) + mostRestedAlong
	for _, b := range books {
		near, block := nearest[b], verdicts[0].Block
		failure := order.Failure{
			Reason: order.PreconditionFailed,
			Detail: fmt.Sprintf("trigger: another stop's check read a value that is not %s %s", near.Op, order.Decimal(&near.Value, near.Signed)),
		}
		for _, t := range b.nextStretch() {
			awaitsCheck := t.state == ready || t.nap.failing != (failingPlace{})
			if awaitsCheck && len(r.list) < most && t.order.MinBlock <= block && implies(t.order.Spec.Trigger, near) && !t.order.Spec.Fetches() {
				s.rule(t, &wire.Verdict{Block: block, Failure: failure, TriggerFalse: true}, r)
			}
		}
	}
}

// nextStretch returns all of a small book, and the parts of a large one in turn.
func (b *book) nextStretch() []*Ticket {
	from := b.restedTo
	if from >= len(b.tickets) || len(b.tickets) <= reboundStretch {
		from = 0
	}
	b.restedTo = min(from+reboundStretch, len(b.tickets))
	return b.tickets[from:b.restedTo]
}

// implies reports whether a trigger, which may be nil, can hold only where another does.
func implies(c, other *order.Condition) bool {
	if c == nil || c.Op != other.Op || c.Signed != other.Signed {
		return false
	}
	p, q := &c.Probe, &other.Probe
	if p.To != q.To || p.Word != q.Word || p.ViewGas != q.ViewGas || !bytes.Equal(p.Data, q.Data) {
		return false
	}
	switch sign := order.Compare(&c.Value, &other.Value, c.Signed); c.Op {
	case order.Lt, order.Lte:
		return sign <= 0
	case order.Gt, order.Gte:
		return sign >= 0
	default:
		return sign == 0
	}
}

// showsRebound reports whether a verdict is a reading of its trigger that holds for other stops too.
// A view that reverts is no reading, and fetched bytes differ between checks.
func (t *Ticket) showsRebound(verdict *wire.Verdict) bool {
	isReading := verdict.TriggerFalse && verdict.Revision == t.order.Spec.Revision && verdict.Support == wire.Confirmed && verdict.Unread == 0
	return isReading && t.state == ruled && t.book != nil && !t.order.Spec.Fetches()
}
