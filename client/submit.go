package client

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"time"

	"github.com/go-json-experiment/json"
)

const (
	// MaxBatch is the most orders that one HTTP request carries.
	MaxBatch = 1000
	// maxBatchBytes lets a request arrive over the slowest link, well within the time that the server allows.
	maxBatchBytes = 512 << 10
	// bulkPatience is how long a change that may be long, or should not be repeated lightly, is
	// left with one executor.
	bulkPatience = 3 * time.Second
)

// Encoded is an order that is already JSON, which is sent as it is.
type Encoded struct {
	Key  string
	JSON []byte
}

// Submit saves an order. The error, which is the result's Err, is nil once the order is saved.
// Calls that come within a millisecond of each other share a request, unless Config.Separate is set.
func (c *Client) Submit(ctx context.Context, order *Request) (Result, error) {
	body, err := json.Marshal(order)
	if err != nil {
		err = verdict(err, false)
		return Result{Key: order.Key, Err: err}, err
	}
	if c.config.Separate || len(body) > maxGathered {
		return c.SubmitEncoded(ctx, Encoded{Key: order.Key, JSON: body})
	}
	return c.gather(ctx, Encoded{Key: order.Key, JSON: body})
}

// SubmitEncoded is Submit for an order that is already JSON. It always makes its own request.
func (c *Client) SubmitEncoded(ctx context.Context, order Encoded) (Result, error) {
	return c.write(ctx, order.Key, "/v1/orders", order.JSON)
}

// Cancel stops an order, or bars its key if it is unknown. With status 200 the order will never
// execute; with 202 it still may, being signed or in doubt during a recovery. The error is ErrConflict if it has confirmed.
func (c *Client) Cancel(ctx context.Context, key string) (Result, error) {
	return c.write(ctx, key, orderPath(key)+"/cancel", nil)
}

func orderPath(key string) string { return "/v1/orders/" + url.PathEscape(key) }

func (c *Client) write(ctx context.Context, key, path string, body []byte) (Result, error) {
	end := (&call{Client: c}).do(ctx, request{method: http.MethodPost, path: path, keys: []string{key}, body: body})
	result := Result{Key: key}
	var order Order
	err := end.decode(&order)
	if end.answer != nil {
		result.Status, result.Problem = end.answer.Status, end.answer.problem
	}
	switch {
	case err == nil && FirstKey(order.Key) == FirstKey(key): // A cancellation answers for the newest successor.
		result.Order = &order
	case err == nil:
		result.Err = verdict(fmt.Errorf("the reply is about the key %q", order.Key), true)
	default:
		result.Err = verdict(err, end.unsure)
		if result.Problem != nil {
			result.Order = result.Problem.Order
		}
	}
	return result, result.Err
}

// decode returns why the request failed, or else reads its reply.
func (o *outcome) decode(reply any) error {
	if o.answer == nil {
		return o.err
	}
	if o.answer.problem != nil {
		return o.answer.problem
	}
	if err := json.Unmarshal(o.answer.Reply, reply); err != nil {
		o.unsure = true
		return fmt.Errorf("reading the reply of %s: %w", o.answer.Executor, err)
	}
	return nil
}

// verdict classifies a failed write. A refusal speaks only for its own try: another that went
// unanswered may have met a valid token or a different policy, and may still be on its way.
func verdict(cause error, unsure bool) error {
	kind := ErrNotSaved
	if problem, ok := cause.(*Problem); ok && problem.Status == http.StatusConflict && problem.Code != "" { //nolint:errorlint // A wrapped problem is an earlier try's.
		kind = ErrConflict
	} else if unsure || ok && problem.recovering() {
		kind = ErrUnknown
	}
	return fmt.Errorf("%w: %w", kind, cause)
}

// SubmitBatch saves any number of orders, each on its own merits, and retries only those that
// need it. There is always one result for each order. The error is the first result's Err that is not nil.
func (c *Client) SubmitBatch(ctx context.Context, orders []Request) ([]Result, error) {
	return c.SubmitEncodedBatch(ctx, encodeAll(orders))
}

func encodeAll(orders []Request) []Encoded {
	encoded := make([]Encoded, len(orders))
	for i := range orders {
		body, err := json.Marshal(&orders[i])
		if err != nil {
			body = []byte("null") // The server refuses it, and the others keep their places.
		}
		encoded[i] = Encoded{Key: orders[i].Key, JSON: body}
	}
	return encoded
}

// SubmitEncodedBatch is SubmitBatch for orders that are already JSON.
func (c *Client) SubmitEncodedBatch(ctx context.Context, orders []Encoded) ([]Result, error) {
	return (&call{Client: c}).submitAll(ctx, orders)
}

func (c *call) submitAll(ctx context.Context, orders []Encoded) ([]Result, error) {
	results := make([]Result, len(orders))
	open := make([]*item, len(orders))
	for i, order := range orders {
		results[i].Key, open[i] = order.Key, &item{Encoded: order, result: &results[i]}
	}
	// Every order is sent before any is sent again, so that a lasting refusal keeps no other from being heard.
	for len(open) > 0 {
		var again []*item
		var last *Try
		for start, size, i := 0, 0, 0; i < len(open); i++ {
			if size += len(open[i].JSON); i+1 == len(open) || i+1-start == MaxBatch || size+len(open[i+1].JSON) > maxBatchBytes {
				left, answer := c.sendPart(ctx, open[start:i+1])
				again, start, size = append(again, left...), i+1, 0
				if len(left) > 0 {
					last = answer
				}
			}
		}
		open = again
		if last != nil {
			c.failed(last)
		}
	}
	var first error
	for i := range results {
		first = cmp.Or(first, results[i].Err)
	}
	return results, first
}

// item is an order of a batch that has no answer yet.
type item struct {
	Encoded
	result *Result
	unsure bool
	// A gathered order has a caller, who waits for done to be closed.
	caller context.Context
	done   chan struct{}
}

// submit sends items as one request, and returns those that must be sent again.
func (c *call) submit(ctx context.Context, items []*item) []*item {
	again, answer := c.sendPart(ctx, items)
	if len(again) > 0 {
		c.failed(answer)
	}
	return again
}

func batchOf(items []*item) request {
	keys := make([]string, len(items))
	bodies := make([][]byte, len(items))
	for i, it := range items {
		keys[i], bodies[i] = it.Key, it.JSON
	}
	body := fmt.Appendf(nil, `{"orders":[%s]}`, bytes.Join(bodies, []byte(",")))
	return request{method: http.MethodPost, path: "/v1/orders/batch", keys: keys, body: body, items: items}
}

func (it *item) abandoned() bool { return it.caller != nil && it.caller.Err() != nil }

// dropAbandoned leaves out the orders whose callers have given up, and reports whether anything is left to send.
func (r *request) dropAbandoned() bool {
	if !slices.ContainsFunc(r.items, (*item).abandoned) {
		return true
	}
	*r = batchOf(slices.DeleteFunc(slices.Clone(r.items), (*item).abandoned))
	return len(r.items) > 0
}

func (c *call) sendPart(ctx context.Context, items []*item) (again []*item, answer *Try) {
	batch := batchOf(items)
	batch.path += c.batchQuery
	end := c.do(ctx, batch)
	if end.answer != nil {
		items = end.answer.items
	}
	reply := BatchReply{Results: make([]Result, 0, len(items))}
	err := end.decode(&reply)
	if err == nil && len(reply.Results) != len(items) {
		err, end.unsure = fmt.Errorf("the reply has %d results for %d orders", len(reply.Results), len(items)), true
	}
	for i, it := range items {
		it.unsure = it.unsure || end.unsure
		if err != nil {
			it.result.Err = verdict(err, it.unsure)
			if end.answer != nil {
				it.result.Status, it.result.Problem = end.answer.Status, end.answer.problem
			} else if last := it.result.Problem; last != nil && it.unsure {
				it.result.Err = fmt.Errorf("%w; last answer: %s", it.result.Err, last.Error())
			}
		} else if !it.settle(reply.Results[i], end.answer) {
			again = append(again, it)
			continue
		}
		if it.done != nil {
			close(it.done)
		}
	}
	return again, end.answer
}

func (it *item) settle(result Result, from *Try) bool {
	result.Key = it.Key
	if result.Problem != nil {
		it.unsure = it.unsure || from.leavesOpen(result.Problem)
		result.Err = verdict(result.Problem, it.unsure)
	}
	*it.result = result
	return settles(result.Status) || result.Problem.recovering()
}

// ask sends a change that is about no single order.
func (c *Client) ask(ctx context.Context, method, path string, content any) outcome {
	body, err := json.Marshal(content)
	if err != nil {
		return outcome{err: err}
	}
	return (&call{Client: c}).do(ctx, request{method: method, path: path, body: body, patience: bulkPatience})
}

func change[T any](ctx context.Context, c *Client, method, path string, content any) (*T, error) {
	end := c.ask(ctx, method, path, content)
	var reply T
	if err := end.decode(&reply); err != nil {
		return nil, verdict(err, end.unsure)
	}
	return &reply, nil
}
