package ethrpc

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/valyala/fastjson"
	"golang.org/x/sync/errgroup"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/chain/endpoint"
	"github.com/kestrel-perps/kestrel/internal/chain/quota"
	"github.com/kestrel-perps/kestrel/internal/order"
)

// maxParallel bounds the requests that one call has in flight.
const maxParallel = 16

// Read answers queries about triggers and accounts from the state of one block, which must be canonical. Once
// one endpoint has answered in time, it waits past ctx's deadline for a sound one that is slower.
func (c *Client) Read(ctx context.Context, at order.BlockRef, queries []chain.Query) []chain.Answer {
	return c.inParts(ctx, endpoint.Watch, at, queries, 0)
}

// Check is Read for what a signature rests on, which must be made within maxAge of now.
func (c *Client) Check(ctx context.Context, at order.BlockRef, queries []chain.Query, maxAge time.Duration) []chain.Answer {
	if slices.ContainsFunc(queries, isForecast) {
		return c.checkWithForecasts(ctx, at, queries, maxAge)
	}
	return c.inParts(ctx, endpoint.Check, at, queries, maxAge)
}

// Confirm is Read for what cannot be undone: an answer is Unknown unless it is agreed. It waits for a
// slow endpoint until ctx ends. Behind rate limits, simulations go a few at a time, and the last may not be reached.
// Those of a repair go at once, since its lane has fitted them to its credit.
func (c *Client) Confirm(ctx context.Context, at order.BlockRef, queries []chain.Query) []chain.Answer {
	if quota.KindOf(ctx) == quota.Send || !slices.ContainsFunc(queries, func(q chain.Query) bool { return q.Simulates() }) {
		return c.inParts(ctx, endpoint.Confirm, at, queries, 0)
	}
	return c.confirmInTurn(ctx, at, queries)
}

// inParts divides queries into batches, leaving room for canaries.
func (c *Client) inParts(ctx context.Context, purpose endpoint.Purpose, at order.BlockRef, queries []chain.Query, maxAge time.Duration) []chain.Answer {
	read := func(queries []chain.Query, answers []chain.Answer) {
		var reading *endpoint.Reading
		c.locked(func(now time.Time) { reading = c.set.Read(purpose, at, queries, maxAge, now) })
		for reading != nil {
			reading = c.carryOut(ctx, reading, purpose == endpoint.Watch, answers)
		}
	}
	answers := make([]chain.Answer, len(queries))
	size := max(c.profile().MaxBatch-len(everyCanary), 1) // A check needs at most three, and a height.
	var parts errgroup.Group
	parts.SetLimit(maxParallel)
	first := batchEnd(queries, 0, size)
	for end := first; end < len(queries); {
		from, to := end, batchEnd(queries, end, size)
		parts.Go(func() error {
			read(queries[from:to], answers[from:to])
			return nil
		})
		end = to
	}
	if first > 0 {
		read(queries[:first], answers[:first])
	}
	_ = parts.Wait() // Failures are in the answers.
	return answers
}

// carryOut runs a reading's parts, and puts an Unknown answer that has no detail down to their failure.
func (c *Client) carryOut(ctx context.Context, reading *endpoint.Reading, watched bool, answers []chain.Answer) (sequel *endpoint.Reading) {
	var rationed atomic.Bool
	run := func(part *endpoint.Part) error {
		a := asking{Client: c, request: &part.Request, patient: watched, prepare: func(try *endpoint.Try) attempt { return c.tryPart(part, try) }}
		err := a.run(ctx)
		if a.rationed.Load() {
			rationed.Store(true)
		}
		return err
	}
	var others errgroup.Group
	for _, part := range reading.Parts[1:] {
		others.Go(func() error { return run(part) })
	}
	err := cmp.Or(run(reading.Parts[0]), others.Wait())
	c.locked(func(now time.Time) {
		reading.Answers(answers, now)
		sequel = reading.Sequel(now)
	})
	for i := range answers {
		if a := &answers[i]; a.Status == chain.Unknown {
			a.Detail, a.Rationed = cmp.Or(a.Detail, err.Error()), rationed.Load()
		}
	}
	return sequel
}

func (c *Client) tryPart(part *endpoint.Part, try *endpoint.Try) attempt {
	queries, indexes := part.Asks(try)
	return func(ctx context.Context, e *remote) (func(time.Time), error) {
		var canaries []canary
		if try.Leads {
			canaries = canariesFor(queries, part.Strict)
		}
		answers, err := c.queryAhead(ctx, e, part.Block(), queries, canaries)
		if errors.Is(err, errNoBlock) || !slices.ContainsFunc(answers, func(a chain.Answer) bool { return a.Status != chain.Unknown || a.Limit != 0 }) {
			return nil, err
		}
		return func(now time.Time) { part.Enter(try, indexes, answers, now) }, err
	}
}

func canariesFor(queries []*chain.Query, strict bool) (canaries []canary) {
	for _, q := range queries {
		if k, needed := canaryFor(q.Kind); needed && !slices.Contains(canaries, k) {
			canaries = append(canaries, k)
			if k == failingCanary && strict {
				canaries = append(canaries, passingCanary)
			}
		}
	}
	return canaries
}

// query asks one endpoint, and returns an error if any answer is Unknown. All of them are unless it passes the canaries.
func (c *Client) query(ctx context.Context, e *remote, at order.BlockRef, queries []*chain.Query, canaries []canary) ([]chain.Answer, error) {
	asked := make([]*chain.Query, 0, len(canaries)+len(queries))
	for _, k := range canaries {
		asked = append(asked, k.query(at))
	}
	asked = append(asked, queries...)
	answers := make([]chain.Answer, len(queries))
	spoken := dialect{e.estimatesByNumber.Load(), e.validatesRuns.Load()}
	var replied, hashRefused, hidBaseFee bool
	var lack, failedTest error
	var passed [canaryKinds]bool
	var evidence string
	began := time.Now()
	err := c.exchangeWithHeight(ctx, e, batch{
		size:  len(asked),
		most:  modestReply,
		write: func(r *request, i int) { r.query(asked[i], at, spoken) },
		read: func(i int, result *fastjson.Value, refused *refusal) error {
			replied = true
			hashRefused = hashRefused || asked[i].Kind == chain.Estimate && refused != nil && refused.refusesHash()
			if refused != nil && refused.lacksBlock() {
				lack = fmt.Errorf("%w: %s", errNoBlock, refused.Error())
			}
			if i >= len(canaries) {
				err := decodeAnswer(&answers[i-len(canaries)], asked[i], result, refused)
				hidBaseFee = hidBaseFee || errors.Is(err, errNoBaseFee)
				return err
			}
			found, err := canaries[i].judge(at, result, refused)
			evidence, passed[canaries[i]] = cmp.Or(evidence, found), err == nil
			failedTest = cmp.Or(failedTest, err)
			return err
		},
	})
	if lack == nil && slices.Contains(canaries, overridesCanary) {
		c.locked(func(now time.Time) { e.NoteOverrides(passed[overridesCanary], began, now) })
		e.noteProof(passed[overridesCanary] && evidence == "")
	}
	switch {
	case lack != nil:
		return make([]chain.Answer, len(queries)), lack
	case evidence != "":
		c.refute(e, evidence)
		return make([]chain.Answer, len(queries)), errFailedCanary
	case hashRefused && !spoken.estimatesByNumber:
		e.estimatesByNumber.Store(true)
		return c.query(ctx, e, at, queries, canaries)
	case hidBaseFee && !spoken.validatesRuns:
		e.validatesRuns.Store(true)
		return c.query(ctx, e, at, queries, canaries)
	case !replied && forbidden(err) && slices.ContainsFunc(queries, isSimulation):
		return c.queryWithout(ctx, e, at, queries, canaries, isSimulation, "the endpoint refuses to run a call in a coming block")
	case errors.Is(failedTest, errNoOverrides): // The conditions' own refusals may have come first.
		return make([]chain.Answer, len(queries)), failedTest
	case slices.ContainsFunc(canaries, func(k canary) bool { return !passed[k] }):
		return make([]chain.Answer, len(queries)), err
	case spoken.estimatesByNumber && slices.ContainsFunc(queries, isEstimate):
		// A number names whichever block is canonical, so prove that this one still is.
		if _, err := c.query(ctx, e, at, nil, []canary{nonceCanary}); err != nil {
			return make([]chain.Answer, len(queries)), err
		}
	}
	return answers, err
}

func isEstimate(q *chain.Query) bool   { return q.Kind == chain.Estimate }
func isSimulation(q *chain.Query) bool { return q.Kind == chain.Simulate }

// queryWithout leaves out the queries that an endpoint does not serve, and for which a gateway may refuse a whole request.
func (c *Client) queryWithout(ctx context.Context, e *remote, at order.BlockRef, queries []*chain.Query, canaries []canary, unserved func(*chain.Query) bool, why string) ([]chain.Answer, error) {
	rest := slices.DeleteFunc(slices.Clone(queries), unserved)
	if len(rest) == 0 && len(canaries) == 0 {
		canaries = []canary{hashCanary} // Something must tell a lack from an outage.
	}
	answers, err := c.query(ctx, e, at, rest, canaries)
	var lacking chain.Answer
	if responded(err) && !errors.Is(err, errNoBlock) {
		lacking, err = chain.Answer{Limit: chain.NoMethod, Detail: why}, &refusal{code: codeNoMethod, message: why}
	}
	for i, q := range queries {
		if unserved(q) {
			answers = slices.Insert(answers, i, lacking)
		}
	}
	return answers, err
}
