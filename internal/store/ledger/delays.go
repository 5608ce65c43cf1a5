package ledger

import (
	"time"

	"github.com/kestrel-perps/kestrel/internal/order"
)

const (
	// delaysVersion is the first that knows order.Delayed.
	delaysVersion = 7
	// freeDelays is how many delayed tries an order may have before it rests. The rest is delayRest times the square of the excess.
	// Nothing else bounds their no-ops, or the order's record.
	freeDelays = 16
	delayRest  = time.Second
)

// acquits reports whether a later no-op's reason takes the blame off its order's call.
func (l *Ledger) acquits(why *order.Failure, o *order.Order) bool {
	return l.version >= delaysVersion && why != nil && why.Reason == order.Delayed && !o.Ended() && o.Failure.Reason == order.Unincludable
}

// restAfterDelays edits an order whose plain try is void, so that it first rests if that was one delay of many.
func (l *Ledger) restAfterDelays(o *order.Order) {
	delayed := func(t *order.Try) bool { return t.Seat == nil && t.Failure.Reason == order.Delayed }
	last, excess := &o.Tries[len(o.Tries)-1], countTries(o, delayed)-freeDelays
	if delayed(last) && excess > 0 {
		o.State, o.Scheduled = order.Waiting, true
		o.LastCheck = &order.LastCheck{Block: last.Inclusion.Block.Number, At: l.now, Failure: last.Failure, RestUntil: l.now.Add(time.Duration(excess*excess) * delayRest)}
	}
}
