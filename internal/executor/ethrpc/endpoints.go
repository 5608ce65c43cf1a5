package ethrpc

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/kestrel-perps/kestrel/internal/chain"
)

// Reconfigure changes the profile, which must be of the same chain, and the endpoints. An endpoint
// whose URL keeps its place in the list keeps its connections and all that is known of it. Sends
// in flight to the others run to their end.
func (c *Client) Reconfigure(profile chain.Profile, urls []string) {
	c.update(func(time.Time) {
		c.settings.Store(&profile)
		former := c.endpoints
		for _, e := range former {
			if e.place >= len(urls) || urls[e.place] != e.url {
				c.retire(e)
			}
		}
		c.endpoints, c.panel, c.heads.views, c.heads.profile = nil, nil, nil, profile
		for place, url := range urls {
			var e *endpoint
			if i := slices.IndexFunc(former, func(e *endpoint) bool { return e.place == place && e.url == url }); i >= 0 {
				e = former[i]
			} else if e = c.enlist(place, url); e == nil {
				continue
			}
			c.endpoints, c.panel, c.heads.views = append(c.endpoints, e), append(c.panel, &e.record), append(c.heads.views, &e.view)
		}
	})
}

// enlist returns a new endpoint, or nil if its URL is of no use. It needs the lock.
func (c *Client) enlist(place int, url string) *endpoint {
	e := &endpoint{url: url, place: place, log: c.log.With("endpoint", place), nudges: make(chan struct{}, 1), doubts: make(chan struct{}, 1)}
	var err error
	if e.transport, err = newTransport(url); err != nil {
		e.log.Error("RPC endpoint will not be used", "error", err)
		return nil
	}
	e.metrics = newEndpointMetrics(c.registry, c.profile().ID, place)
	if c.watch != nil {
		c.watch(e)
	}
	return e
}

// retire needs the lock.
func (c *Client) retire(e *endpoint) {
	e.metrics.unregister(c.registry)
	if e.stop != nil {
		e.stop()
	}
}

// list returns the endpoints to a caller that does not hold the lock.
func (c *Client) list() []*endpoint {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.endpoints
}

// Run watches the endpoints until ctx ends.
func (c *Client) Run(ctx context.Context) {
	var watchers sync.WaitGroup
	c.update(func(time.Time) {
		c.watch = func(e *endpoint) {
			var life context.Context
			life, e.stop = context.WithCancel(ctx)
			e.spawn = func(task func(context.Context)) { watchers.Go(func() { task(life) }) }
			e.spawn(func(ctx context.Context) { c.keepSubscribed(ctx, e) })
			e.spawn(func(ctx context.Context) { c.keepExamining(ctx, e) })
			e.spawn(func(ctx context.Context) {
				defer e.closeIdle()
				c.keepPolling(ctx, e)
			})
		}
		for _, e := range c.endpoints {
			c.watch(e)
		}
	})
	c.announce(ctx)
	c.update(func(time.Time) {
		c.watch = nil
		for _, e := range c.endpoints {
			e.reachable, e.stopped = false, true // So nothing more is spawned.
		}
	})
	watchers.Wait()
}
