package api

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"path"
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

// holdRetry is the pause after a leader did not hold one.
const holdRetry = 250 * time.Millisecond

const unknownState = "must be one of waiting, queued, sent, included, confirmed, failed"

func (s *server) get(x *exchange) *client.Problem {
	if key := x.request.PathValue("key"); order.IsCarrierKey(key) { // A lane shows such a key for what blocks it.
		give, refusal := s.limits.pages.takeFor(x.token.Name)
		if refusal != nil {
			return refusal
		}
		defer give()
		return s.sendByHash(x, path.Base(key))
	}
	key, badKey := x.key()
	state, timeout, badWait := x.wait()
	if refusal := cmp.Or(badKey, badWait); refusal != nil {
		return refusal
	}
	include := x.query.Get("include")
	if include != "" && include != "logs" {
		return fieldProblem(client.CodeInvalidField, "include", "must be logs")
	}
	quota := &s.limits.reads
	if timeout > 0 {
		quota = &s.limits.waits
	}
	if refusal := quota.take(); refusal != nil {
		return refusal
	}
	defer quota.give(1)

	reply, refusal := s.await(x, s.Store.Owner(key), wire.Get{Key: key, Wait: state, Timeout: timeout, Reading: timeout == 0})
	if refusal != nil {
		return refusal
	}
	if len(reply.Orders) == 0 {
		return problem(client.CodeNotFound, "no order has the key %q%s", key, x.bracesHint(key))
	}
	o := s.withErrorsSpelt(x.withoutOthersKeys(reply.Orders[0].Order()))
	if include != "" && o.Shrunk != nil && o.State == order.Confirmed {
		return fieldProblem(client.CodeInvalidField, "include", "the order has shrunk, so Kestrel no longer knows which logs are its own; without include, it shows its transaction")
	}
	if include != "" && o.Inclusion != nil && o.Inclusion.Outcome != order.TakenByOutsideTx {
		return s.sendWithLogs(x, o)
	}
	if nonceWasTaken(o) && s.isUnhalted(x, o) {
		return s.sendExplained(x, key)
	}
	x.send(http.StatusOK, jsonType, func(b []byte) []byte {
		now := time.Now()
		return appendReading(appendPlace(appendOrder(b, o), reply.Place, now), o, reply.Reading, now)
	})
	return nil
}

func nonceWasTaken(o *order.Order) bool {
	return o.State == order.Failed && o.Failure.Reason == order.NonceTaken
}

// isUnhalted reports whether an order's lane and chain are known to have no halt. A confined token cannot ask that itself.
func (s *server) isUnhalted(x *exchange, o *order.Order) bool {
	overviews, _ := overviewsOf(x.request.Context(), s.Store.Shards)
	own := overviews[s.Store.Owner(o.Spec.Key).Number]
	if own == nil {
		return false
	}
	found := false
	for i := range own.Lanes {
		// A shrunk order no longer names its signer, so any of the chain's lanes may be its own.
		if lane := &own.Lanes[i].Lane; lane.ID == o.Slot().Lane || o.Shrunk != nil && lane.ID.ChainID == o.Spec.ChainID {
			if found = true; lane.Halt != "" {
				return false
			}
		}
	}
	return found && s.chainOf(o.Spec.ChainID, overviews).Halt == ""
}

// sendExplained reads the order again, since the operator may have confirmed it before ending the halt.
func (s *server) sendExplained(x *exchange, key string) *client.Problem {
	reply, refusal := s.await(x, s.Store.Owner(key), wire.Get{Key: key})
	if refusal != nil {
		return refusal
	}
	if len(reply.Orders) == 0 {
		return problem(client.CodeUnavailable, "the store has gone back in time during this read")
	}
	o := x.withoutOthersKeys(reply.Orders[0].Order())
	x.send(http.StatusOK, jsonType, func(b []byte) []byte {
		if b = appendOrder(b, o); nonceWasTaken(o) {
			b = appendField(b, "explained", true)
		}
		return b
	})
	return nil
}

// sendWithLogs reads them from the chain, since keeping them would cost every order.
func (s *server) sendWithLogs(x *exchange, o *order.Order) *client.Problem {
	var logs []chain.Log
	if o.Inclusion.Outcome == order.CallSucceeded {
		give, refusal := s.limits.pages.takeFor(x.token.Name)
		if refusal != nil {
			return refusal
		}
		defer give()
		all, err := s.receiptLogs(x.request.Context(), o.Spec.ChainID, o.Inclusion)
		if err == nil {
			logs, err = ownLogs(all, o.Inclusion.Record)
		}
		if err != nil {
			return problem(client.CodeUnavailable, "the logs cannot be read: %v; without include, the order can", err)
		}
	}
	shown := convertEach(logs, func(log *chain.Log) client.Log {
		return client.Log{Address: log.Address, Topics: log.Topics, Data: log.Data, LogIndex: log.Index}
	})
	x.send(http.StatusOK, jsonType, func(b []byte) []byte { return appendField(appendOrder(b, o), "logs", shown) })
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

// await reads an order, once it has come far enough or the time is up.
func (s *server) await(x *exchange, shard *storeclient.Shard, get wire.Get) (*wire.Reply, *client.Problem) {
	look := func() (*wire.Reply, *client.Problem) {
		return read(x.request.Context(), shard, wire.Request{Get: &wire.Get{Key: get.Key, Reading: get.Reading}, By: x.reader()})
	}
	if get.Timeout == 0 {
		return look()
	}
	ctx, done := s.whileServing(x)
	defer done()
	deadline := time.Now().Add(get.Timeout)
	for left := get.Timeout; ; {
		get.Timeout = min(left, maxHold)
		reply, _, refusal := ask(ctx, shard, get.Timeout, wire.Request{Get: &get, By: x.reader()})
		if refusal == nil {
			left -= get.Timeout
		} else { // A failover may have cut it short, or the leader holds too many.
			select {
			case <-time.After(holdRetry):
			case <-ctx.Done():
			}
			reply, refusal = look()
		}
		left = min(left, time.Until(deadline))
		if refusal = cmp.Or(x.lapsed(), refusal); refusal != nil || left <= 0 || len(reply.Orders) == 0 || reply.Orders[0].Order().Reached(get.Wait) {
			return reply, refusal
		}
		if ctx.Err() != nil {
			return nil, problem(client.CodeUnavailable, "%s is shutting down; wait on another executor", s.Node.Name)
		}
	}
}

func (s *server) transaction(x *exchange) *client.Problem {
	return s.sendByHash(x, x.request.PathValue("hash"))
}

// findByHash returns an order or a carrier, or why it cannot.
func (s *server) findByHash(x *exchange, text string) (*order.Order, *client.Problem) {
	var hash common.Hash
	if !parseFixed(hash[:], []byte(text)) {
		return nil, fieldProblem(client.CodeInvalidField, "hash", "must be 0x and 64 hex digits")
	}
	found, unseen := s.findOnChain(x, hash)
	if found == nil {
		var unsure *client.Problem
		if found, unsure = s.findInStore(x, hash); found == nil {
			return nil, cmp.Or(unsure, unseen)
		}
	}
	return found, nil
}

func (s *server) sendByHash(x *exchange, text string) *client.Problem {
	found, refusal := s.findByHash(x, text)
	if refusal != nil {
		return refusal
	}
	if found.IsCarrier() {
		return s.sendFirstMember(x, found)
	}
	if !x.mayUse(found.Spec.Key) {
		return x.confined("hash")
	}
	x.sendOrder(http.StatusOK, s.withErrorsSpelt(found))
	return nil
}

// findOnChain finds an attempt that a node holds.
func (s *server) findOnChain(x *exchange, hash common.Hash) (*order.Order, *client.Problem) {
	ctx, cancel := context.WithTimeout(x.request.Context(), storeTimeout)
	defer cancel()
	slot, err := s.FindTx(ctx, hash)
	if errors.Is(err, chain.ErrNotFound) {
		return nil, problem(client.CodeNotFound, "neither the stores nor any chain's nodes know this transaction")
	} else if err != nil {
		return nil, problem(client.CodeUnavailable, "%v, and may hold this transaction", err)
	}
	reply, refusal := s.slots(x, wire.Slots{From: slot, Limit: 1})
	if refusal != nil && refusal.Code != client.CodeNotFound {
		return nil, refusal
	}
	if refusal != nil || len(reply.Orders) == 0 ||
		!slices.ContainsFunc(reply.Orders[0].Order().InSlot(slot).Attempts, func(a order.Attempt) bool { return a.Hash == hash }) {
		return nil, problem(client.CodeNotFound, "the transaction is on chain %d, but it is not in the journal, or its order has shrunk", slot.Lane.ChainID)
	}
	return reply.Orders[0].Order(), nil
}

// findInStore finds an attempt that is not mined, or was replaced. It returns neither result if every shard lacks it.
func (s *server) findInStore(x *exchange, hash common.Hash) (*order.Order, *client.Problem) {
	found := make([]*order.Order, len(s.Store.Shards))
	refusals := onEach(s.Store.Shards, func(shard *storeclient.Shard) *client.Problem {
		reply, refusal := read(x.request.Context(), shard, wire.Request{Find: &hash, By: x.reader()})
		if refusal == nil {
			orders := reply.Page()
			first := slices.IndexFunc(orders, func(o *order.Order) bool { return x.mayUse(o.Spec.Key) }) // A lost carrier's members may be several teams'.
			found[shard.Number] = cmp.Or(orders[max(first, 0):]...)
		}
		return refusal
	})
	return cmp.Or(found...), cmp.Or(refusals...)
}
