package ethrpc

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/chain/endpoint"
)

var errNotAgreed = errors.New(endpoint.NotAgreed)

// attempt makes one try. It returns a function that enters the reply under the lock, or nil if there is nothing to enter.
type attempt func(context.Context, *remote) (enter func(now time.Time), err error)

// asking is the tries of one request. It is guarded by the client's lock.
type asking struct {
	*Client
	request *endpoint.Request
	// prepare is called under the lock as a try starts.
	prepare func(*endpoint.Try) attempt
	// patient means that a slower endpoint is waited for past the caller's deadline, once one has answered.
	patient bool

	cancels []func()
	failure error
	replied chan struct{}
	// over means that nobody waits for the tries any more. They read it without the lock.
	over atomic.Bool
	// held counts the tries that wait for their budget. rationed means that one has met a rate limit, or that the request ended for want of budget.
	held     atomic.Int32
	rationed atomic.Bool
}

// askingKey is that of a try's asking in its context.
type askingKey struct{}

// tryKey is that of the try itself.
type tryKey struct{}

// mayRepeat reports whether calls that met a rate limit go again, after so many requests in a row of which nothing got through.
// What has got through is wasted if a read is given up halfway, and so is whatever is read for nobody.
func mayRepeat(ctx context.Context, fruitless int) bool {
	if ctx.Value(askingKey{}) != nil {
		return !unwanted(ctx) && fruitless < maxRationedAwaited
	}
	return fruitless < maxRationed
}

// unwanted reports whether a context is that of a try for which nobody waits any more.
func unwanted(ctx context.Context) bool {
	a, is := ctx.Value(askingKey{}).(*asking)
	return is && a.over.Load()
}

// noteRationed is for a try that has met a rate limit.
func noteRationed(ctx context.Context) {
	if a, is := ctx.Value(askingKey{}).(*asking); is {
		a.rationed.Store(true)
	}
}

// awaitBudget is sleep for a try that its budget holds back.
func awaitBudget(ctx context.Context, wait time.Duration) bool {
	if a, is := ctx.Value(askingKey{}).(*asking); is {
		a.held.Add(1)
		defer a.held.Add(-1)
	}
	return sleep(ctx, wait, nil)
}

// run steps the request until it is done or ctx ends. Its error says why the replies may not be enough.
func (a *asking) run(ctx context.Context) (err error) {
	a.replied = make(chan struct{}, 1)
	timer := time.NewTimer(time.Hour)
	defer timer.Stop()
	defer a.over.Store(true)
	for ended := ctx.Done(); ; {
		var changed <-chan struct{}
		a.locked(func(now time.Time) {
			outstays := a.patient && errors.Is(ctx.Err(), context.DeadlineExceeded) && a.request.Seconding(now)
			if ctx.Err() == nil || outstays {
				tries, wake, done := a.request.Step(now)
				for _, try := range tries {
					a.start(ctx, try)
				}
				timer.Reset(wake.Sub(now))
				if !done {
					changed = a.changed
					return
				}
			}
			err = a.finish(ctx, now)
		})
		if changed == nil {
			return err
		}
		select {
		case <-a.replied:
		case <-changed:
		case <-timer.C:
		case <-ended:
			ended = nil
		}
	}
}

func (a *asking) finish(ctx context.Context, now time.Time) error {
	resting := func(e *remote) bool { return e.Budget.Rest(now) > 0 }
	if a.held.Load() > 0 || slices.ContainsFunc(a.remotes, resting) && !a.request.Running() {
		a.rationed.Store(true)
	}
	if !a.request.Tried() {
		return cmp.Or(ctx.Err(), errNoEndpoint)
	}
	if !a.request.Answered() {
		for _, cancel := range a.cancels {
			cancel() // The caller will ask again, and must not find these in its way.
		}
	}
	return cmp.Or(a.failure, ctx.Err(), errNotAgreed)
}

func (a *asking) start(ctx context.Context, try *endpoint.Try) {
	ctx = context.WithValue(context.WithValue(context.WithoutCancel(ctx), askingKey{}, a), tryKey{}, try)
	ctx, cancel := context.WithCancel(ctx)
	e, attempt := a.remoteOf(try.Endpoint), a.prepare(try)
	a.cancels = append(a.cancels, cancel)
	if try.Hedges {
		e.metrics.hedges.Inc()
	}
	e.spawn(func(life context.Context) {
		defer cancel()
		defer context.AfterFunc(life, cancel)()
		enter, err := attempt(ctx, e)
		a.locked(func(now time.Time) {
			result := resultOf(ctx, err)
			a.failure = cmp.Or(err, a.failure)
			if enter != nil {
				enter(now)
				result = endpoint.Answered
			}
			a.request.End(try, result, now)
			if a.set.Unsettled(now) {
				a.set.Review(now)
				a.publish(now)
			}
		})
		signal(a.replied)
	})
}

func resultOf(ctx context.Context, err error) endpoint.Result {
	switch {
	case err == nil:
		return endpoint.Answered
	case ctx.Err() != nil:
		return endpoint.Abandoned
	case errors.Is(err, errWrongChain):
		return endpoint.OtherChain
	case errors.Is(err, errRateLimited):
		return endpoint.Limited
	case errors.Is(err, errNoBlock):
		return endpoint.Lacks
	case responded(err):
		return endpoint.Declined
	}
	return endpoint.Failed
}

// hold holds a ballot. ask returns false if it has nothing to enter, which it may have despite an error.
func hold[T, R any](ctx context.Context, c *Client, open func(now time.Time) *endpoint.Ballot[T, R], ask func(context.Context, *remote) (T, bool, error)) (result R, err error) {
	var ballot *endpoint.Ballot[T, R]
	c.locked(func(now time.Time) { ballot = open(now) })
	a := asking{Client: c, request: &ballot.Request, prepare: func(try *endpoint.Try) attempt {
		return func(ctx context.Context, e *remote) (func(time.Time), error) {
			value, ok, err := ask(ctx, e)
			if !ok {
				return nil, err
			}
			return func(time.Time) { ballot.Enter(try, value) }, err
		}
	}}
	err = a.run(ctx)
	c.locked(func(now time.Time) {
		if decided, ok := ballot.Result(now); ok {
			result, err = decided, nil
		}
	})
	return result, err
}

// whole adapts a read that gives a value or an error, for hold.
func whole[T any](read func(context.Context, *remote) (T, error)) func(context.Context, *remote) (T, bool, error) {
	return func(ctx context.Context, e *remote) (T, bool, error) {
		value, err := read(ctx, e)
		return value, err == nil, err
	}
}

// first takes the word of the first endpoint that gives one, among those that have shown a block of a number.
func first[T any](ctx context.Context, c *Client, number uint64, read func(context.Context, *remote) (T, error)) (T, error) {
	return hold(ctx, c, func(now time.Time) *endpoint.Ballot[T, T] { return endpoint.Any[T](c.set, number, now) }, whole(read))
}

// responded reports whether an exchange that ended with err shows an endpoint that works.
func responded(err error) bool {
	_, refused := errors.AsType[*refusal](err)
	return err == nil || refused || errors.Is(err, chain.ErrNotFound) || errors.Is(err, errNoBlock) || errors.Is(err, errTooLarge)
}
