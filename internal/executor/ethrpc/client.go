// Package ethrpc speaks Ethereum JSON-RPC to endpoints that may be slow, behind, rate-limited or
// wrong. It turns each client's error texts into classes once, and whatever it does not recognise
// into "unknown".
package ethrpc

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/chain/agree"
	"github.com/kestrel-perps/kestrel/internal/node/warning"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

const (
	// unknownRoundTrip stands in until an endpoint has answered.
	unknownRoundTrip = 50 * time.Millisecond
	// batchLimitLasts is how long a learnt limit holds. One huge batch must not shrink all for ever.
	batchLimitLasts = time.Minute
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
	// headChanged wakes Run, which alone calls onHead.
	headChanged chan struct{}

	mu sync.Mutex
	// endpoints is replaced, never changed in place.
	endpoints []*endpoint
	// watch starts watching an endpoint. It is nil unless Run is running.
	watch func(*endpoint)
	heads heads
	panel agree.Panel
	// sampledAt is when a whole batch was last compared, and finalityAlike when the endpoints last finalized alike.
	sampledAt, finalityAlike time.Time
	// changed is closed and replaced whenever an endpoint's head or health changes.
	changed chan struct{}
	// firstAnswer is when any endpoint first gave a head.
	firstAnswer time.Time
	routes      map[common.Address]*route
	retries     budget
	hedging     hedging
}

// endpoint is one URL. The fields from view on are guarded by the client's lock.
type endpoint struct {
	*transport
	url string
	// place is its index in the configured list, by which it is named: the URL may hold a key.
	place   int
	log     *slog.Logger
	metrics endpointMetrics
	// nudges asks for a poll now.
	nudges chan struct{}
	// doubts asks for a test now.
	doubts chan struct{}
	// unfinished is the last scan by hash that failed. Whoever takes it out owns it.
	unfinished atomic.Pointer[partialScan]
	failing    atomic.Pointer[failingBlock]
	// estimatesByNumber is set once the endpoint has refused a block hash in eth_estimateGas.
	estimatesByNumber atomic.Bool
	misfits           misfits

	view
	health
	// spawn runs a task until the endpoint is retired or Run ends, which stop brings about. Both are nil before Run.
	spawn func(task func(context.Context))
	stop  func()
	paces [agree.Subjects]pace
	claim claim
	// unfinal is how far its final block last trailed its head.
	unfinal uint64
	// named is set once it has been asked for its software's name.
	named bool
	feed
	// stopped is set once Run has ended.
	stopped bool
	// excluded means that review has seen it to be wrong.
	excluded bool
	// preferred means reachable, and neither wrong, penalised nor far behind.
	preferred bool
	// polled is set once the first poll has ended, and trouble is why the last one failed.
	polled        bool
	trouble       error
	batchLimit    int
	batchLimitEnd time.Time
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
		changed:     make(chan struct{}),
		routes:      map[common.Address]*route{},
		hedging:     hedging{budget: budget{cost: hedgeCost, burst: hedgeBurst}},
		retries:     budget{cost: retryCost, burst: retryBurst},
	}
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

// announce calls onHead. A head can expire with no event, so it also wakes by the clock.
func (c *Client) announce(ctx context.Context) {
	var announced chain.Head
	var wasStale bool
	for {
		wait := time.Second
		var warnings []wire.Warning
		c.update(func(now time.Time) {
			for _, e := range c.endpoints {
				e.record.Lapse(now)
				// A poll may hang for as long as silence takes.
				if !e.polled || !e.reachable && e.record.Owes(agree.Heads) {
					e.record.Missed(agree.Heads, now, now)
				}
			}
			warnings = c.warnings(now)
			if left := c.gatheringFor(now); left > 0 {
				wait = left
			}
		})
		c.board.Load().Set(fmt.Sprint("endpoints of chain ", c.profile().ID), warnings...)
		head, ok := c.Current()
		newest := c.current.Load()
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

// gatheringFor returns how much longer a fresh process waits for its other endpoints, since the
// first to answer may be behind.
func (c *Client) gatheringFor(now time.Time) time.Duration {
	for _, e := range c.endpoints {
		if !e.polled {
			return c.firstAnswer.Add(c.promptness()).Sub(now)
		}
	}
	return 0
}

// update makes a change under the lock, then judges heads and health again.
func (c *Client) update(change func(now time.Time)) {
	c.mu.Lock()
	defer c.mu.Unlock()
	now := time.Now()
	change(now)
	c.review(now)
}

// review needs the lock.
func (c *Client) review(now time.Time) {
	c.heads.noteHeaders(c.panel, now)
	c.heads.noteForks(now)
	head, expires, ok := c.heads.newest(now)
	var next *currentHead
	if ok && c.gatheringFor(now) <= 0 {
		next = &currentHead{head, expires}
	}
	if last := c.current.Swap(next); (last == nil) != (next == nil) || last != nil && *last != *next {
		signal(c.headChanged)
	}
	// Endpoints hear of a block at slightly different times.
	lag := uint64(1 + 500*time.Millisecond/max(c.profile().BlockTime, time.Millisecond))
	for _, e := range c.endpoints {
		if e.excluded != e.record.Wrong() {
			e.excluded = e.record.Wrong()
			signal(e.doubts)
			signal(c.headChanged)
		}
		if c.heads.needsProof(&e.view) {
			signal(e.doubts)
		}
		e.preferred = e.reachable && !e.excluded && !e.penalised && e.highest.Number+lag >= head.Number
		setFlag(e.metrics.up, e.reachable)
		setFlag(e.metrics.preferred, e.preferred)
		e.metrics.head.Set(float64(e.last.Number))
	}
	close(c.changed)
	c.changed = make(chan struct{})
}

// best returns the fastest usable endpoint that suits, well ones first, or nil. It needs the lock.
func (c *Client) best(suits func(*endpoint) bool) (best *endpoint) {
	now := time.Now()
	for _, e := range c.endpoints {
		if !e.reachable || e.record.Wrong() || e.backingOff(now) || !suits(e) {
			continue
		}
		if best == nil || e.preferred && !best.preferred || e.preferred == best.preferred && e.roundTrip < best.roundTrip {
			best = e
		}
	}
	return best
}

func anyEndpoint(*endpoint) bool { return true }

func (c *Client) bestRoundTrip() time.Duration {
	if e := c.best(anyEndpoint); e != nil {
		return cmp.Or(e.roundTrip, unknownRoundTrip)
	}
	return unknownRoundTrip
}

// record notes how an exchange ended. A caller that gave up learnt nothing about the endpoint, so
// a poll finds out.
func (c *Client) record(ctx context.Context, e *endpoint, err error) {
	switch {
	case responded(err):
		c.mu.Lock()
		defer c.mu.Unlock()
		e.answered = time.Now()
		return
	case ctx.Err() == nil:
		c.update(func(now time.Time) { e.fail(err, now) })
	}
	signal(e.nudges)
}

func (c *Client) batchLimit(e *endpoint) int {
	c.mu.Lock()
	defer c.mu.Unlock()
	if time.Now().Before(e.batchLimitEnd) {
		return e.batchLimit
	}
	return max(c.profile().MaxBatch, 1)
}

func (c *Client) learnBatchLimit(e *endpoint, limit int) {
	e.log.Info("RPC endpoint refused a batch as too large, and gets smaller ones", "calls", limit)
	c.mu.Lock()
	defer c.mu.Unlock()
	e.batchLimit, e.batchLimitEnd = limit, time.Now().Add(batchLimitLasts)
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
