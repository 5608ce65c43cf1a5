package schedule

import (
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// asideGap is the time between two full messages of checks outside the queue. A link drops a peer that it cannot feed.
const asideGap = 100 * time.Millisecond

// asideChecks holds the orders outside a chain's queue that are to be checked, and did not fit in the last message.
type asideChecks struct {
	waiting []*order.Order
	nextAt  time.Duration
	// turn counts the messages.
	turn int
}

// CheckAside has lanes check some orders that are not queued. It calls more once the last have all gone.
// Those of one route share a lane, and so its canaries. A finding is a pass or a failure.
func (s *Scheduler) CheckAside(c *Chain, now Clock, more func() []*order.Order) {
	k := &c.asideChecks
	if len(k.waiting) == 0 {
		k.waiting = more()
	} else if now.Monotonic < k.nextAt {
		return
	}
	k.turn, k.nextAt = k.turn+min(len(k.waiting), 1), now.Monotonic+asideGap
	var works []*wire.Work
	for size := 0; len(k.waiting) > 0 && size < s.limits.Bytes; k.waiting = k.waiting[1:] {
		o := k.waiting[0]
		from, guard := c.Sender(o.Spec, k.turn)
		if from == (common.Address{}) {
			continue
		}
		ln := c.lane(from).state
		at := slices.IndexFunc(works, func(w *wire.Work) bool { return w.Lane == ln.ID && w.Guard == guard })
		if at < 0 {
			at, works = len(works), append(works, &wire.Work{Lane: ln.ID, Epoch: ln.Epoch, CrossCheck: true, Guard: guard})
		}
		works[at].Items = append(works[at].Items, wire.Item{Order: o.ID, Spec: o.Spec, Blocked: true, OtherSender: from, LeftGuard: o.LeftGuard})
		size += o.Spec.Msgsize()
	}
	for _, work := range works {
		s.host.Hand(work)
	}
}
