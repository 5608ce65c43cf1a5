package ethrpc

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/valyala/fastjson"
	"golang.org/x/sync/errgroup"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/chain/agree"
	"github.com/kestrel-perps/kestrel/internal/order"
)

const (
	// maxParallel bounds the requests that one call has in flight.
	maxParallel = 16
	// Of the batches that simulate, and of those that read accounts, one is compared whole in each period.
	simulationPeriod, accountPeriod = 2 * time.Second, 20 * time.Second
)

// Read answers queries from the state of one block, which must be canonical. Each answer is from an
// endpoint that passed a canary in the same batch. Those that decide an order's fate are compared with the
// other endpoints' if those are prompt, and so is a sample of the rest. During a dispute every answer needs two.
func (c *Client) Read(ctx context.Context, at order.BlockRef, queries []chain.Query) []chain.Answer {
	return c.inParts(queries, func(queries []chain.Query, answers []chain.Answer) { c.readPart(ctx, at, queries, answers) })
}

// Confirm is Read for what cannot be undone: an answer is Unknown unless it is agreed. It waits for a
// slow endpoint until ctx ends.
func (c *Client) Confirm(ctx context.Context, at order.BlockRef, queries []chain.Query) []chain.Answer {
	return c.inParts(queries, func(queries []chain.Query, answers []chain.Answer) {
		r := c.newReading(at, queries, true)
		r.conclude(r.await(ctx), answers)
	})
}

// inParts divides queries into batches, leaving room for canaries.
func (c *Client) inParts(queries []chain.Query, read func([]chain.Query, []chain.Answer)) []chain.Answer {
	answers := make([]chain.Answer, len(queries))
	size := max(c.profile().MaxBatch-int(canaryKinds), 1)
	var parts errgroup.Group
	parts.SetLimit(maxParallel)
	for from := size; from < len(queries); from += size {
		end := min(from+size, len(queries))
		parts.Go(func() error {
			read(queries[from:end], answers[from:end])
			return nil
		})
	}
	if end := min(size, len(queries)); end > 0 {
		read(queries[:end], answers[:end])
	}
	_ = parts.Wait() // Failures are in the answers.
	return answers
}

// readPart asks the best endpoint everything, and the next whatever that leaves open. Meanwhile the
// others are asked what is to be compared.
func (c *Client) readPart(ctx context.Context, at order.BlockRef, queries []chain.Query, answers []chain.Answer) {
	r := c.newReading(at, queries, false)
	_, err := first(ctx, c, job{units: len(queries), suits: r.suits}, func(ctx context.Context, e *endpoint) (struct{}, error) {
		c.mu.Lock()
		open := r.unanswered()
		if len(r.compared) > 0 {
			r.recruit(ctx, e, false, time.Now())
		}
		c.mu.Unlock()

		got, err := c.query(ctx, e, at, r.pick(open), r.canaries(open))
		c.mu.Lock()
		defer c.mu.Unlock()
		r.enter(e, open, got, true)
		if _, asked := r.ended[e]; !asked && ctx.Err() == nil && (err != nil || len(open) == len(queries)) {
			r.ended[e] = true
		}
		return struct{}{}, err
	})
	if len(r.compared) > 0 {
		err = cmp.Or(err, r.await(ctx))
	} else {
		c.mu.Lock()
	}
	r.conclude(cmp.Or(err, errNotAgreed), answers)
}

// reading is one batch of queries, and what each endpoint has said to them. It needs the client's lock.
type reading struct {
	*fanOut
	queries []chain.Query
	strict  bool
	// compared indexes the queries that the fan-out puts to every endpoint.
	compared  []int
	responses []response
}

// response is an endpoint's answers, by query. Tested ones came with a canary.
type response struct {
	by      *agree.Record
	answers []chain.Answer
	tested  []bool
}

func (c *Client) newReading(at order.BlockRef, queries []chain.Query, strict bool) *reading {
	r := &reading{fanOut: c.newFanOut(agree.State, func(e *endpoint) bool { return e.has(at) }), queries: queries, strict: strict}
	c.mu.Lock()
	defer c.mu.Unlock()
	now := time.Now()
	accounts := slices.ContainsFunc(queries, func(q chain.Query) bool { return q.Kind == chain.Balance })
	sampled := accounts && now.Sub(c.sampledAt) >= accountPeriod ||
		now.Sub(c.sampledAt) >= simulationPeriod && slices.ContainsFunc(queries, func(q chain.Query) bool { return q.Kind == chain.Call && !decides(&q, accounts) })
	if sampled {
		c.sampledAt = now
	}
	whole := sampled || c.panel.InDispute(now)
	for i := range queries {
		if q := &queries[i]; strict || len(c.endpoints) > 1 && q.Kind != chain.Tip && (whole || decides(q, accounts)) {
			r.compared = append(r.compared, i)
		}
	}
	if len(r.compared) > 0 {
		r.queries = slices.Clone(queries) // Late replies are judged after the caller has gone on.
	}
	r.judge = r.progress
	r.ask = func(ctx context.Context, e *endpoint) (func(), error) {
		var canaries []canary
		if strict {
			canaries = r.canaries(r.compared)
		}
		got, err := c.query(ctx, e, at, r.pick(r.compared), canaries)
		if !slices.ContainsFunc(got, func(a chain.Answer) bool { return a.Status != chain.Unknown || a.Limit != 0 }) {
			return nil, err
		}
		return func() { r.enter(e, r.compared, got, strict) }, err
	}
	return r
}

// decides reports whether a wrong answer could change an order's fate before anything confirms it. That
// leaves out the reading of accounts, and the simulation of an order that would fail either way.
func decides(q *chain.Query, amongAccounts bool) bool {
	switch q.Kind {
	case chain.Call:
		return q.Decisive || !q.Simulates()
	case chain.Nonce:
		return !amongAccounts
	case chain.Estimate, chain.Simulate, chain.SlotPrice:
		return true
	case chain.Balance, chain.Tip:
	}
	return false
}

func (r *reading) pick(indexes []int) []*chain.Query {
	picked := make([]*chain.Query, len(indexes))
	for k, i := range indexes {
		picked[k] = &r.queries[i]
	}
	return picked
}

func (r *reading) canaries(indexes []int) (canaries []canary) {
	for _, i := range indexes {
		if k, needed := canaryFor(r.queries[i].Kind); needed && !slices.Contains(canaries, k) {
			if canaries = append(canaries, k); k == failingCanary && r.strict {
				canaries = append(canaries, passingCanary)
			}
		}
	}
	return canaries
}

// unanswered indexes the queries to which there is no tested answer.
func (r *reading) unanswered() (open []int) {
	for i := range r.queries {
		if !slices.ContainsFunc(r.responses, func(o response) bool { return o.tested[i] && o.answers[i].Status != chain.Unknown }) {
			open = append(open, i)
		}
	}
	return open
}

func (r *reading) enter(e *endpoint, indexes []int, answers []chain.Answer, tested bool) {
	at := slices.IndexFunc(r.responses, func(o response) bool { return o.by == &e.record })
	if at < 0 {
		at, r.responses = len(r.responses), append(r.responses, response{&e.record, make([]chain.Answer, len(r.queries)), make([]bool, len(r.queries))})
	}
	o := r.responses[at]
	for k, i := range indexes {
		if o.answers[i].Status == chain.Unknown || tested && answers[k].Status != chain.Unknown {
			o.answers[i], o.tested[i] = answers[k], tested
		}
	}
}

func (r *reading) count(i int, now time.Time) (chain.Answer, agree.Outcome) {
	var room [4]agree.Vote[*chain.Answer]
	votes := room[:0]
	for _, o := range r.responses {
		votes = append(votes, agree.Vote[*chain.Answer]{By: o.by, Value: &o.answers[i], Untested: !o.tested[i]})
	}
	return chain.CountAnswers(r.panel, &r.queries[i], votes, now)
}

func (r *reading) progress(now time.Time) progress {
	state, answered := settled, false
	for _, i := range r.compared {
		_, outcome := r.count(i, now)
		answered = answered || outcome != agree.Unanswered
		switch {
		case outcome == agree.Doubtful, outcome == agree.Tentative && r.strict:
			state = short
		case outcome != agree.Agreed:
			state = min(state, usable)
		}
	}
	if !answered && r.strict {
		return empty
	}
	return state
}

// conclude writes the answers, and releases the lock. An Unknown one that has no detail is put down to err.
func (r *reading) conclude(err error, answers []chain.Answer) {
	defer r.mu.Unlock()
	now := time.Now()
	for i := range answers {
		a, outcome := r.count(i, now)
		switch {
		case outcome == agree.Tentative && r.strict, outcome == agree.Disputed, outcome == agree.Doubtful:
			a = chain.Answer{Detail: errNotAgreed.Error()}
		case a.Status == chain.Unknown:
			a.Detail = cmp.Or(a.Detail, err.Error())
		case a.Status == chain.Reverted && r.queries[i].Kind == chain.Estimate && !r.strict:
			a.Agreed = false // Only Confirm shows that the endpoint can estimate anything.
		}
		answers[i] = a
	}
	r.noteDoubts(now)
}

// query asks one endpoint, and returns an error if any answer is Unknown. All of them are unless it passes the canaries.
func (c *Client) query(ctx context.Context, e *endpoint, at order.BlockRef, queries []*chain.Query, canaries []canary) ([]chain.Answer, error) {
	answers := make([]chain.Answer, len(queries))
	asked := make([]*chain.Query, 0, len(canaries)+len(queries))
	for _, k := range canaries {
		asked = append(asked, k.query(at))
	}
	asked = append(asked, queries...)
	byNumber := e.estimatesByNumber.Load()
	var replied, hashRefused bool
	var passed [canaryKinds]bool
	var evidence string
	err := c.exchangeBundled(ctx, e, at, asked, batch{
		size:  len(asked),
		write: func(r *request, i int) { r.query(asked[i], at, byNumber) },
		read: func(i int, result *fastjson.Value, refused *refusal) error {
			replied = true
			hashRefused = hashRefused || asked[i].Kind == chain.Estimate && refused != nil && refused.refusesHash()
			if i >= len(canaries) {
				return decodeAnswer(&answers[i-len(canaries)], asked[i], result, refused)
			}
			found, err := canaries[i].judge(at, result, refused)
			evidence, passed[canaries[i]] = cmp.Or(evidence, found), err == nil
			return err
		},
	})
	switch {
	case evidence != "":
		c.update(func(now time.Time) { e.record.Refute(evidence, now) })
		return make([]chain.Answer, len(queries)), errFailedCanary
	case hashRefused && !byNumber:
		e.estimatesByNumber.Store(true)
		return c.query(ctx, e, at, queries, canaries)
	case !replied && forbidden(err) && slices.ContainsFunc(queries, isSimulation):
		return c.queryWithoutSimulations(ctx, e, at, queries, canaries)
	case slices.ContainsFunc(canaries, func(k canary) bool { return !passed[k] }):
		return make([]chain.Answer, len(queries)), err
	case byNumber && slices.ContainsFunc(queries, func(q *chain.Query) bool { return q.Kind == chain.Estimate }):
		// A number names whichever block is canonical, so prove that this one still is.
		if _, err := c.query(ctx, e, at, nil, []canary{nonceCanary}); err != nil {
			return make([]chain.Answer, len(queries)), err
		}
	}
	return answers, err
}

func isSimulation(q *chain.Query) bool { return q.Kind == chain.Simulate }

// queryWithoutSimulations is for a gateway that refuses a whole request if it does not list one of its methods.
func (c *Client) queryWithoutSimulations(ctx context.Context, e *endpoint, at order.BlockRef, queries []*chain.Query, canaries []canary) ([]chain.Answer, error) {
	answers, err := c.query(ctx, e, at, slices.DeleteFunc(slices.Clone(queries), isSimulation), canaries)
	var simulation chain.Answer
	if responded(err) {
		simulation.Limit, err = chain.NoMethod, &refusal{code: codeNoMethod, message: "the endpoint refuses eth_simulateV1"}
	}
	for i, q := range queries {
		if isSimulation(q) {
			answers = slices.Insert(answers, i, simulation)
		}
	}
	return answers, err
}
