package api

import (
	"cmp"
	"context"
	"net/http"
	"sync"

	"github.com/kestrel-perps/kestrel/client"
	"github.com/kestrel-perps/kestrel/internal/node/storeclient"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

func (s *server) cancel(x *exchange) *client.Problem {
	key, refusal := x.key()
	if refusal != nil {
		return refusal
	}
	reply, unsure, refusal := write(s.Store.Owner(key), wire.Request{Cancel: []string{order.FirstKey(key)}, By: x.token.Name})
	if refusal != nil {
		return refusal
	}
	a := answerTo(reply.Results[0], unsure)
	if a.saved != nil && a.saved.CancelledInAdvance() {
		a.saved.Failure.Detail += x.bracesHint(key) // The order that was meant may still be live.
	}
	x.sendAnswer(a)
	return nil
}

// sweep is a cancellation by prefix in progress.
type sweep struct {
	prefix, by string
	mu         sync.Mutex
	summary    client.CancelSummary
	// wrote means that a failure can no longer be reported as having changed nothing.
	wrote bool
}

var cancelRule = ruleFor[client.CancelInput]("CancelInput")

func (s *server) cancelPrefix(x *exchange) *client.Problem {
	input, refusal := decode[client.CancelInput](x.body, cancelRule)
	if refusal != nil {
		return refusal
	}
	w := &sweep{by: x.token.Name}
	if w.prefix, refusal = x.prefix(input.Prefix); refusal != nil {
		return refusal
	}
	ctx, done := s.whileServing(x)
	defer done()
	refusals := onEach(s.shardsWith(w.prefix), func(shard *storeclient.Shard) *client.Problem { return w.run(ctx, shard) })
	switch refusal = cmp.Or(refusals...); {
	case refusal == nil:
		x.sendValue(w.summary)
	case w.wrote:
		return problem(client.CodeOutcomeUnknown, "only some of the orders may have been cancelled; send the same request again, to any executor")
	}
	return refusal
}

func (w *sweep) run(ctx context.Context, shard *storeclient.Shard) *client.Problem {
	for after, more := "", true; more; {
		page, refusal := read(ctx, shard, wire.Request{List: &wire.List{Prefix: w.prefix, After: after, Limit: maxPage}})
		if refusal != nil || len(page.Orders) == 0 {
			return refusal
		}
		keys := make([]string, len(page.Orders))
		for i, o := range page.Orders {
			keys[i] = o.Order().Spec.Key
		}
		if refusal := w.tally(write(shard, wire.Request{Cancel: keys, By: w.by})); refusal != nil {
			return refusal
		}
		after, more = keys[len(keys)-1], page.More
	}
	return nil
}

func (w *sweep) tally(reply *wire.Reply, unsure bool, refusal *client.Problem) *client.Problem {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.wrote = w.wrote || unsure || refusal == nil; refusal != nil {
		return refusal
	}
	for _, result := range reply.Results {
		switch a := answerTo(result, unsure); a.code() {
		case http.StatusOK:
			w.summary.Cancelled++
		case http.StatusAccepted:
			w.summary.MayExecute++
		case http.StatusConflict:
			w.summary.Confirmed++
		default:
			return a.refusal
		}
	}
	return nil
}
