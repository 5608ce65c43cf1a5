package ethrpc

import (
	"context"
	"slices"
	"time"
)

const (
	minHedgeDelay = 25 * time.Millisecond
	// hedgeCost and hedgeBurst are the budget for hedges.
	hedgeCost, hedgeBurst = 10, 20
	// smallJob is the most units in a job whose time counts as a round trip.
	smallJob = 16
)

// hedging is what a client has learnt of how long jobs take, and how many hedges it may send.
type hedging struct {
	perUnit time.Duration
	budget  budget
}

// job is a read that any suitable endpoint can serve.
type job struct {
	units int
	// suits is called with the client's lock held.
	suits func(*endpoint) bool
}

// promptness is how long a small request may take before it counts as slow. It needs the lock.
func (c *Client) promptness() time.Duration { return max(minHedgeDelay, 3*c.bestRoundTrip()) }

func (c *Client) hedgeDelay(j job) time.Duration {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.promptness() + 2*time.Duration(j.units)*c.hedging.perUnit
}

// attempt is a job's run on one endpoint.
type attempt struct {
	*endpoint
	began time.Time
	ended bool
}

// race is the attempts at one job.
type race struct {
	job
	delay    time.Duration
	attempts []*attempt
}

// first runs try on the best endpoint, and on the next whenever one fails or is slow. It returns
// the first success, or else the last error with the value that came with it. No try outlives it.
func first[T any](ctx context.Context, c *Client, j job, try func(context.Context, *endpoint) (T, error)) (value T, err error) {
	type outcome struct {
		*attempt
		value T
		err   error
	}
	ctx, cancel := context.WithCancel(ctx)
	outcomes, running := make(chan outcome, len(c.list())), 0
	defer func() {
		cancel()
		for range running {
			<-outcomes
		}
	}()

	r := race{job: j, delay: c.hedgeDelay(j)}
	timer := time.NewTimer(r.delay)
	defer timer.Stop()
	err = errNoEndpoint
	for overdue := false; ; {
		next, changed := c.advance(&r, overdue)
		if next != nil {
			running, overdue = running+1, false
			timer.Reset(r.delay)
			go func() {
				value, err := try(ctx, next.endpoint)
				c.record(ctx, next.endpoint, err)
				outcomes <- outcome{next, value, err}
			}()
		} else if running == 0 && (overdue || changed == nil) {
			return value, err
		}
		select {
		case o := <-outcomes:
			running, o.ended = running-1, true
			if o.err == nil {
				c.won(&r, o.attempt)
				return o.value, nil
			}
			value, err = o.value, o.err
		case <-timer.C:
			overdue = true
			timer.Reset(r.delay)
		case <-changed:
		case <-ctx.Done():
			return value, ctx.Err()
		}
	}
}

// advance returns the attempt to start now, if any, and a channel that closes when that is worth
// asking again. The channel is nil if no other endpoint is likely to come into question.
func (c *Client) advance(r *race, overdue bool) (*attempt, <-chan struct{}) {
	c.mu.Lock()
	defer c.mu.Unlock()
	untried := func(e *endpoint) bool {
		return !slices.ContainsFunc(r.attempts, func(a *attempt) bool { return a.endpoint == e })
	}
	waiting := slices.ContainsFunc(r.attempts, func(a *attempt) bool { return !a.ended })
	hopeful := slices.ContainsFunc(r.attempts, func(a *attempt) bool { return !a.ended && a.preferred })
	if hopeful && !overdue {
		return nil, c.changed
	}

	e := c.best(func(e *endpoint) bool { return untried(e) && r.suits(e) })
	var changed <-chan struct{}
	for _, other := range c.endpoints {
		if untried(other) && (other.preferred || len(r.attempts) == 0) {
			changed = c.changed
			if (e == nil || !e.preferred) && other.preferred {
				signal(other.nudges) // It may have the block, and not have told us yet.
			}
		}
	}
	switch {
	case e == nil:
		return nil, changed
	case !waiting:
		c.hedging.budget.earn()
	case !hopeful && e.preferred: // Leaving a bad endpoint for a good one is not overload.
		e.metrics.hedges.Inc()
	case overdue && c.hedging.budget.spend():
		e.metrics.hedges.Inc()
	default:
		if overdue {
			signal(r.attempts[0].nudges)
		}
		return nil, c.changed
	}
	a := &attempt{endpoint: e, began: time.Now()}
	r.attempts = append(r.attempts, a)
	return a, c.changed
}

// won learns from a job's winner, and penalises the endpoints that it overtook.
func (c *Client) won(r *race, winner *attempt) {
	for _, a := range r.attempts {
		if !a.ended && a.began.Before(winner.began) {
			c.update(a.penalise)
		}
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	took := time.Since(winner.began)
	if r.units <= smallJob {
		winner.roundTrip = smooth(winner.roundTrip, took)
		return
	}
	// An average that began near zero would take long to grow.
	const minPerUnit = time.Microsecond
	pace := &c.hedging.perUnit
	*pace = smooth(*pace, max((took-winner.roundTrip)/time.Duration(r.units), minPerUnit))
}
