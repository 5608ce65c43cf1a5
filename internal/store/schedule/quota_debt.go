package schedule

import (
	"time"

	"github.com/kestrel-perps/kestrel/internal/wire"
)

// Every lane sees the same credit for checks, and offers room for a whole batch of it. Only the leader can keep those apart,
// so it hands out orders at the pace that the lanes give. See journal/plain-batches.md.

const (
	// quotaAhead is how much of the quotas may be handed out at once. Providers save up about a second's worth.
	quotaAhead = 250 * time.Millisecond
	// longestUnpaid keeps a wrong estimate from holding a chain for long, and longestUrgent from holding its urgent orders.
	longestUnpaid, longestUrgent = time.Second, 2 * quotaAhead
)

type quotaDebt struct {
	// orderTime is as a lane last gave it. The endpoints' quotas will have paid for all that is handed out by paidAt.
	// Urgent orders wait only for each other, which are paid for by urgentPaidAt.
	orderTime, paidAt, urgentPaidAt time.Duration
	// OneCredit means that all lanes spend the same credit. Where each executor has its own, that keeps urgent batches apart.
	OneCredit bool
}

// OrderTime is as in wire.Ready.
func (d *quotaDebt) OrderTime() time.Duration { return d.orderTime }

// hearPace takes a lane's OrderTime. One that has not just had a batch may never have checked an order, and then guesses high.
func (d *quotaDebt) hearPace(orderTime time.Duration, hadBatch bool) {
	if hadBatch || d.orderTime == 0 || orderTime < d.orderTime {
		d.orderTime = orderTime
	}
}

// Owe takes account of slots that are to be checked and sent.
func (d *quotaDebt) Owe(slots int, now time.Duration) {
	d.paidAt = min(max(d.paidAt, now)+time.Duration(slots)*d.orderTime, now+longestUnpaid)
}

// oweFor takes account of a batch. A large plain one is as much as may go at once, so nothing follows it until it is paid for.
func (d *quotaDebt) oweFor(b *batch) {
	from, cost := b.handedAt, time.Duration(b.slots())*d.orderTime
	if len(b.carriers) == 0 && cost >= quotaAhead/2 {
		from += quotaAhead
	}
	d.paidAt = min(max(d.paidAt, from)+cost, b.handedAt+longestUnpaid)
	if !b.slow && d.OneCredit {
		d.urgentPaidAt = min(max(d.urgentPaidAt, from)+cost, b.handedAt+longestUrgent)
	}
}

// refund takes account of a plain order, if its lane has given it back unchecked. verdict may be nil.
func (d *quotaDebt) refund(b *batch, t *Ticket, verdict *wire.Verdict) {
	if t.state != inHand || len(b.carriers) > 0 || verdict != nil && !verdict.Early {
		return
	}
	if d.paidAt -= d.orderTime; !b.slow {
		d.urgentPaidAt -= d.orderTime
	}
}
