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
// orders leave a store at a bounded rate, which tokens share equally, and nothing else waits for them.
const (
	// largeOrder is the size past which an order's bytes count.
	largeOrder = 4 << 10
	// largeRate, in bytes a second, is a quarter of a link of 1 Gbit/s.
	largeRate = 32 << 20
	// largeDelay is the longest that a reply waits for its turn. An executor waits for 2 s.
	largeDelay = time.Second
)

// paces holds a rate for each token's writes, and for its reads. The zero value is ready, and it is safe for concurrent use.
type paces struct {
	mu     sync.Mutex
	byName map[string]*pace
	// all keeps the bursts of many tokens from coming at once.
	all *rate.Limiter
}

type pace struct {
	*rate.Limiter
	askedAt time.Time
}

// reserve returns how long some bytes must wait, unless that is too long. Those who have asked lately share largeRate equally.
func (p *paces) reserve(name string, size int, now time.Time) (delay time.Duration, granted bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.all == nil {
		p.byName, p.all = map[string]*pace{}, rate.NewLimiter(largeRate, 2*ledger.MaxReplyBytes)
	}
	if p.byName[name] == nil {
		p.byName[name] = &pace{Limiter: rate.NewLimiter(largeRate, ledger.MaxReplyBytes)}
	}
	own, asking := p.byName[name], 0
	own.askedAt, size = now, min(size, own.Burst())
	for _, other := range p.byName {
		if now.Sub(other.askedAt) <= 2*largeDelay {
			asking++
		}
	}
	own.SetLimitAt(now, largeRate/rate.Limit(asking))
	turn := own.ReserveN(now, size)
	shared := turn
	if turn.DelayFrom(now) == 0 { // One that waits is within its share.
		shared = p.all.ReserveN(now, size)
	}
	if delay = shared.DelayFrom(now); delay > largeDelay {
		turn.CancelAt(now)
		if shared != turn {
			shared.CancelAt(now)
		}
	}
	return delay, delay <= largeDelay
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
	if delay, granted := p.reserve(reply.For, size, now); granted {
		return reply, delay
	}
	if reply.Results != nil {
		return &wire.Reply{ID: reply.ID, Problem: wire.Indeterminate}, 0
	}
	return &wire.Reply{ID: reply.ID, Problem: wire.Busy, Detail: "too many orders of over 4 KiB are being read; ask less often"}, 0
}
