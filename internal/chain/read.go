package chain

import (
	"cmp"
	"context"
	"slices"
	"sync"

	"github.com/valyala/fastjson"
	"golang.org/x/sync/errgroup"

	"github.com/kestrel-perps/kestrel/internal/order"
)

// maxParallel bounds the requests that one call has in flight.
const maxParallel = 16

// Read answers queries from the state of one block, which must be canonical.
func (c *Client) Read(ctx context.Context, at order.BlockRef, queries []Query) []Answer {
	answers := make([]Answer, len(queries))
	size := max(c.profile().MaxBatch, 1)
	var parts errgroup.Group
	parts.SetLimit(maxParallel)
	for from := size; from < len(queries); from += size {
		end := min(from+size, len(queries))
		parts.Go(func() error {
			c.readPart(ctx, at, queries[from:end], answers[from:end])
			return nil
		})
	}
	if end := min(size, len(queries)); end > 0 {
		c.readPart(ctx, at, queries[:end], answers[:end])
	}
	_ = parts.Wait() // Failures are in the answers.
	return answers
}

// readPart keeps what each endpoint answers, and asks the next only for the rest.
func (c *Client) readPart(ctx context.Context, at order.BlockRef, queries []Query, answers []Answer) {
	var mu sync.Mutex
	j := job{work: stateWork, units: len(queries), suits: func(e *endpoint) bool { return e.has(at) }}
	_, err := first(ctx, c, j, func(ctx context.Context, e *endpoint) (struct{}, error) {
		open := make([]int, 0, len(queries))
		mu.Lock()
		for i := range answers {
			if answers[i].Status == Unknown {
				open = append(open, i)
			}
		}
		mu.Unlock()

		got, err := c.query(ctx, e, at, queries, open)
		mu.Lock()
		defer mu.Unlock()
		for k, i := range open {
			if answers[i].Status == Unknown {
				answers[i] = got[k]
			}
		}
		return struct{}{}, err
	})
	for i := range answers {
		if err != nil && answers[i].Status == Unknown {
			answers[i].Detail = cmp.Or(answers[i].Detail, err.Error())
		}
	}
}

// query asks one endpoint the queries that open indexes. It returns an error if any answer is Unknown.
func (c *Client) query(ctx context.Context, e *endpoint, at order.BlockRef, queries []Query, open []int) ([]Answer, error) {
	answers := make([]Answer, len(open))
	byNumber := e.estimatesByNumber.Load()
	hashRefused := false
	err := c.exchange(ctx, e, batch{
		size:  len(open),
		write: func(r *request, k int) { r.query(&queries[open[k]], at, byNumber) },
		read: func(k int, result *fastjson.Value, refused *refusal) error {
			kind := queries[open[k]].Kind
			hashRefused = hashRefused || kind == Estimate && refused != nil && refused.refusesHash()
			return answers[k].decode(&queries[open[k]], result, refused)
		},
	})
	if hashRefused && !byNumber {
		e.estimatesByNumber.Store(true)
		return c.query(ctx, e, at, queries, open)
	}
	if byNumber && slices.ContainsFunc(open, func(i int) bool { return queries[i].Kind == Estimate }) {
		// A number names whichever block is canonical, so prove that this one still is.
		if _, err := c.query(ctx, e, at, []Query{{Kind: Nonce}}, []int{0}); err != nil {
			return make([]Answer, len(open)), err
		}
	}
	return answers, err
}

func (r *request) query(q *Query, at order.BlockRef, estimateByNumber bool) {
	switch q.Kind {
	case Call:
		r.method("eth_call").call(q).pin(at.Hash)
	case Estimate:
		if r.method("eth_estimateGas").call(q); estimateByNumber {
			r.text(",").quantity(at.Number)
		} else {
			r.pin(at.Hash)
		}
	case Nonce:
		r.method("eth_getTransactionCount").hex(q.From[:]).pin(at.Hash)
	case Balance:
		r.method("eth_getBalance").hex(q.From[:]).pin(at.Hash)
	case Tip:
		r.method("eth_maxPriorityFeePerGas")
	case Simulate:
		r.series(q.Series, at)
	default:
		panic("chain: query of no kind")
	}
}

// decode fills in the answer, and returns an error if it is Unknown.
func (a *Answer) decode(q *Query, result *fastjson.Value, refused *refusal) error {
	var d decoder
	switch {
	case refused != nil:
		*a = Answer{Detail: refused.reason()}
		if a.Status, a.Limit = refused.meaning(q); a.Status == Unknown {
			return refused
		}
	case q.Kind == Call:
		*a = Answer{Status: Answered, Data: d.bytes(result)}
	case q.Kind == Simulate:
		*a = Answer{Status: Answered, Runs: d.runs(result, len(q.Series.Calls))}
	default:
		*a = Answer{Status: Answered, Number: d.amount(result)}
	}
	if d.err != nil {
		*a = Answer{Detail: d.err.Error()}
	}
	return d.err
}
