package api

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/kestrel-perps/kestrel/client"
	"github.com/kestrel-perps/kestrel/internal/node/storeclient"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// Every shard has its own copy of a watch, so a change goes to them all, and is safe to repeat until they all have it.

var (
	watchRule  = ruleFor[client.WatchDefinition]("WatchInput")
	removeRule = ruleFor[client.RemoveInput]("RemoveInput")
)

// watchOf returns a definition as the stores keep it.
func (s *server) watchOf(d *client.WatchDefinition) (*order.Watch, *client.Problem) {
	w := &order.Watch{
		Name: d.Name, ChainID: d.ChainID, Contract: d.Contract, FromBlock: d.FromBlock, Resolver: d.Resolver,
		ResolverGas: cmp.Or(d.ResolverGas, order.DefaultResolverGas), MaxRuns: cmp.Or(int(d.MaxRuns), order.DefaultMaxRuns),
		Round: cmp.Or(time.Duration(d.RoundMS)*time.Millisecond, order.DefaultRound),
	}
	for i, declaration := range d.Events {
		event, err := watchedEvent(declaration, d.Subject)
		if err != nil {
			return nil, fieldProblem(client.CodeInvalidField, fmt.Sprintf("events[%d]", i), "%v", err)
		}
		w.Events = append(w.Events, event)
	}
	if err := w.Fault(); err != nil {
		return nil, problem(client.CodeInvalidField, "%v", err)
	}
	if s.Node.Current().Chain(w.ChainID) == nil {
		return nil, fieldProblem(client.CodeUnknownChain, "chain_id", "chain %d is not configured", w.ChainID)
	}
	return w, nil
}

func definitionOf(w *order.Watch) client.WatchDefinition {
	return client.WatchDefinition{
		Name: w.Name, ChainID: w.ChainID, Contract: w.Contract, FromBlock: w.FromBlock, Resolver: w.Resolver,
		Events: convertEach(w.Events, func(e *order.WatchedEvent) string { return e.Signature }), Subject: subjectNames(&w.Events[0]),
		ResolverGas: w.ResolverGas, MaxRuns: uint64(w.MaxRuns), RoundMS: uint64(w.Round.Milliseconds()),
	}
}

func noSuchWatch(name string) *client.Problem {
	return problem(client.CodeNotFound, "there is no watch named %q", excerpt(name))
}

func keptForWatches() *client.Problem {
	return fieldProblem(client.CodeForbidden, "key", "has a tag that is kept for a watch's runs, which only that watch submits and cancels")
}

// askOfWatch sends a request that a store of an older build would not understand. send makes it.
func (s *server) askOfWatch(shard *storeclient.Shard, name string, send func() (*wire.Reply, *client.Problem)) (*wire.Reply, *client.Problem) {
	version, refusal := s.versionUpTo(context.Background(), shard, order.WatchesFrom)
	if refusal != nil {
		return nil, refusal
	} else if version < order.WatchesFrom {
		return nil, needsUpgrade("watch", order.WatchesFrom, version)
	}
	switch reply, refusal := send(); {
	case reply != nil && reply.Problem == wire.NotFound:
		return nil, noSuchWatch(name)
	case reply != nil && reply.Problem == wire.Denied:
		return nil, problem(client.CodeConflict, "%s", reply.Detail)
	default:
		return reply, refusal
	}
}

func watchListOf(overviews []*wire.Overview) client.WatchList {
	at, silent := make(logPosition, len(overviews)), []int(nil)
	for shard, overview := range overviews {
		if overview != nil {
			at[shard] = &overview.WatchesAt
		} else {
			silent = append(silent, shard)
		}
	}
	return client.WatchList{Watches: watchesOf(overviews), Position: at.String(), Silent: silent}
}

// changeEverywhere returns each shard's overview after a change. One that had no such watch to remove gives none.
func (s *server) changeEverywhere(x *exchange, change *wire.WatchChange) ([]*wire.Overview, *client.Problem) {
	at, refusal := x.logPosition(len(s.Store.Shards))
	if !x.query.Has("position") {
		return nil, fieldProblem(client.CodeMissingField, "position", "is required in the query, so that a delayed request undoes no later change; GET /v1/watches gives it")
	} else if refusal != nil {
		return nil, refusal
	}
	overviews, unsure := make([]*wire.Overview, len(s.Store.Shards)), make([]bool, len(s.Store.Shards))
	refusals := onEach(s.Store.Shards, func(shard *storeclient.Shard) *client.Problem {
		reply, refusal := s.askOfWatch(shard, change.Name, func() (reply *wire.Reply, refusal *client.Problem) {
			own := *change
			if own.At = at[shard.Number]; own.At == nil {
				return nil, problem(client.CodeUnavailable, "shard %d did not answer when this position was taken", shard.Number)
			}
			reply, unsure[shard.Number], refusal = x.change(shard, wire.Request{Watch: &own})
			return reply, refusal
		})
		if refusal == nil {
			overviews[shard.Number] = reply.Overview
		}
		return refusal
	})
	changed := cmp.Or(overviews...) != nil || slices.Contains(unsure, true)
	lacksIt := func(p *client.Problem) bool { return p != nil && p.Code == client.CodeNotFound }
	if change.To == nil && slices.ContainsFunc(refusals, func(p *client.Problem) bool { return !lacksIt(p) }) { // It is gone only if every shard says so.
		refusals = slices.DeleteFunc(refusals, lacksIt)
	}
	refusal = cmp.Or(refusals...)
	if changed {
		s.Node.Log.Info("watch changed", "by", x.token.Name, "watch", change.Name, "removed", change.To == nil, "everywhere", refusal == nil)
	}
	if refusal != nil && changed {
		return nil, problem(client.CodeOutcomeUnknown, "only some shards may have the change (%s); make the same change again, through any executor", refusal.Detail)
	}
	return overviews, refusal
}

// saveWatch adds a watch, or replaces one.
func (s *server) saveWatch(replaces bool) func(*exchange) *client.Problem {
	return func(x *exchange) *client.Problem {
		definition, refusal := decode[client.WatchDefinition](x.body, watchRule)
		if refusal != nil {
			return refusal
		}
		w, refusal := s.watchOf(definition)
		if refusal != nil {
			return refusal
		}
		// An operator can change a watch while the endpoints are down.
		ctx, cancel := context.WithTimeout(x.request.Context(), storeTimeout)
		defer cancel()
		if _, err := s.resolveSome(ctx, w, nil, 0); errors.Is(err, ErrUnfitWatch) {
			return problem(client.CodeInvalidField, "%v", err)
		}
		before, _ := overviewsOf(x.request.Context(), s.Store.Shards) // The position has no part for a shard that is silent.
		p := proposalOf(w, replaces, before)
		if refusal := s.refuseRisks(x, p); refusal != nil {
			return refusal
		}
		overviews, refusal := s.changeEverywhere(x, p.change())
		if refusal != nil {
			return refusal
		}
		return sendWatch(x, overviews, w.Name)
	}
}

func (s *server) removeWatch(x *exchange) *client.Problem {
	input, refusal := decode[client.RemoveInput](x.body, removeRule)
	if refusal != nil {
		return refusal
	}
	if _, refusal = s.changeEverywhere(x, &wire.WatchChange{Name: input.Name}); refusal != nil {
		return refusal
	}
	overviews, _ := overviewsOf(x.request.Context(), s.Store.Shards) // A watch shows which shards are silent.
	x.sendValue(watchListOf(overviews))
	return nil
}

// watches lists them, or sends the one that the path names. It fails only if no shard answers.
func (s *server) watches(x *exchange) *client.Problem {
	overviews, refusals := overviewsOf(x.request.Context(), s.Store.Shards)
	if !slices.Contains(refusals, nil) {
		return refusals[0]
	}
	if name := x.request.PathValue("name"); name != "" {
		return sendWatch(x, overviews, name)
	}
	x.sendValue(watchListOf(overviews))
	return nil
}

func sendWatch(x *exchange, overviews []*wire.Overview, name string) *client.Problem {
	for _, w := range watchesOf(overviews) {
		if w.Definition.Name == name {
			x.sendValue(w)
			return nil
		}
	}
	if shard := slices.Index(overviews, nil); shard >= 0 {
		return problem(client.CodeUnavailable, "shard %d does not answer, and may have a watch named %q; the others have none", shard, excerpt(name))
	}
	return noSuchWatch(name)
}

// watchesOf sums up each shard's overview, which may be nil.
func watchesOf(overviews []*wire.Overview) (watches []client.Watch) {
	var newest []wire.WatchView
	for _, overview := range overviews {
		if overview != nil {
			newest = append(newest, overview.Watches...)
		}
	}
	slices.SortStableFunc(newest, func(a, b wire.WatchView) int {
		return cmp.Or(cmp.Compare(a.Watch.Name, b.Watch.Name), cmp.Compare(b.Changed.At, a.Changed.At))
	})
	for _, view := range slices.CompactFunc(newest, func(a, b wire.WatchView) bool { return a.Watch.Name == b.Watch.Name }) {
		w := client.Watch{
			Definition: definitionOf(view.Watch), Changed: &client.Change{By: view.Changed.By, At: view.Changed.At.Std()},
			Removing: view.Removing, ReadToBlock: view.ReadTo,
		}
		for shard, overview := range overviews {
			if trouble := addShardsPart(&w, view.Watch, overview); trouble != "" && w.Trouble == "" && !w.Removing {
				w.Trouble = fmt.Sprintf("shard %d: %s", shard, trouble)
			}
		}
		watches = append(watches, w)
	}
	return watches
}

// addShardsPart returns the shard's trouble with the watch, or "".
func addShardsPart(w *client.Watch, newest *order.Watch, overview *wire.Overview) (trouble string) {
	if overview == nil {
		return "it does not answer"
	}
	i := slices.IndexFunc(overview.Watches, func(view wire.WatchView) bool { return view.Watch.Name == newest.Name })
	if i < 0 {
		w.Uneven = !w.Removing
		return "it lacks this watch; add it again, or remove it again"
	}
	view, n := &overview.Watches[i], &w.Subjects
	for state, count := range map[order.SubjectState]*int{
		order.Armed: &n.Armed, order.Closed: &n.Closed, order.Traded: &n.Traded, order.Outdated: &n.Outdated,
		order.Cooling: &n.Cooling, order.Crowded: &n.Crowded, order.Invalid: &n.Invalid, order.Unresolved: &n.Unresolved,
	} {
		*count += view.Subjects[state]
	}
	n.Dropped, w.Runs, w.ReadToBlock, w.LagBlocks = n.Dropped+view.Dropped, w.Runs+view.Runs, min(w.ReadToBlock, view.ReadTo), max(w.LagBlocks, view.Lag)
	if view.Bad != nil && w.Bad == nil {
		w.Bad = new(subjectOf(view.Bad))
	}
	if w.Removing = w.Removing && view.Removing; !view.Watch.Equal(newest) {
		w.Uneven = true
		return "it has an earlier definition; change the watch again"
	}
	return view.Trouble
}
