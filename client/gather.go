package client

import (
	"context"
	"sync"
	"time"
)

const (
	// gatherInterval is the least time between two requests that carry Submit's orders. A client
	// therefore makes at most 1,000 a second however many orders it has, and a stall of the cluster
	// cannot turn into a storm of connections.
	gatherInterval = time.Millisecond
	// maxGathered is the largest order, in bytes, that shares a request.
	maxGathered = 4 << 10
)

// maxBunch bounds the requests that go to one executor together, and so the connections to it.
const maxBunch = 16

// bunch is the requests for single orders that begin within a gatherInterval. They go to one executor, which then
// wakes once for them all, and passes them to the leader in one write. See journal/leader-traffic.md.
type bunch struct {
	mu    sync.Mutex
	until time.Time
	size  int
}

// joins reports whether a request joins the last bunch. Otherwise it begins the next.
func (b *bunch) joins(now time.Time) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.size++; b.size <= maxBunch && now.Before(b.until) {
		return true
	}
	b.until, b.size = now.Add(gatherInterval), 1
	return false
}

// gatherer makes one request of the orders that are submitted within an interval of the last.
type gatherer struct {
	mu     sync.Mutex
	nextAt time.Time
	open   *gathering
}

// gathering is one request's orders. It is sent for as long as one of their callers waits.
type gathering struct {
	items   []*item
	bytes   int
	waiting int
	abandon context.CancelFunc
}

// join adds an order to the next request. It returns nil if the order may go at once, alone.
func (g *gatherer) join(c *Client, it *item) *gathering {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.open == nil {
		now := time.Now()
		if !now.Before(g.nextAt) {
			g.nextAt = now.Add(gatherInterval)
			return nil
		}
		ctx, abandon := context.WithCancel(context.Background())
		next := &gathering{abandon: abandon}
		g.open = next
		time.AfterFunc(g.nextAt.Sub(now), func() { next.send(ctx, c, g.seal(next)) })
	}
	joined := g.open
	joined.items = append(joined.items, it)
	joined.waiting++
	if joined.bytes += len(it.JSON); len(joined.items) == MaxBatch || joined.bytes > maxBatchBytes {
		g.open = nil
	}
	return joined
}

// leave notes that a caller waits no longer.
func (g *gatherer) leave(joined *gathering) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if joined.waiting--; joined.waiting == 0 && g.open != joined {
		joined.abandon()
	}
}

func (g *gatherer) seal(next *gathering) []*item {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.open == next {
		g.open = nil
	}
	g.nextAt = time.Now().Add(gatherInterval)
	return next.items
}

func (g *gathering) send(ctx context.Context, c *Client, items []*item) {
	defer g.abandon()
	for batch := (&call{Client: c}); len(items) > 0; {
		items = batch.submit(ctx, items)
	}
}

// gather submits an order, in one request with others if they come close together.
func (c *Client) gather(ctx context.Context, order Encoded) (Result, error) {
	it := &item{Encoded: order, result: &Result{Key: order.Key}, caller: ctx, done: make(chan struct{})}
	joined := c.gatherer.join(c, it)
	if joined == nil {
		return c.SubmitEncoded(ctx, order)
	}
	defer c.gatherer.leave(joined)
	select {
	case <-it.done:
		return *it.result, it.result.Err
	case <-ctx.Done():
		err := verdict(gaveUp(ctx, nil), true)
		return Result{Key: order.Key, Err: err}, err
	}
}
