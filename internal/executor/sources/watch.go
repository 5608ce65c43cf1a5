package sources

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/order"
)

const (
	// watchPeriod is the pause between two fetches of a watched feed.
	watchPeriod = 250 * time.Millisecond
	// watchFor is how long a feed is fetched after it was last read. That outlasts a round of the follower's sweep.
	watchFor = 8 * time.Second
)

// Watch keeps the feeds of a chain's triggers fetched, so that following a block does not wait for a source.
// It is safe for concurrent use.
type Watch struct {
	client *Client
	lease  context.Context
	mu     sync.Mutex
	feeds  map[order.Feed]*watched
}

var errNotYet = errors.New("it has yet to answer")

type watched struct {
	// first is closed once newest is an answer, or is no longer worth waiting for.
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
		f = &watched{first: make(chan struct{}), newest: chain.Fetched{Err: errNotYet}}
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

// keepFetching takes turns with the source's other feeds, so where there are many, each is only fetched less often.
func (w *Watch) keepFetching(feed order.Feed, f *watched) {
	c := w.client
	fetched := sync.OnceFunc(func() { close(f.first) })
	defer fetched()
	defer time.AfterFunc(c.patience, fetched).Stop()
	c.mu.Lock()
	if c.givesNothing(feed) {
		fetched()
	}
	c.mu.Unlock()
	for places, wanted := c.link(feed.Source).watching, true; wanted; {
		select {
		case places <- struct{}{}:
		case <-w.lease.Done():
			return
		}
		got := c.try(feed)
		<-places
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
