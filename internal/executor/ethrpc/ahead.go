package ethrpc

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/holiman/uint256"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/contracts"
	"github.com/kestrel-perps/kestrel/internal/order"
)

// A run ahead asks only whether one call succeeds at a later time. It goes as eth_call with that time as a block override, beside
// a call that shows whether the endpoint obeyed. Where it does not, the run goes as eth_simulateV1, in a request of its own.
// A rate limit never counts as the lack of either. See journal/bug-441-prices-without-simulations.md.

const (
	// wayLacksFor is how long an endpoint is believed to lack one of the two ways.
	wayLacksFor = 10 * time.Second
	// An endpoint lacks eth_simulateV1 once its runs have been late for lateFor, with no gap of lateGap between them.
	lateFor, lateGap = 10 * time.Second, time.Minute
	// runsGrace is how long after the rest of its check a run is never late.
	runsGrace = 50 * time.Millisecond
)

// timeEcho returns its block's timestamp. A test assembles it.
var timeEcho = common.FromHex("4260005260206000f3")

// foresight is what is known of an endpoint's runs ahead.
type foresight struct {
	mu sync.Mutex
	// It lacks the override until noOverride, and eth_simulateV1 until noSeries.
	noOverride, noSeries time.Time
	// obeyedAt is when it last obeyed the override.
	obeyedAt time.Time
	// Every run by that method has been late from firstLate to lastLate.
	firstLate, lastLate time.Time
}

func (f *foresight) lacks(now time.Time) (override, series bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	return now.Before(f.noOverride), now.Before(f.noSeries)
}

// obeysLately takes whether the endpoint has just obeyed the override.
func (f *foresight) obeysLately(obeyed bool, now time.Time) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	if obeyed {
		f.obeyedAt = now
	}
	return now.Sub(f.obeyedAt) < lateGap
}

func (f *foresight) noteNoOverride(now time.Time) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.noOverride = now.Add(wayLacksFor)
}

// noteNotLate takes a run that was answered, refused or rationed.
func (f *foresight) noteNotLate(run *chain.Answer, now time.Time) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.lastLate = (time.Time{}); run.Limit == chain.NoMethod {
		f.noSeries = now.Add(wayLacksFor)
	}
}

func (f *foresight) noteLate(now time.Time) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if now.Sub(f.lastLate) >= lateGap {
		f.firstLate = now
	}
	if f.lastLate = now; now.Sub(f.firstLate) >= lateFor {
		f.noSeries = now.Add(wayLacksFor)
	}
}

func isAhead(q *chain.Query) bool { return isSimulation(q) && q.Series.Aside }

// timed writes a call that runs at q.Time.
func (r *request) timed(q *chain.Query, at order.BlockRef) {
	r.method("eth_call").call(q).pin(at.Hash)
	r.text(",{").hex(q.From[:]).text(`:{"balance":` + ampleFunds + "}")
	if q.Code != nil {
		r.text(",").hex(q.Call.To[:]).text(`:{"code":`).hex(q.Code).text("}")
	}
	r.text(`},{"time":`).quantity(q.Time).text("}")
}

// runsDue returns when a check's runs ahead are late, which leaves time for its signature. It is zero for a read that is in no hurry.
func runsDue(ctx context.Context, hurried bool) time.Time {
	deadline, has := ctx.Deadline()
	if !has || !hurried {
		return time.Time{}
	}
	return deadline.Add(-time.Until(deadline) * 2 / 5)
}

// queryAhead is queryWithAnyTip, but makes each run ahead in whichever way the endpoint has.
func (c *Client) queryAhead(ctx context.Context, e *remote, at order.BlockRef, queries []*chain.Query, canaries []canary, due time.Time) ([]chain.Answer, error) {
	if !slices.ContainsFunc(queries, isAhead) {
		return c.queryWithAnyTip(ctx, e, at, queries, canaries)
	}
	if lacksOverride, _ := e.foresight.lacks(time.Now()); lacksOverride {
		return c.queryBesideSeries(ctx, e, at, queries, canaries, due)
	}
	asked := slices.Clone(queries)
	echo := chain.Query{Kind: chain.Call, Call: order.Call{To: contracts.LensAddress}, Code: timeEcho}
	for i, q := range queries {
		if isAhead(q) {
			call := &q.Series.Calls[0]
			echo.From, echo.Time = call.From, q.Series.Start+1
			asked[i] = &chain.Query{Kind: chain.Call, From: call.From, Call: call.Call, Gas: call.Gas, Time: echo.Time}
		}
	}
	answers, err := c.queryWithAnyTip(ctx, e, at, append(asked, &echo), canaries)
	answers, echoed := answers[:len(queries)], &answers[len(queries)]
	obeyed := echoed.Status == chain.Answered && common.BytesToHash(echoed.Data) == uint256.NewInt(echo.Time).Bytes32()
	refused := !obeyed && (echoed.Status != chain.Unknown || echoed.Detail != "")
	for i, q := range queries {
		switch a := &answers[i]; {
		case !isAhead(q):
		case obeyed && a.Status != chain.Unknown:
			*a = chain.Answer{Status: chain.Answered, Runs: []chain.Run{{Succeeded: a.Status == chain.Answered}}}
		default:
			refused, *a = refused || obeyed && a.Detail != "", chain.Answer{}
		}
	}
	// A gateway may fail a whole request for the override, in any way.
	failed := !responded(err) && !errors.Is(err, errRateLimited) && ctx.Err() == nil && !unwanted(ctx)
	proven := e.foresight.obeysLately(obeyed, time.Now())
	if !refused && (proven || !failed) {
		return answers, err
	}
	if refused {
		e.foresight.noteNoOverride(time.Now())
	}
	if answers, err = c.queryBesideSeries(ctx, e, at, queries, canaries, due); responded(err) {
		e.foresight.noteNoOverride(time.Now())
	}
	return answers, err
}

// queryBesideSeries makes the runs ahead with eth_simulateV1. If they are due at some time, they have a request of their own.
func (c *Client) queryBesideSeries(ctx context.Context, e *remote, at order.BlockRef, queries []*chain.Query, canaries []canary, due time.Time) ([]chain.Answer, error) {
	if due.IsZero() {
		return c.queryWithAnyTip(ctx, e, at, queries, canaries)
	}
	runs := slices.DeleteFunc(slices.Clone(queries), func(q *chain.Query) bool { return !isAhead(q) })
	var side asking
	sideCtx, cancel := context.WithCancel(context.WithValue(context.WithValue(ctx, askingKey{}, &side), heightsKey{}, nil))
	var running sync.WaitGroup
	defer running.Wait()
	defer cancel()
	replies := make(chan []chain.Answer, 1)
	lacking := slices.Repeat([]chain.Answer{{Limit: chain.NoMethod, Detail: "the endpoint runs no call at a later time, or none in good time"}}, len(runs))
	_, lacksSeries := e.foresight.lacks(time.Now())
	if !lacksSeries {
		running.Go(func() {
			made, _ := c.queryWithOverrides(sideCtx, e, at, runs, nil) // Failures are in the answers.
			replies <- made
		})
	}
	answers, err := c.queryWithAnyTip(ctx, e, at, slices.DeleteFunc(slices.Clone(queries), isAhead), canaries)
	made := make([]chain.Answer, len(runs))
	switch {
	case !responded(err) || errors.Is(err, errNoBlock):
	case lacksSeries:
		made = lacking
	default:
		select {
		case made = <-replies:
		case <-time.After(max(time.Until(due), runsGrace)):
		}
		switch run := &made[0]; {
		case run.Status != chain.Unknown || run.Limit != 0:
			e.foresight.noteNotLate(run, time.Now())
		case side.rationed.Load() || side.waited.Load():
			e.foresight.noteNotLate(run, time.Now())
			noteRationed(ctx)
			err = cmp.Or(err, errRateLimited)
		default:
			e.foresight.noteLate(time.Now())
		}
	}
	for i, q := range queries {
		if isAhead(q) {
			answers, made = slices.Insert(answers, i, made[0]), made[1:]
		}
	}
	return answers, err
}
