package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"time"
)

const (
	// probeInterval is how often one call is risked on an executor that failed.
	probeInterval = time.Second
	// triesPerRound is how many tries fail before a call pauses. Trying all of a large cluster at
	// once would multiply the load that made them fail.
	triesPerRound = 3
	firstPause    = 20 * time.Millisecond
	maxPause      = 250 * time.Millisecond
	// A hedge, or a prompt retry after a refusal, adds hedgeCost to a debt that each request pays one
	// of, and that may not pass maxHedgeDebt. One bad executor never reaches that. A cluster that is
	// slow all over does, and then gets a tenth more requests instead of several times as many.
	hedgeCost    = 10
	maxHedgeDebt = 512 * hedgeCost
	// A request of up to smallBody bytes is hedged after hedgeMargin times what such requests usually take,
	// and no sooner than soonestHedge. usualSpan is how many of them that estimate spans.
	smallBody, hedgeMargin, usualSpan = 16 << 10, 6, 32
	soonestHedge                      = 50 * time.Millisecond
	// A small write that waits looks so many times in each HedgeAfter whether it is stranded.
	strandedLooks = 2
	// slowestLink is in bytes a second. It is half of 1 Mbit/s, since a try may share the link with its hedge.
	slowestLink = 64 << 10
	maxLead     = time.Second
)

// started is the origin of executor.probeAt, which must not follow the wall clock.
var started = time.Now()

type executor struct {
	url string
	// probeAt is zero while the executor answers. Otherwise it is avoided until then.
	probeAt atomic.Int64
	// heardAt is when it last replied to anything, or nil.
	heardAt atomic.Pointer[time.Time]
}

func (e *executor) avoid() { e.probeAt.Store(int64(time.Since(started) + probeInterval)) }

// admit reports whether a call should use the executor. Of those that ask once it is due for a
// probe, only one is admitted, so an executor that still hangs delays one call and not a burst.
func (e *executor) admit() bool {
	at := e.probeAt.Load()
	if at == 0 {
		return true
	}
	now := time.Since(started)
	return int64(now) >= at && e.probeAt.CompareAndSwap(at, int64(now+probeInterval))
}

// request is what each try of a call sends.
type request struct {
	method, path string
	keys         []string
	body         []byte
	// items are a batch's orders, of which keys and body are made.
	items []*item
	// patience is how long a healthy executor may hold the request.
	patience time.Duration
}

// transfer returns how long so many bytes take on the slowest link that is provided for.
func transfer(bytes int) time.Duration { return time.Duration(bytes) * time.Second / slowestLink }

// upload returns how long the body may still be on its way after it was written, since a socket's buffer hides that.
func (r *request) upload() time.Duration { return transfer(max(len(r.body)-smallBody, 0)) }

// flow notes the replies that are arriving. A hedge would only take a share of their link.
type flow struct {
	// until, since started, is when the bytes so far would have arrived on the slowest link, but at most maxLead from when they did.
	until atomic.Int64
}

func (f *flow) moved(bytes int) {
	f.until.Store(int64(time.Since(started) + min(f.lead()+transfer(bytes), maxLead)))
}

func (f *flow) lead() time.Duration {
	until := f.until.Load()
	if until == 0 {
		return 0
	}
	return max(time.Duration(until)-time.Since(started), 0)
}

// call decides where and when one call's next try goes.
type call struct {
	*Client
	// used holds the executors that were slow or failed, each with its Retry-After.
	used               map[*executor]time.Time
	failures, refusals int
	// resume is the earliest time for the next try.
	resume time.Time
	// batchQuery follows the path of a batch.
	batchQuery string
}

// pick prefers an executor that is healthy, then one that this call has not used, then the one
// that it may use again soonest. It returns how long to wait first. Executors take turns, but a try that joins a bunch takes no turn of its own.
func (c *call) pick(joins bool) (best *executor, wait time.Duration) {
	turn := c.turn.Load()
	if !joins {
		turn = c.turn.Add(1)
	}
	for i := range uint64(len(c.executors)) {
		e := &c.executors[(turn+i)%uint64(len(c.executors))]
		if _, used := c.used[e]; !used && (e.probeAt.Load() == 0 || c.used == nil && e.admit()) { // A call that is late already is no probe.
			best = e
			c.turn.Add(i) // Or the neighbour of a dead executor would take its whole share.
			break
		}
		if best == nil || c.used[e].Before(c.used[best]) {
			best = e
		}
	}
	if c.used == nil {
		return best, 0
	}
	return best, max(time.Until(c.used[best]), time.Until(c.resume), 0)
}

func (c *call) shun(e *executor, retryAfter time.Duration) {
	e.avoid()
	if c.used == nil {
		c.used = map[*executor]time.Time{}
	}
	c.used[e] = time.Now().Add(retryAfter)
}

// failed notes a try that must be repeated.
func (c *call) failed(t *Try) {
	c.shun(t.executor, t.retryAfter)
	c.failures++
	round := min(triesPerRound, len(c.executors))
	var pause time.Duration
	if c.failures%round == 0 {
		pause = min(firstPause*time.Duration(c.failures/round), maxPause)
		pause -= rand.N(pause / 2)
	}
	if t.retryAfter > 0 {
		if c.refusals++; c.refusals%round == 0 || !c.mayHedge() {
			pause += t.retryAfter // So many refusals speak for the cluster, not for one executor.
		}
	}
	c.resume = time.Now().Add(pause)
}

// outcome is how a request ended.
type outcome struct {
	// answer is the try that settled the request. Without one, err says why.
	answer *Try
	err    error
	// unsure means that another try may have been applied.
	unsure bool
}

// do sends a request until a try settles it or ctx ends. Slow tries stay open while others are
// made, each later than the last, so tryTimeout bounds their number.
func (c *call) do(ctx context.Context, r request) (end outcome) {
	tries, abandon := context.WithCancel(ctx)
	defer abandon()
	if c.hedgeDebt.Load() > 0 {
		c.hedgeDebt.Add(-1)
	}
	done := make(chan *Try)
	var open int
	var replies flow
	var newest, lastFailed *Try
	var hedgeAt time.Time
	next, wait := c.pick(len(r.keys) == 1 && c.used == nil && c.bunch.joins(time.Now()))
	timer := time.NewTimer(wait)
	defer timer.Stop()
	for end.answer == nil && ctx.Err() == nil {
		if next != nil && wait == 0 {
			start := time.Now()
			if !r.dropAbandoned() {
				break
			}
			t := &Try{Executor: next.url, Method: r.method, Path: r.path, Keys: r.keys, Body: r.body, Start: start, executor: next, items: r.items}
			timeout := r.patience + tryTimeout + r.upload()
			go func() { c.send(tries, t, timeout, &replies); done <- t }()
			open, newest, next = open+1, t, nil
			hedgeAt = start.Add(c.hedgeDelay(&r, open))
		}
		if next == nil {
			wait = time.Until(hedgeAt)
			if r.small() {
				wait = min(wait, c.config.HedgeAfter/strandedLooks)
			}
		}
		timer.Reset(wait)
		select {
		case <-ctx.Done():
		case <-timer.C:
			wait = 0
			stranded := next == nil && r.small() && c.stranded(newest)
			switch {
			case next != nil, !stranded && time.Now().Before(hedgeAt):
			case replies.lead() > 0:
				hedgeAt = time.Now().Add(replies.lead() + time.Millisecond)
			case !stranded && !c.mayHedge():
				hedgeAt = time.Now().Add(c.config.HedgeAfter)
			default:
				c.shun(newest.executor, 0)
				next, wait = c.pick(false)
			}
		case t := <-done:
			open--
			c.note(t, &end)
			if end.answer == nil && ctx.Err() == nil {
				lastFailed = t
				c.failed(t)
				next, wait = c.pick(false)
			}
		}
	}
	abandon()
	for range open {
		c.note(<-done, &end)
	}
	if end.answer == nil {
		end.err = gaveUp(ctx, lastFailed)
	} else if r.small() {
		c.learnFrom(end.answer)
	}
	return end
}

// learnFrom takes the try that has settled a small write. A sample that a race loses is not missed.
func (c *Client) learnFrom(answer *Try) {
	c.answeredFrom.Store(new(answer.Start))
	if c.adaptive {
		took, usual := int64(min(answer.End.Sub(answer.Start), c.config.HedgeAfter)), c.usual.Load()
		usual = cmp.Or(usual, took)
		c.usual.Store(usual + (took-usual)/usualSpan)
	}
}

// small reports whether a request is a write that should take about as long as any other like it.
func (r *request) small() bool { return len(r.keys) > 0 && r.patience == 0 && len(r.body) <= smallBody }

// hedgeDelay returns how long the newest of a request's open tries gets. Several may come early, since executors that share
// a machine hang together. Early hedges stop at half of the debt, so that a stall of the whole cluster leaves some for an executor that hangs.
func (c *Client) hedgeDelay(r *request, open int) time.Duration {
	if usual := time.Duration(c.usual.Load()); open <= triesPerRound && usual != 0 && r.small() && c.hedgeDebt.Load() < maxHedgeDebt/2 {
		return min(max(hedgeMargin*usual, soonestHedge), c.config.HedgeAfter)
	}
	delay := r.patience + c.config.HedgeAfter*time.Duration(open)
	if open > 1 { // Two tries may be silent only because they share a slow link.
		delay += r.upload()
	}
	return delay
}

// stranded reports whether the call waits only for executors that have fallen silent, while a later write has been answered. Its hedge
// is then due, and costs no debt. When a region goes with the leader, the election uses that up before the dead can be told from the slow.
func (c *call) stranded(newest *Try) bool {
	silent := func(e *executor) bool {
		heardAt := e.heardAt.Load()
		return heardAt == nil || time.Since(*heardAt) >= c.config.HedgeAfter
	}
	for e := range c.used {
		if !silent(e) {
			return false
		}
	}
	answeredFrom := c.answeredFrom.Load()
	overtaken := answeredFrom != nil && answeredFrom.After(newest.Start)
	return overtaken && silent(newest.executor) && time.Since(newest.Start) >= c.config.HedgeAfter
}

func (c *Client) mayHedge() bool {
	if c.hedgeDebt.Load() >= maxHedgeDebt {
		return false
	}
	c.hedgeDebt.Add(hedgeCost)
	return true
}

// gaveUp says why ctx ended, and what kept the call from succeeding until then.
func gaveUp(ctx context.Context, last *Try) error {
	err := cmp.Or(ctx.Err(), context.Canceled) // Otherwise every caller of a shared request has left.
	if cause := context.Cause(ctx); cause != nil && !errors.Is(cause, err) {
		err = fmt.Errorf("%w: %w", cause, err)
	}
	if last != nil {
		err = fmt.Errorf("%w; last from %s: %w", err, last.Executor, last.failure())
	}
	return err
}

func (c *call) note(t *Try, end *outcome) {
	if c.config.OnTry != nil {
		c.config.OnTry(t)
	}
	if t.Status != 0 {
		t.executor.heardAt.Store(new(t.End))
	}
	end.unsure = end.unsure || t.Unknown()
	switch {
	case !settles(t.Status) && !t.problem.recovering():
	case end.answer == nil:
		end.answer = t
		if t.executor.probeAt.Load() != 0 {
			t.executor.probeAt.Store(0)
		}
	default:
		end.unsure = end.unsure || t.problem == nil
	}
}
