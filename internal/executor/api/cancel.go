package api

import (
	"cmp"
	"context"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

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
	doubt := s.lostItsBraces(x, key)
	if doubt != nil && doubt.Code == client.CodeNotFound {
		return doubt
	}
	reply, unsure, refusal := x.change(s.Store.Owner(key), wire.Request{Cancel: []string{order.FirstKey(key)}})
	if refusal != nil {
		return refusal
	}
	a := answerTo(reply.Results[0], unsure)
	if a.saved != nil && a.saved.CancelledInAdvance() {
		if doubt != nil {
			return doubt
		}
		a.saved.Failure.Detail += x.bracesHint(key) // The order that was meant may still be live.
	}
	x.sendAnswer(a)
	return nil
}

// lostItsBraces refuses a key of curl's that names no order, if with braces around some parts it names one that may run, or has.
// If a shard cannot be searched the outcome is unknown, which must not keep the key from being barred.
func (s *server) lostItsBraces(x *exchange, key string) *client.Problem {
	if x.bracesHint(key) == "" {
		return nil
	}
	ctx, first := x.request.Context(), order.FirstKey(key)
	if reply, refusal := read(ctx, s.Store.Owner(key), wire.Request{Get: &wire.Get{Key: key}, By: x.token.Name}); refusal == nil {
		if o := cmp.Or(reply.Page()...); o != nil && !o.CancelledInAdvance() {
			return nil
		}
	}
	found := onEach(s.Store.Shards, func(shard *storeclient.Shard) *client.Problem {
		reply, refusal := read(ctx, shard, wire.Request{List: &wire.List{Prefix: first, Unbraced: true}, By: x.token.Name})
		if refusal != nil || reply.Cursor == 0 {
			return problem(client.CodeOutcomeUnknown, "no order has the key %q, which is now barred; but curl drops braces unless it is given -g, and shard %d "+
				"is down, busy or of version 4, so an order that you meant may still be live there; if the key is right, send another User-Agent", key, shard.Number)
		}
		for _, o := range reply.Page() {
			if meant := o.Spec.Key; dropBraces.Replace(meant) == first && meant != first && x.mayUse(meant) && (o.State != order.Failed || o.Successor != "") {
				return problem(client.CodeNotFound, "no order has the key %q, so nothing was cancelled; curl drops braces unless it is given -g, and there is an order %q", key, meant)
			}
		}
		return nil
	})
	if i := slices.IndexFunc(found, func(p *client.Problem) bool { return p != nil && p.Code == client.CodeNotFound }); i >= 0 {
		return found[i]
	}
	return cmp.Or(found...)
}

var dropBraces = strings.NewReplacer("{", "", "}", "")

// sweep is a cancellation by prefix in progress.
type sweep struct {
	// generations are those in which the position was taken, if there is one.
	generations cursor
	x           *exchange
	prefix      string
	// before holds an ID for each shard. Only the orders below it, and their successors, are cancelled.
	before  cursor
	mu      sync.Mutex
	summary client.CancelSummary
	// wrote means that a failure can no longer be reported as having changed nothing.
	wrote bool
	// recovering means that a shard may lack orders under the prefix.
	recovering atomic.Bool
}

var cancelRule = ruleFor[client.CancelInput]("CancelInput")

func (s *server) cancelPrefix(x *exchange) *client.Problem {
	input, refusal := decode[client.CancelInput](x.body, cancelRule)
	if refusal != nil {
		return refusal
	}
	w := &sweep{x: x}
	if w.prefix, refusal = x.prefix(input.Prefix); refusal != nil {
		return refusal
	}
	var valid bool // Without a position, every ID is below it.
	if w.before, valid = parseCursor(input.Position, s.positionSalt(w.prefix), 2*len(s.Store.Shards)+1); !valid {
		return fieldProblem(client.CodeInvalidField, "position", "must be one that GET /v1/position gave for this prefix")
	}
	if input.Position != "" {
		w.recovering.Store(w.before[len(s.Store.Shards)] != 0)
		w.generations = w.before[len(s.Store.Shards)+1:]
	}
	ctx, done := s.whileServing(x)
	defer done()
	all, status := s.shardsWith(w.prefix), http.StatusOK
	if slices.ContainsFunc(all, w.leavesOut) {
		status = http.StatusAccepted
	}
	refusals := onEach(all, func(shard *storeclient.Shard) *client.Problem { return w.run(ctx, shard) })
	switch refusal = cmp.Or(refusals...); {
	case refusal == nil && w.recovering.Load():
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

func (w *sweep) run(ctx context.Context, shard *storeclient.Shard) *client.Problem {
	for after, more := "", !w.leavesOut(shard); more; {
		page, refusal := read(ctx, shard, wire.Request{List: &wire.List{Prefix: w.prefix, After: after, Limit: maxPage}, By: w.x.token.Name})
		if incomplete(page) {
			w.recovering.Store(true)
		}
		if refusal != nil || len(page.Orders) == 0 {
			return refusal
		}
		if w.generations != nil && w.generations[shard.Number] != page.Generation {
			return problem(client.CodeRecovering, "the store has gone back in time since this position was taken, so it no longer tells old orders from new; cancel the prefix again")
		}
		orders := page.Page()
		keys, refusal := w.reached(ctx, shard, orders)
		if len(keys) > 0 {
			refusal = w.tally(w.x.change(shard, wire.Request{Cancel: keys}))
		}
		if refusal != nil {
			return refusal
		}
		after, more = orders[len(orders)-1].Spec.Key, page.More
	}
	return nil
}

// reached returns the keys of those orders that were submitted before the position. A successor was submitted with its first key.
func (w *sweep) reached(ctx context.Context, shard *storeclient.Shard, orders []*order.Order) (keys []string, refusal *client.Problem) {
	before := order.ID(w.before[shard.Number])
	for _, o := range orders {
		first := o
		if o.ID >= before && order.IsSuccessor(o.Spec.Key) {
			reply, refusal := read(ctx, shard, wire.Request{Get: &wire.Get{Key: order.FirstKey(o.Spec.Key)}, By: w.x.token.Name})
			if refusal != nil {
				return nil, refusal
			}
			first = cmp.Or(cmp.Or(reply.Page()...), o)
		}
		if first.ID < before {
			keys = append(keys, o.Spec.Key)
		}
	}
	return keys, nil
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
