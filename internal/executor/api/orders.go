package api

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/client"
	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/node/storeclient"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// maxHold is the longest that a leader holds one read, and so keeps it for a client that has left.
const maxHold = 5 * time.Second

const unknownState = "must be one of waiting, queued, sent, included, confirmed, failed"

func (s *server) get(x *exchange) *client.Problem {
	key, badKey := x.key()
	state, timeout, badWait := x.wait()
	if refusal := cmp.Or(badKey, badWait); refusal != nil {
		return refusal
	}
	quota := &s.limits.reads
	if timeout > 0 {
		quota = &s.limits.waits
	}
	if refusal := quota.take(1); refusal != nil {
		return refusal
	}
	defer quota.give(1)

	shard := s.Store.Owner(key)
	reply := s.await(x, shard, wire.Get{Key: key, Wait: state, Timeout: timeout})
	if reply == nil {
		var refusal *client.Problem
		if reply, refusal = read(x.request.Context(), shard, wire.Request{Get: &wire.Get{Key: key}}); refusal != nil {
			return refusal
		}
	}
	if len(reply.Orders) == 0 {
		return problem(client.CodeNotFound, "no order has the key %q%s", key, x.bracesHint(key))
	}
	x.send(http.StatusOK, jsonType, func(b []byte) []byte {
		return appendPlace(appendOrder(b, reply.Orders[0].Order()), reply.Place, time.Now())
	})
	return nil
}

// wait reads the parameters of a long poll. The timeout is zero if there is none.
func (x *exchange) wait() (order.State, time.Duration, *client.Problem) {
	timeout, valid := parseDuration(cmp.Or(x.query.Get("timeout"), defaultWait))
	if !valid {
		return 0, 0, fieldProblem(client.CodeInvalidField, "timeout", "must be a duration, such as 10s or 500ms")
	}
	name := x.query.Get("wait")
	if name == "" {
		return 0, 0, nil
	}
	state, known := order.ParseState(name)
	if !known {
		return 0, 0, fieldProblem(client.CodeInvalidField, "wait", unknownState)
	}
	return state, min(timeout, maxWait), nil
}

// await returns the reply that ends a wait, or nil if there was none or it was cut short.
func (s *server) await(x *exchange, shard *storeclient.Shard, get wire.Get) *wire.Reply {
	if get.Timeout == 0 {
		return nil
	}
	ctx, done := s.whileServing(x)
	defer done()
	deadline := time.Now().Add(get.Timeout)
	for left := get.Timeout; ; {
		get.Timeout = min(left, maxHold)
		reply, _, refusal := ask(ctx, shard, get.Timeout, wire.Request{Get: &get})
		if refusal != nil {
			return nil
		}
		left = min(left-get.Timeout, time.Until(deadline))
		if left <= 0 || len(reply.Orders) == 0 || reply.Orders[0].Order().Reached(get.Wait) {
			return reply
		}
	}
}

func (s *server) transaction(x *exchange) *client.Problem {
	var hash common.Hash
	if !parseFixed(hash[:], []byte(x.request.PathValue("hash"))) {
		return fieldProblem(client.CodeInvalidField, "hash", "must be 0x and 64 hex digits")
	}
	ctx, cancel := context.WithTimeout(x.request.Context(), storeTimeout)
	defer cancel()
	slot, err := s.FindTx(ctx, hash)
	if errors.Is(err, chain.ErrNotFound) {
		return problem(client.CodeNotFound, "no chain returned this transaction; nodes forget one that was replaced, so look its order up by key")
	} else if err != nil {
		return problem(client.CodeUnavailable, "%v, and may hold this transaction", err)
	}
	reply, refusal := s.slots(x, wire.Slots{From: slot, Limit: 1})
	if refusal != nil && refusal.Code != client.CodeNotFound {
		return refusal
	}
	if refusal != nil || len(reply.Orders) == 0 ||
		!slices.ContainsFunc(reply.Orders[0].Order().Attempts, func(a order.Attempt) bool { return a.Hash == hash }) {
		return problem(client.CodeNotFound, "the transaction is on chain %d, but it is not in the journal", slot.Lane.ChainID)
	}
	if !x.mayUse(reply.Orders[0].Order().Spec.Key) {
		return x.confined("hash")
	}
	x.sendOrder(http.StatusOK, reply.Orders[0].Order())
	return nil
}
