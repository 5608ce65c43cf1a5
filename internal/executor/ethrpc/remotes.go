package ethrpc

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/chain/endpoint"
	"github.com/kestrel-perps/kestrel/internal/node/threads"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// remote is an endpoint with its connections and its dialect.
type remote struct {
	// Endpoint and the next five are guarded by the client's lock.
	*endpoint.Endpoint
	// spawn runs a task until the endpoint is retired or Run ends, which stop brings about. Both are nil outside Run.
	spawn func(task func(context.Context))
	stop  func()
	// unsubscribe is nil while there is no subscription.
	unsubscribe func()
	// trouble is why it is unreachable, as last logged.
	trouble error
	// bids are from the last block of which it gave others' receipts.
	bids chain.Sample

	isRelay bool
	*transport
	url     string
	log     *slog.Logger
	metrics endpointMetrics
	// pollMoved and examMoved say that the next of each may be due sooner.
	pollMoved, examMoved chan struct{}
	// unfinished is the last scan by hash that failed. Whoever takes it out owns it.
	unfinished atomic.Pointer[partialScan]
	kept       keptScans
	balances   keptBalances
	failing    atomic.Pointer[failingBlock]
	// addsUp means that the receipts of the last block that it listed added up to its gas.
	addsUp atomic.Bool
	// lacksWhole is when it last said that it has no eth_getBlockReceipts.
	lacksWhole atomic.Pointer[time.Time]
	// provedAt, unless nil, is when it passed overridesCanary, and it has failed no call of the lens since.
	provedAt atomic.Pointer[time.Time]
	// estimatesByNumber is set once the endpoint has refused a block hash in eth_estimateGas.
	estimatesByNumber atomic.Bool
	// validatesRuns is set once it has hidden the base fee from a run without validation, as anvil does. Others may cut a validated run's gas.
	validatesRuns atomic.Bool
	// cappedUntil is how long its runs keep within the most gas that a transaction may have, since it has refused more.
	cappedUntil atomic.Pointer[time.Time]
}

// remoteOf needs the lock. It returns nil for an endpoint that has been retired.
func (c *Client) remoteOf(e *endpoint.Endpoint) *remote {
	for _, remotes := range [...][]*remote{c.remotes, c.relayRemotes} {
		if i := slices.IndexFunc(remotes, func(r *remote) bool { return r.Endpoint == e }); i >= 0 {
			return remotes[i]
		}
	}
	return nil
}

// Sole reports whether the chain has only one endpoint.
func (c *Client) Sole() (sole bool) {
	c.locked(func(time.Time) { sole = len(c.remotes) == 1 && c.profile().MinEndpoints < 2 })
	return sole
}

// Reconfigure changes the profile, which must be of the same chain, and the endpoints. An endpoint
// whose URL keeps its place in the list keeps its connections and all that is known of it. Sends
// in flight to the others run to their end.
func (c *Client) Reconfigure(profile chain.Profile, urls []string) {
	c.update(func(now time.Time) {
		c.settings.Store(&profile)
		warn := func(format string, args ...any) {
			c.listing = append(c.listing, wire.Warning{Kind: wire.Degraded, ChainID: profile.ID, Detail: fmt.Sprintf(format, args...)})
		}
		former := slices.DeleteFunc(slices.Clone(c.remotes), func(e *remote) bool {
			gone := slices.Index(urls, e.url) != e.Place || voterOf(urls, e.Place) != e.Place
			if gone {
				c.retire(e)
			}
			return gone
		})
		c.remotes, c.listing = nil, nil
		var endpoints []*endpoint.Endpoint
		for place, url := range urls {
			var e *remote
			if voter := voterOf(urls, place); voter != place {
				warn("RPC endpoint %d is not used, because it has the same URL or public host as endpoint %d, and the two are one opinion", place, voter)
			} else if i := slices.IndexFunc(former, func(e *remote) bool { return e.Place == place }); i >= 0 {
				e = former[i]
			} else {
				e = c.enlist(place, strconv.Itoa(place), url, c.watch)
			}
			if e != nil {
				c.remotes, endpoints = append(c.remotes, e), append(endpoints, e.Endpoint)
			}
		}
		c.set.Configure(profile, endpoints)
		c.set.Review(now)
	})
}

// enlist returns a new endpoint, or nil if its URL is of no use. It needs the lock.
func (c *Client) enlist(place int, name, url string, watch func(*remote)) *remote {
	e := &remote{
		Endpoint: &endpoint.Endpoint{Place: place}, url: url, log: c.log.With("endpoint", name),
		pollMoved: make(chan struct{}, 1), examMoved: make(chan struct{}, 1),
	}
	var err error
	if e.transport, err = newTransport(url); err != nil {
		e.log.Error("RPC endpoint will not be used", "error", err)
		return nil
	}
	e.metrics = newEndpointMetrics(c.registry, c.profile().ID, name)
	if c.enliven != nil {
		c.enliven(e)
		watch(e)
	}
	return e
}

// retire needs the lock.
func (c *Client) retire(e *remote) {
	e.metrics.unregister(c.registry)
	if e.stop != nil {
		e.stop()
	}
}

func (c *Client) watch(e *remote) {
	e.spawn(func(ctx context.Context) { c.keepSubscribed(ctx, e) })
	e.spawn(func(ctx context.Context) { c.keepExamining(ctx, e) })
	e.spawn(func(ctx context.Context) {
		defer e.closeIdle()
		c.keepPolling(ctx, e)
	})
}

// Run watches the endpoints until ctx ends.
func (c *Client) Run(ctx context.Context) {
	var watchers sync.WaitGroup
	c.locked(func(time.Time) {
		c.enliven = func(e *remote) {
			var life context.Context
			life, e.stop = context.WithCancel(ctx)
			e.spawn = func(task func(context.Context)) {
				watchers.Go(func() {
					threads.GrowDeepStack()
					task(life)
				})
			}
		}
		for _, e := range c.remotes {
			c.enliven(e)
			c.watch(e)
		}
		for _, e := range c.relayRemotes {
			c.enliven(e)
			c.watchRelay(e)
		}
	})
	c.announce(ctx)
	c.update(func(now time.Time) {
		c.enliven = nil
		c.set.Configure(*c.profile(), nil) // So nothing more is spawned.
		c.set.Review(now)
	})
	watchers.Wait()
}
