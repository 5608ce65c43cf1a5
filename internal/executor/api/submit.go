package api

import (
	"cmp"
	"errors"
	"net/http"
	"slices"
	"strconv"
	"strings"

	"github.com/kestrel-perps/kestrel/client"
	"github.com/kestrel-perps/kestrel/internal/node/config"
	"github.com/kestrel-perps/kestrel/internal/node/storeclient"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/policy"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// answer is what a client is told about one order: a status or a refusal.
type answer struct {
	status  int
	refusal *client.Problem
	saved   *order.Order
}

func (a *answer) code() int {
	if a.refusal != nil {
		return a.refusal.Status
	}
	return a.status
}

func (x *exchange) sendAnswer(a answer) {
	if a.refusal != nil {
		x.refuse(a.refusal, a.saved)
	} else {
		x.sendOrder(a.status, a.saved)
	}
}

// entry is one order of a request.
type entry struct {
	spec *order.Spec
	answer
}

func (s *server) submit(x *exchange) *client.Problem {
	spec, refusal := parseOrder(x.body)
	if refusal == nil {
		refusal = x.mayOrder(spec)
	}
	if refusal != nil {
		return refusal
	}
	e := entry{spec: spec}
	s.save(x, s.Store.Owner(spec.Key), []*entry{&e})
	x.sendAnswer(e.answer)
	return nil
}

func (s *server) submitBatch(x *exchange) *client.Problem {
	entries, refusal := parseBatch(x.body)
	if refusal != nil {
		return refusal
	}
	owned := make([][]*entry, len(s.Store.Shards))
	for _, e := range entries {
		if e.refusal == nil {
			e.refusal = x.mayOrder(e.spec)
		}
		if e.refusal == nil {
			shard := s.Store.Owner(e.spec.Key).Number
			owned[shard] = append(owned[shard], e)
		}
	}
	onEach(s.Store.Shards, func(shard *storeclient.Shard) *client.Problem {
		for rest := owned[shard.Number]; len(rest) > 0; {
			n := fitting(rest)
			s.save(x, shard, rest[:n])
			rest = rest[n:]
		}
		return nil
	})
	for _, e := range entries {
		e.refusal = s.unlessOutvoted(e.refusal)
	}
	if slices.ContainsFunc(entries, func(e *entry) bool {
		return mustWait(e.code()) || e.refusal != nil && e.refusal.Code == client.CodeRecovering
	}) {
		x.askToRetry()
	}
	if slices.ContainsFunc(entries, func(e *entry) bool { return e.refusal != nil }) {
		x.namePeer()
	}
	sendList(x, "results", entries, appendEntry, "")
	return nil
}

// fitting returns how many of entries one store request carries.
func fitting(entries []*entry) int {
	size := 0
	for i, e := range entries {
		if size += e.spec.Msgsize(); i > 0 && size > maxStoreRequest {
			return i
		}
	}
	return len(entries)
}

// save answers entries, which all belong to shard.
func (s *server) save(x *exchange, shard *storeclient.Shard, entries []*entry) {
	cluster := s.Node.Current()
	version, refusal := s.versionFor(shard, entries)
	submissions := make([]wire.Submission, len(entries))
	for i, e := range entries {
		spec := e.spec
		if e.refusal = tooNew(spec, version); e.refusal != nil {
			spec = spec.Plain() // Its key is still looked up: it may have run in a later history, which was lost.
		} else {
			e.refusal = cmp.Or(x.mayQueue(spec), s.mayTakeTurns(spec), s.maySend(x, cluster, spec), underFloor(cluster, spec), forbids(cluster, spec))
		}
		submissions[i] = wire.Submission{Spec: spec, Refused: e.refusal != nil, Confined: spec.OCO != "" && !x.mayUse(braced(spec.Key))}
		submissions[i].ByTeam, submissions[i].TeamsTag = spec.OCO != "" && x.token.Prefix != "", spec.OCO != "" && s.hasTeamsTag(spec.Key)
		submissions[i].Meaning = meaningOf(cluster, spec)
		if e.refusal == nil {
			e.refusal = shortOfOverhead(cluster, spec)
			submissions[i].ShortOfOverhead = e.refusal != nil
		}
	}
	var reply *wire.Reply
	var unsure bool
	if refusal == nil {
		reply, unsure, refusal = x.change(shard, wire.Request{Submit: submissions})
	}
	for i, e := range entries {
		switch {
		case refusal != nil:
			e.refusal = refusal
		case submissions[i].Spec != e.spec:
			e.answer = answerToPlain(reply.Results[i], e.refusal)
		case reply.Results[i].Status != wire.Forbidden:
			e.answer = answerTo(reply.Results[i], unsure)
		case e.refusal == nil && order.HasWatchTag(e.spec.Key):
			e.refusal = keptForWatches()
		case e.refusal != nil && s.Node.Current() == cluster && s.Node.SharesPolicy(shard.Number, e.spec): // The refusal stands.
		case unsure:
			e.refusal = outcomeUnknown()
		default:
			e.refusal = problem(client.CodeUnavailable, "the configuration of %s differs from most nodes' for chain %d, so it cannot judge this order; try another executor", s.Node.Name, e.spec.ChainID)
		}
		s.metrics.submissions.WithLabelValues(strconv.Itoa(e.code())).Inc()
	}
}

// meaningOf returns nil for an order that names no source, so that a move refuses none of those.
func meaningOf(cluster *config.Cluster, spec *order.Spec) *wire.Meaning {
	chain := cluster.Chain(spec.ChainID)
	if chain == nil || !spec.Fetches() {
		return nil
	}
	return &wire.Meaning{Guarded: chain.Policy.Carries(spec), Updated: chain.Policy.Updated(spec)}
}

// forbids returns the rule of a configuration that stands against an order.
func forbids(cluster *config.Cluster, spec *order.Spec) *client.Problem {
	chain := cluster.Chain(spec.ChainID)
	if chain == nil {
		return fieldProblem(client.CodeUnknownChain, "chain_id", "chain %d is not configured", spec.ChainID)
	}
	if spec.Signer != nil {
		if refusal := foreignSigner(cluster, spec); refusal != nil {
			return refusal
		}
	}
	for feed := range spec.Feeds() {
		if cluster.Source(feed.Source) == nil {
			return fieldProblem(client.CodeUnknownSource, "append", "no source is named %q; the configuration has %s", feed.Source, cluster.SourceNames())
		}
		// A stop that reverts stays armed either way.
		if spec.Trigger == nil && chain.Policy.Update(feed) == nil {
			return fieldProblem(client.CodePolicy, "append", "source %q has no update call for id %q on this chain, so an order that its contract refuses "+
				"could not be told from one with bad bytes, and might trade much later; add a [[source.update]]", feed.Source, feed.ID)
		}
	}
	err := chain.Policy.Order(spec)
	if err == nil {
		return nil
	}
	refusal := problem(client.CodePolicy, "%v", err)
	if violation, ok := errors.AsType[*policy.Violation](err); ok {
		refusal.Field = violation.Field
	}
	return refusal
}

// foreignSigner refuses an order that names an address which its key's shard does not own.
func foreignSigner(cluster *config.Cluster, spec *order.Spec) *client.Problem {
	shard := order.ShardOf(spec.Key, cluster.Shards)
	var owned []string
	for _, key := range cluster.Keys {
		if key.Shard == shard && key.Address == *spec.Signer {
			return nil
		} else if key.Shard == shard {
			owned = append(owned, key.Address.Hex())
		}
	}
	return fieldProblem(client.CodeUnknownSigner, "signer", "this order's key belongs to shard %d, whose addresses are %s", shard, strings.Join(owned, ", "))
}

// answerTo translates the store's verdict on a submission or a cancellation.
func answerTo(result wire.Result, unsure bool) answer {
	// The lost try may be what saved the order, and these two would deny that this request did.
	if unsure && (result.Status == wire.AlreadySaved || result.Status == wire.StaleRevision) {
		return answer{refusal: outcomeUnknown()}
	}
	saved := result.Order.Order()
	switch result.Status {
	case wire.Saved, wire.MayExecute:
		return answer{status: http.StatusAccepted, saved: saved}
	case wire.AlreadySaved, wire.NeverExecutes:
		return answer{status: http.StatusOK, saved: saved}
	case wire.Conflict, wire.StaleRevision, wire.TooLate, wire.Executed:
		return answer{refusal: conflict(result.Status, saved), saved: saved}
	case wire.Recovering:
		return answer{refusal: recovering()}
	}
	// What follows says that nothing was saved, but speaks only for the last try.
	if unsure {
		return answer{refusal: outcomeUnknown()}
	}
	switch result.Status {
	case wire.AlreadyExpired:
		return answer{refusal: fieldProblem(client.CodeExpired, "expires_at", "has already passed")}
	case wire.SetTaken:
		return answer{refusal: fieldProblem(client.CodeForbidden, "oco", "names a set that would hold both a confined token's order and a key which does not start with the tag; "+
			"use another name, or start every member's key with the tag")}
	case wire.Overloaded:
		return answer{refusal: problem(client.CodeOverloaded, "the store holds as many open orders, or distinct trigger calls, as it may, or is busy with the start of a recovery")}
	case wire.TriggersFull:
		return answer{refusal: problem(client.CodeOverloaded, "the shard has no room for another distinct trigger call on this chain; cancel some stops, or use a call that another order rests on")}
	case wire.Firing:
		return answer{refusal: problem(client.CodeOverloaded, "the stop has fired, and waits for the RPC endpoints to get a block that is as new as its last revision; send this one again")}
	case wire.DiskFull:
		return answer{refusal: problem(client.CodeDiskFull, "the store's disk is nearly full, so it only settles the orders that it has")}
	case wire.WrongShard:
		return answer{refusal: problem(client.CodeUnavailable, "this executor's configuration disagrees with the store's about which shard owns the key")}
	}
	return answer{refusal: outcomeUnknown()}
}

// conflict may lack the saved order, which the store leaves out of a reply that grows too large.
func conflict(status wire.Status, saved *order.Order) *client.Problem {
	switch {
	case status == wire.Executed:
		return problem(client.CodeAlreadyConfirmed, "the order has confirmed, and cannot be cancelled")
	case saved != nil && saved.CancelledInAdvance():
		return problem(client.CodeCancelled, "the key was cancelled before any order was saved under it")
	case status == wire.StaleRevision:
		return fieldProblem(client.CodeStaleRevision, "revision", "the key is already saved at a higher revision")
	case status == wire.TooLate && saved != nil && !saved.Ended() && saved.RefusedSoFar().Revision > saved.NewestSpec().Revision:
		return problem(client.CodeTooLate, "revision %d came while the order was signed or cancelled; only a higher one can replace it, and only while it waits for another try", saved.Refused.Revision)
	case status == wire.TooLate:
		return problem(client.CodeTooLate, "the order is signed, was cancelled or has ended, and can no longer be replaced")
	}
	return problem(client.CodeConflict, "the key is already saved with other content; use a new key for a new order, or a higher revision to replace this one")
}
