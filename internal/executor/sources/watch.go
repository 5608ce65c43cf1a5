package sources

import (
	"context"
	"sync"
	"time"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/order"
)

const (
	// watchPeriod is the pause between two fetches of a watched feed.
	watchPeriod = 250 * time.Millisecond
	// watchFor is how long a feed is fetched after it was last read. A follower reads its triggers at least once a second.
	watchFor = 5 * time.Second
)

// Watch keeps the feeds of a chain's triggers fetched, so that following a block does not wait for a source.
// It is safe for concurrent use.
type Watch struct {
	client *Client
	lease  context.Context
	mu     sync.Mutex
	feeds  map[order.Feed]*watched
}

type watched struct {
	// first is closed once newest is set.
	first  chan struct{}
	newest chain.Fetched
	readAt time.Time
}

// Watch returns a watch that ends with lease.
func (c *Client) Watch(lease context.Context) *Watch {
	return &Watch{client: c, lease: lease, feeds: map[order.Feed]*watched{}}
}

// Read is Client.Read with each feed's newest bytes. It waits only for a feed's first fetch.
func (w *Watch) Read(queries []chain.Query, read func([]chain.Query) []chain.Answer) []chain.Answer {
	return complete(queries, w.newest, read)
}

func (w *Watch) newest(feed order.Feed) chain.Fetched {
	w.mu.Lock()
	f := w.feeds[feed]
	if f == nil {
		f = &watched{first: make(chan struct{})}
		w.feeds[feed] = f
		w.client.tasks.Go(func() { w.keepFetching(feed, f) })
	}
	f.readAt = time.Now()
	w.mu.Unlock()
	<-f.first
	w.mu.Lock()
	defer w.mu.Unlock()
	return f.newest
}

func (w *Watch) keepFetching(feed order.Feed, f *watched) {
	fetched := sync.OnceFunc(func() { close(f.first) })
	for fetch, wanted := w.client.fetch, true; wanted; fetch = w.client.try {
		got := fetch(feed)
		w.mu.Lock()
		if f.newest, wanted = got, time.Since(f.readAt) < watchFor && w.lease.Err() == nil; !wanted {
			delete(w.feeds, feed)
		}
		w.mu.Unlock()
		fetched()
		select {
		case <-time.After(watchPeriod):
		case <-w.lease.Done():
			return
		}
	}
}
