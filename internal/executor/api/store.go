package api

import (
	"cmp"
	"context"
	"sync"
	"time"

	"github.com/kestrel-perps/kestrel/client"
	"github.com/kestrel-perps/kestrel/internal/node/storeclient"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// ask sends a request that the leader may hold for patience. unsure means that a write may have
// been applied, whatever the reply or the problem says.
func ask(ctx context.Context, shard *storeclient.Shard, patience time.Duration, request wire.Request) (reply *wire.Reply, unsure bool, refusal *client.Problem) {
	ctx, cancel := context.WithTimeout(ctx, patience+storeTimeout)
	defer cancel()
	reply, unsure, err := shard.Do(ctx, request)
	switch {
	case err != nil:
		refusal = leaderless(shard)
	case reply.Problem == wire.NotFound:
		refusal = problem(client.CodeNotFound, "%s", cmp.Or(reply.Detail, "there is no such lane or chain"))
	case reply.Problem == wire.Gone:
		refusal = problem(client.CodeCursorGone, "the events after this cursor have been deleted, or were lost in a restore; start again from now and read the orders that you follow")
	case reply.Problem != 0:
		refusal = problem(client.CodeUnavailable, "shard %d: %s", shard.Number, cmp.Or(reply.Detail, "the leader is busy"))
	}
	return reply, unsure, refusal
}

func leaderless(shard *storeclient.Shard) *client.Problem {
	return problem(client.CodeUnavailable, "shard %d has no leader that answers this executor", shard.Number)
}

func outcomeUnknown() *client.Problem {
	return problem(client.CodeOutcomeUnknown, "the store did not confirm this in time, and it may or may not have been saved; send the same request again, to any executor")
}

// reader is whom a plain read is counted against. It is not the token itself, whose reads must not hold up its cancellations.
func (x *exchange) reader() string { return x.token.Name + " reading" }

// read asks for something that changes nothing.
func read(ctx context.Context, shard *storeclient.Shard, request wire.Request) (*wire.Reply, *client.Problem) {
	reply, _, refusal := ask(ctx, shard, 0, request)
	return reply, refusal
}

// change asks for a change in the token's name. It goes on if the client leaves, since it may be applied either way.
func (x *exchange) change(shard *storeclient.Shard, request wire.Request) (reply *wire.Reply, unsure bool, refusal *client.Problem) {
	return x.changeUntil(context.Background(), shard, request)
}

func (x *exchange) changeUntil(ctx context.Context, shard *storeclient.Shard, request wire.Request) (reply *wire.Reply, unsure bool, refusal *client.Problem) {
	if refusal := x.lapsed(); refusal != nil {
		return nil, false, refusal
	}
	request.By = x.token.Name
	if x.generations != nil {
		request.Generation = &x.generations[shard.Number]
	}
	reply, unsure, refusal = ask(ctx, shard, 0, request)
	if refusal != nil && unsure || refusal == nil && len(reply.Results) != len(request.Submit)+len(request.Cancel) {
		refusal = outcomeUnknown()
	}
	return reply, unsure, refusal
}

// onEach visits shards concurrently, and returns each one's problem, or nil, in the same order.
func onEach(shards []*storeclient.Shard, visit func(*storeclient.Shard) *client.Problem) []*client.Problem {
	refusals := make([]*client.Problem, len(shards))
	var visits sync.WaitGroup
	for i := 1; i < len(shards); i++ {
		visits.Go(func() { refusals[i] = visit(shards[i]) })
	}
	refusals[0] = visit(shards[0])
	visits.Wait()
	return refusals
}

// onPrompt is onEach, but if the query has within, it gives up on the others once that time has passed and some shard has answered.
func (x *exchange) onPrompt(shards []*storeclient.Shard, visit func(context.Context, *storeclient.Shard) *client.Problem) ([]*client.Problem, *client.Problem) {
	within, valid := parseDuration(cmp.Or(x.query.Get("within"), maxWait.String()))
	if !valid {
		return nil, fieldProblem(client.CodeInvalidField, "within", "must be a duration, such as 2s or 500ms")
	}
	ctx, cancel := context.WithCancel(x.request.Context())
	defer cancel()
	until, alarm := time.Now().Add(within), time.AfterFunc(maxWait, cancel)
	defer alarm.Stop()
	return onEach(shards, func(shard *storeclient.Shard) *client.Problem {
		refusal := visit(ctx, shard)
		if refusal == nil {
			alarm.Reset(time.Until(until))
		}
		return refusal
	}), nil
}
