// Package ethrpc speaks Ethereum JSON-RPC to endpoints that may be slow, behind, rate-limited or
// wrong. It turns each client's error texts into classes once, and whatever it does not recognise
// into "unknown". Package endpoint decides whom it asks and what it believes.
package ethrpc

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/chain/endpoint"
	"github.com/kestrel-perps/kestrel/internal/node/warning"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// Client is one chain's endpoints. Its methods may be called from any goroutine, and find no
// endpoint unless Run is running.
type Client struct {
	settings atomic.Pointer[chain.Profile]
	log      *slog.Logger
	registry prometheus.Registerer
	onHead   func()
	current  atomic.Pointer[currentHead]
	board    atomic.Pointer[warning.Board]
	// hasRelays is read at each step of a lane.
	hasRelays atomic.Bool
	// bulk is held by the one Confirm whose turn it is.
	bulk chan struct{}
	// headChanged wakes Run, which alone calls onHead.
	headChanged chan struct{}

	// mu guards set, and all that it hands out.
	mu  sync.Mutex
	set *endpoint.Set
	// remotes is replaced, never changed in place. listing is what is amiss with their URLs.
	remotes []*remote
	listing []wire.Warning
	// relays and relayRemotes are the same for the endpoints that only take transactions.
	relays       endpoint.Relays
	relayRemotes []*remote
	// enliven lets an endpoint spawn tasks. It is nil unless Run is running.
	enliven func(*remote)
	// changed is closed and replaced whenever something is learnt of an endpoint's head or health.
	changed chan struct{}
}

// currentHead is the newest block, which may be too old to be current.
type currentHead struct {
	chain.Head
	expires time.Time
}

// New returns a client for one chain. It calls onHead, if not nil, from one goroutine and with no
// lock held, after Current's result has changed.
func New(profile chain.Profile, urls []string, log *slog.Logger, metrics prometheus.Registerer, onHead func()) *Client {
	c := &Client{
		log:         log.With("chain", profile.ID),
		registry:    metrics,
		onHead:      onHead,
		headChanged: make(chan struct{}, 1),
		bulk:        make(chan struct{}, 1),
		changed:     make(chan struct{}),
		relays:      endpoint.NewRelays(),
	}
	c.set = endpoint.NewSet(func(e *endpoint.Endpoint) {
		if r := c.remoteOf(e); r != nil {
			signal(r.pollMoved)
			signal(r.examMoved)
		}
	})
	c.Reconfigure(profile, urls)
	return c
}

func (c *Client) profile() *chain.Profile { return c.settings.Load() }

// WarnOn makes the client raise its warnings on a board.
func (c *Client) WarnOn(board *warning.Board) { c.board.Store(board) }

// Current returns the chain's head. It returns false unless a reachable endpoint has a head that
// is recent, and not behind any block seen.
func (c *Client) Current() (chain.Head, bool) {
	if head := c.current.Load(); head != nil && time.Now().Before(head.expires) {
		return head.Head, true
	}
	return chain.Head{}, false
}

// TimeIs takes the earliest that the true time can be, by the stores' clocks. That is zero while they disagree.
func (c *Client) TimeIs(earliest order.Time) {
	c.locked(func(now time.Time) {
		if earliest != 0 && c.set.TimeIs(earliest.Std(), now) {
			c.set.Review(now)
			c.publish(now)
		}
	})
}

// CutOff reports whether no endpoint seems to answer this process, although the head may still be current.
func (c *Client) CutOff() (cut bool) {
	c.locked(func(now time.Time) { cut = c.set.CutOff(now) })
	return cut
}

// Attested returns the number of the head when enough endpoints last served for min_endpoints.
func (c *Client) Attested() (number uint64) {
	c.locked(func(time.Time) { number = c.set.Attested() })
	return number
}

// ReachesQuorum reports whether enough endpoints answer this process for min_endpoints.
func (c *Client) ReachesQuorum() (reaches bool) {
	c.locked(func(time.Time) { reaches = c.set.ReachesQuorum() })
	return reaches
}

// announce calls onHead. A head can expire with no event, so it also wakes by the clock.
func (c *Client) announce(ctx context.Context) {
	const reviewPeriod = 500 * time.Millisecond
	var announced chain.Head
	var wasStale bool
	for {
		var warnings []wire.Warning
		c.update(func(now time.Time) {
			c.set.Review(now)
			warnings = slices.Concat(c.listing, c.set.Warnings(now), c.relays.Review(now))
		})
		c.board.Load().Set(fmt.Sprint("endpoints of chain ", c.profile().ID), warnings...)
		head, ok := c.Current()
		wait, newest := reviewPeriod, c.current.Load()
		if ok && newest != nil {
			wait = min(wait, time.Until(newest.expires))
		}
		stale := newest != nil && time.Now().After(newest.expires)
		if stale && !wasStale {
			c.log.Warn("newest block is too old: the chain has halted, every endpoint is behind, or this machine's clock is ahead. "+
				"If the chain makes no blocks while it is idle, set empty_blocks = false",
				"block", newest.Number)
		}
		if head != announced && c.onHead != nil {
			c.onHead()
		}
		announced, wasStale = head, stale
		if !sleep(ctx, wait, c.headChanged) {
			return
		}
	}
}

// locked runs a function under the lock.
func (c *Client) locked(run func(now time.Time)) {
	c.mu.Lock()
	defer c.mu.Unlock()
	run(time.Now())
}

// update runs a function under the lock that ends in a review, and makes the result known.
func (c *Client) update(change func(now time.Time)) {
	c.locked(func(now time.Time) {
		change(now)
		c.publish(now)
	})
}

// publish needs the lock.
func (c *Client) publish(now time.Time) {
	var next *currentHead
	if head, expires := c.set.Newest(); !expires.IsZero() {
		next = &currentHead{head, expires}
	}
	if last := c.current.Swap(next); (last == nil) != (next == nil) || last != nil && *last != *next {
		signal(c.headChanged)
	}
	for _, e := range c.remotes {
		setFlag(e.metrics.up, e.Reachable())
		setFlag(e.metrics.well, c.set.Well(e.Endpoint, now))
		e.metrics.head.Set(float64(e.Head()))
	}
	close(c.changed)
	c.changed = make(chan struct{})
}

// refute notes proof that an endpoint is wrong.
func (c *Client) refute(e *remote, evidence string) {
	c.update(func(now time.Time) {
		e.Refute(evidence, now)
		c.set.Review(now)
	})
}

func signal(ch chan<- struct{}) {
	select {
	case ch <- struct{}{}:
	default:
	}
}

// sleep waits for d or for wake, and returns false if ctx ended first.
func sleep(ctx context.Context, d time.Duration, wake <-chan struct{}) bool {
	select {
	case <-ctx.Done():
	case <-wake:
	case <-time.After(d):
	}
	return ctx.Err() == nil
}
