package api

import (
	"cmp"
	"context"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kestrel-perps/kestrel/client"
	"github.com/kestrel-perps/kestrel/internal/node/storeclient"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// sweep is a cancellation by prefix in progress.
type sweep struct {
	position
	x      *exchange
	prefix string
	// until, unless zero, is when a stepwise request stops. Signed orders stay open, so a client that gave up and began again might never get past them.
	until   time.Time
	mu      sync.Mutex
	summary client.CancelSummary
	// wrote means that a failure can no longer be reported as having changed nothing.
	wrote bool
	// lacking means that a shard may lack orders under the prefix.
	lacking atomic.Bool
}

var cancelRule = ruleFor[client.CancelInput]("CancelInput")

func (s *server) cancelPrefix(x *exchange) *client.Problem {
	input, refusal := decode[client.CancelInput](x.body, cancelRule)
	if refusal != nil && refusal.Code == client.CodeMissingField && refusal.Field == "position" {
		return needsPosition("GET /v1/position?prefix=PREFIX")
	} else if refusal != nil {
		return refusal
	}
	w := &sweep{x: x}
	if w.prefix, refusal = x.prefix(input.Prefix); refusal != nil {
		return refusal
	}
	var valid bool
	if w.position, valid = parsePosition(input.Position, s.positionSalt(w.prefix), len(s.Store.Shards)); !valid {
		return fieldProblem(client.CodeInvalidField, "position", "must be one that GET /v1/position gave for this prefix")
	}
	if input.Stepwise {
		w.until = time.Now().Add(s.limits.sweepStep)
	}
	ctx, done := s.whileServing(x)
	defer done()
	all, began, status := s.shardsWith(w.prefix), slices.Clone(w.after), http.StatusOK
	if slices.ContainsFunc(all, w.leavesOut) {
		status = http.StatusAccepted
	}
	refusal = cmp.Or(onEach(all, func(shard *storeclient.Shard) *client.Problem { return w.run(ctx, shard) })...)
	w.recovering = w.recovering || w.lacking.Load()
	// A shard that has failed must not keep the others from going on. Its refusal comes once they have finished.
	if input.Stepwise && slices.ContainsFunc(all, w.unfinished) && !slices.Equal(began, w.after) {
		status, w.summary.Next, refusal = http.StatusAccepted, w.encode(s.positionSalt(w.prefix)), nil
	}
	switch {
	case refusal == nil && w.recovering && status == http.StatusOK: // An error would stop a client that has orders left to cancel.
		return problem(client.CodeRecovering, "the orders that the store knows are cancelled, but it has gone back in time, and a replay may bring back others; "+
			"cancel those by key, or cancel the prefix again once every replay has returned")
	case refusal == nil:
		x.send(status, jsonType, func(b []byte) []byte { return appendValue(b, w.summary) })
	case w.wrote:
		return problem(client.CodeOutcomeUnknown, "only some of the orders may have been cancelled; send the same request again, to any executor")
	}
	return refusal
}

func (w *sweep) leavesOut(shard *storeclient.Shard) bool { return w.before[shard.Number] == 0 }

func (w *sweep) unfinished(shard *storeclient.Shard) bool {
	return !w.leavesOut(shard) && w.after[shard.Number] != pastEveryKey
}

func (w *sweep) overdue() bool { return !w.until.IsZero() && !time.Now().Before(w.until) }

// run goes through a shard's orders. Unless it fails, it passes at least one.
func (w *sweep) run(ctx context.Context, shard *storeclient.Shard) *client.Problem {
	for w.unfinished(shard) {
		if refusal := w.cancelPage(ctx, shard); refusal != nil || w.overdue() {
			return refusal
		}
	}
	return nil
}

func (w *sweep) cancelPage(ctx context.Context, shard *storeclient.Shard) *client.Problem {
	after := &w.after[shard.Number]
	page, refusal := read(ctx, shard, wire.Request{List: &wire.List{Prefix: w.prefix, After: *after, Limit: maxPage}, By: w.x.token.Name})
	if refusal != nil {
		return refusal
	}
	if incomplete(page) {
		w.lacking.Store(true)
	}
	if w.generations[shard.Number] != page.Generation {
		return problem(client.CodeRecovering, "the store has gone back in time since this position was taken, so it no longer tells old orders from new; cancel the prefix again")
	}
	orders := page.Page()
	keys, seen, refusal := w.reached(ctx, shard, orders)
	if len(keys) > 0 {
		refusal = w.tally(w.x.change(shard, wire.Request{Cancel: keys}))
	}
	switch {
	case refusal != nil:
	case seen < len(orders), page.More && seen > 0:
		*after = orders[seen-1].Spec.Key
	default:
		*after = pastEveryKey
	}
	return refusal
}

// reached returns the keys of those orders that were submitted before the position, among the first seen. A successor was submitted with its first key.
func (w *sweep) reached(ctx context.Context, shard *storeclient.Shard, orders []*order.Order) (keys []string, seen int, refusal *client.Problem) {
	before := order.ID(w.before[shard.Number])
	for i, o := range orders {
		first := o
		if o.ID >= before && order.IsSuccessor(o.Spec.Key) {
			if i > 0 && w.overdue() {
				return keys, i, nil
			}
			reply, refusal := read(ctx, shard, wire.Request{Get: &wire.Get{Key: order.FirstKey(o.Spec.Key)}, By: w.x.token.Name})
			if refusal != nil {
				return nil, 0, refusal
			}
			first = cmp.Or(cmp.Or(reply.Page()...), o)
		}
		if first.ID < before {
			keys = append(keys, o.Spec.Key)
		}
	}
	return keys, len(orders), nil
}

func (w *sweep) tally(reply *wire.Reply, unsure bool, refusal *client.Problem) *client.Problem {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.wrote = w.wrote || unsure || refusal == nil
	if refusal != nil {
		return refusal
	}
	for _, result := range reply.Results {
		if result.Status == wire.Forbidden { // A top-up is no client's order.
			continue
		}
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
