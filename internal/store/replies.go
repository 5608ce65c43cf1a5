package store

import (
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/store/ledger"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// A small request can name a large order, and replies share their link with leases and work. So large
// orders leave a store at a bounded rate for each token, and nothing else waits for them.
const (
	// largeOrder is the size past which an order's bytes count.
	largeOrder = 4 << 10
	// largeRate, in bytes a second, is a quarter of a link of 1 Gbit/s.
	largeRate = 32 << 20
	// largeDelay is the longest that a reply waits for its turn. An executor waits for 2 s.
	largeDelay = time.Second
)

// paces holds a rate for each token's writes, and for its reads. The zero value is ready, and it is safe for concurrent use.
type paces struct{ byName sync.Map }

func (p *paces) of(name string) *rate.Limiter {
	pace, _ := p.byName.LoadOrStore(name, rate.NewLimiter(largeRate, ledger.MaxReplyBytes))
	return pace.(*rate.Limiter)
}

func largeBytes(o order.Redacted) int { return max(o.Msgsize()-largeOrder, 0) }

// paced returns what to send for a reply, and how much later. Without room, a read is refused. So is the answer
// to a write that would show large orders which its request did not bring, and its sender must ask again.
func (p *paces) paced(reply *wire.Reply, now time.Time) (*wire.Reply, time.Duration) {
	size := 0
	for _, o := range reply.Orders {
		size += largeBytes(o)
	}
	for i := range reply.Results {
		if result := &reply.Results[i]; !result.Status.Accepted() {
			size += largeBytes(result.Order)
		}
	}
	if size == 0 {
		return reply, 0
	}
	pace := p.of(reply.For)
	turn := pace.ReserveN(now, min(size, pace.Burst()))
	if delay := turn.DelayFrom(now); delay <= largeDelay {
		return reply, delay
	}
	turn.CancelAt(now)
	if reply.Results != nil {
		return &wire.Reply{ID: reply.ID, Problem: wire.Indeterminate}, 0
	}
	return &wire.Reply{ID: reply.ID, Problem: wire.Busy, Detail: "too many orders of over 4 KiB are being read; ask less often"}, 0
}
