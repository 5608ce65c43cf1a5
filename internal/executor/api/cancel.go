package api

import (
	"cmp"
	"slices"
	"strings"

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
	if order.IsTopUpKey(key) {
		return fieldProblem(client.CodeForbidden, "key", "is kept for the treasury's transfers; to stop those, pause the treasury's lane")
	}
	if refusal := s.namesNoSuccessor(x, key); refusal != nil {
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
	if reply.Results[0].Status == wire.Forbidden && order.HasWatchTag(key) {
		return keptForWatches()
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

// namesNoSuccessor refuses a key that has a successor's form and is none. Cancelling one cancels its first key, which may be another order.
func (s *server) namesNoSuccessor(x *exchange, key string) *client.Problem {
	if !order.IsSuccessor(key) {
		return nil
	}
	reply, refusal := read(x.request.Context(), s.Store.Owner(key), wire.Request{Get: &wire.Get{Key: key}, By: x.token.Name})
	if refusal == nil && cmp.Or(reply.Page()...) == nil {
		return fieldProblem(client.CodeInvalidField, "key", "has a slash, so no order can be submitted under it; nothing was cancelled")
	}
	return refusal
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
