package api

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/client"
	"github.com/kestrel-perps/kestrel/internal/node/config"
	"github.com/kestrel-perps/kestrel/internal/node/storeclient"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/policy"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

var (
	suspendRule = ruleFor[client.SuspendInput]("SuspendInput")
	liftRule    = ruleFor[client.LiftInput]("LiftInput")
)

// lateShardPatience is how long a refusal of a position waits for the other shards, whose orders trade meanwhile.
const lateShardPatience = 50 * time.Millisecond

// countPatience is for a shard's counts, which visit every unsigned order.
const countPatience = 8 * time.Second

// suspend always works without a position, as a pause does. The clients send one, and learn the present one from its refusal.
func (s *server) suspend(x *exchange) *client.Problem {
	input, badBody := decode[client.SuspendInput](x.body, suspendRule)
	at, badPosition := x.logPosition(len(s.Store.Shards))
	if refusal := cmp.Or(badBody, badPosition); refusal != nil {
		return refusal
	} else if x.query.Has("position") && slices.Contains(at, nil) {
		return fieldProblem(client.CodeInvalidField, "position", "must be 0, or one that a refusal of this request gave")
	}
	asked := &order.Suspension{Name: input.Name, ChainID: input.ChainID, Contract: *cmp.Or(input.Contract, &common.Address{}), Prefix: input.Prefix}
	if input.Function != "" {
		var function config.Selector
		if err := function.UnmarshalText([]byte(input.Function)); err != nil {
			return fieldProblem(client.CodeInvalidField, "function", "%v", err)
		} else if !function.Any {
			asked.Selector = function.Bytes[:]
		}
	}
	switch err := asked.Fault(); {
	case err != nil:
		return problem(client.CodeInvalidField, "%v", err)
	case input.Contract != nil && asked.Contract == (common.Address{}):
		return fieldProblem(client.CodeInvalidField, "contract", "is the zero address; leave it out to cover every contract")
	case s.Node.Current().Chain(asked.ChainID) == nil:
		return fieldProblem(client.CodeUnknownChain, "chain_id", "chain %d is not configured", asked.ChainID)
	}
	if !input.Ahead {
		if refusal := s.matchesNothing(x, asked); refusal != nil {
			return refusal
		}
	}
	return s.changeSuspensions(x, at, needsSuspensions, func(shard int) wire.Request {
		own := *asked
		own.At = at[shard]
		return wire.Request{Suspend: &own}
	})
}

// matchesNothing refuses a suspension that neither the allow list nor any order bears out, since a slip would leave the orders that
// were meant free to trade. It lets one pass if some shard is silent, or has that name already.
func (s *server) matchesNothing(x *exchange, asked *order.Suspension) *client.Problem {
	field, fault := unlisted(s.Node.Current().Chain(asked.ChainID).Policy.Allow, asked)
	if field == "" {
		return nil
	}
	ctx, cancel := context.WithCancel(x.request.Context())
	defer cancel()
	briefly, end := context.WithTimeout(ctx, overviewTimeout)
	defer end()
	mayMatch := make([]bool, len(s.Store.Shards))
	onEach(s.Store.Shards, func(shard *storeclient.Shard) *client.Problem {
		reply, silent := read(briefly, shard, wire.Request{Overview: true, By: x.reader()}) // A large book must not pass for silence.
		if silent == nil {
			reply, _, silent = ask(ctx, shard, countPatience, wire.Request{Stopped: true, Proposed: asked, By: x.reader()})
		}
		mayMatch[shard.Number] = silent != nil || reply.Overview.Versions.Cluster < order.SuspensionsFrom ||
			slices.ContainsFunc(reply.Overview.Suspensions, func(v wire.SuspensionView) bool {
				return v.Suspension.Name == asked.Name && (v.Covered > 0 || v.Suspension.SetIn != 0)
			})
		if mayMatch[shard.Number] {
			cancel()
		}
		return silent
	})
	if slices.Contains(mayMatch, true) {
		return nil
	}
	return fieldProblem(client.CodeInvalidField, field, "%s, and the suspension would cover no unsigned order on chain %d; "+
		"check it, or give `ahead` if it is meant for orders to come", fault, asked.ChainID)
}

// unlisted returns the first of a suspension's fields that the allow list does not bear out, if there is one, and why.
func unlisted(allowed []policy.Allow, s *order.Suspension) (field, fault string) {
	if s.Contract != (common.Address{}) {
		if allowed = slices.DeleteFunc(slices.Clone(allowed), func(a policy.Allow) bool { return a.To != s.Contract }); len(allowed) == 0 {
			return "contract", "is not on the allow list"
		}
	}
	switch {
	case len(s.Selector) > 0 && !slices.ContainsFunc(allowed, func(a policy.Allow) bool { return slices.Contains(a.Selectors, [order.MinStem]byte(s.Selector)) }):
		return "function", fmt.Sprintf("%#x is not named in the allow list", s.Selector)
	case s.Prefix != "":
		return "prefix", "is matched exactly, with no wildcards"
	}
	return "", ""
}

func (s *server) lift(x *exchange) *client.Problem {
	input, refusal := decode[client.LiftInput](x.body, liftRule)
	if refusal != nil {
		return refusal
	} else if len(input.SetIn) != len(s.Store.Shards) {
		return fieldProblem(client.CodeInvalidField, "set_in", "must be as GET /v1/suspensions gives it")
	}
	needs := needsSuspensions
	if input.Orders == client.LiftCancels {
		needs = needsMarks
	}
	return s.changeSuspensions(x, nil, needs, func(shard int) wire.Request {
		return wire.Request{Lift: &wire.Lift{Name: input.Name, SetIn: input.SetIn[shard], Cancel: input.Orders == client.LiftCancels}}
	})
}

// changeSuspensions asks every shard, whatever the others answer. One that has no such suspension to lift has nothing left to do.
func (s *server) changeSuspensions(x *exchange, at logPosition, needs feature, request func(shard int) wire.Request) *client.Problem {
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	present := slices.Clone(at)
	overviews, changed := make([]*wire.Overview, len(s.Store.Shards)), make([]bool, len(s.Store.Shards))
	denied := make([]bool, len(s.Store.Shards))
	refusal := cmp.Or(onEach(s.Store.Shards, func(shard *storeclient.Shard) *client.Problem {
		if refusal := s.lacks(ctx, shard, needs); refusal != nil {
			return refusal
		}
		reply, unsure, refusal := x.changeUntil(ctx, shard, request(shard.Number))
		switch changed[shard.Number] = unsure || refusal == nil; {
		case refusal == nil:
			overviews[shard.Number] = reply.Overview
		case reply != nil && reply.Problem == wire.NotFound:
			overviews[shard.Number], refusal = &wire.Overview{}, nil
		case reply != nil && reply.Problem == wire.Gone:
			present[shard.Number] = &reply.Cursor
			time.AfterFunc(lateShardPatience, cancel)
		case reply != nil && reply.Problem == wire.Denied:
			refusal, denied[shard.Number] = problem(client.CodeConflict, "%s", reply.Detail), !unsure
		}
		return refusal
	})...)
	if slices.Contains(changed, true) {
		s.Node.Log.Info("suspensions changed", "by", x.token.Name, "request", excerpt(x.body), "everywhere", refusal == nil)
	}
	var done []int
	known := true
	for shard, overview := range overviews {
		if overview != nil {
			done = append(done, shard)
		}
		known = known && (overview != nil || denied[shard])
	}
	switch {
	case refusal == nil:
		x.sendValue(client.SuspensionList{Suspensions: suspensionsOf(overviews, false)})
	case !slices.Equal(present, at):
		refusal = problem(client.CodeStalePosition, "a suspension has been lifted since this position; if this one is still wanted, send it again with position=%s", present)
		refusal.Position = present.String()
	case slices.Contains(changed, true) && known:
		refusal = problem(client.CodeConflict, "shards %v have the change, but shard %d refuses it: %s", done, slices.Index(denied, true), refusal.Detail)
	case slices.Contains(changed, true):
		refusal = problem(client.CodeOutcomeUnknown, "only some shards may have the change (%s); make it again, through any executor", refusal.Detail)
	}
	return refusal
}

// feature is a field's name in a refusal, and the version that it needs.
type feature struct {
	field string
	from  uint8
}

var needsSuspensions, needsMarks = feature{"suspension", order.SuspensionsFrom}, feature{"cancel", order.MarksDueFrom}

func (s *server) lacks(ctx context.Context, shard *storeclient.Shard, needs feature) *client.Problem {
	version, refusal := s.versionUpTo(ctx, shard, needs.from)
	if refusal == nil && version < needs.from {
		return needsUpgrade(needs.field, needs.from, version)
	}
	return refusal
}

// suspensions lists those of the shards that answer, so that they can be lifted there. An empty list is every shard's word.
func (s *server) suspensions(x *exchange) *client.Problem {
	overviews := make([]*wire.Overview, len(s.Store.Shards))
	refusals := onEach(s.Store.Shards, func(shard *storeclient.Shard) *client.Problem {
		reply, refusal := read(x.request.Context(), shard, wire.Request{Overview: true, By: x.reader()}) // A silent shard is not waited for as long as a count.
		if refusal != nil {
			return refusal
		} else if version := reply.Overview.Versions.Cluster; version < needsSuspensions.from {
			return needsUpgrade(needsSuspensions.field, needsSuspensions.from, version)
		}
		if reply, _, refusal = ask(x.request.Context(), shard, countPatience, wire.Request{Stopped: true, By: x.reader()}); refusal == nil {
			overviews[shard.Number] = reply.Overview
		}
		return refusal
	})
	list := client.SuspensionList{Suspensions: suspensionsOf(overviews, true)}
	if refusal := cmp.Or(refusals...); refusal != nil && len(list.Suspensions) == 0 {
		return refusal
	}
	for shard, refusal := range refusals {
		if refusal != nil {
			list.Silent = append(list.Silent, shard)
		}
	}
	x.sendValue(list)
	return nil
}

// stoppedBy returns those of some shards' orders that a suspension has stopped. They show no pass from before the chain last had none.
func (s *server) stoppedBy(x *exchange, name string, shards []*storeclient.Shard, orders []*order.Order) (stopped []*order.Order, _ *client.Problem) {
	named := make([]*order.Suspension, len(s.Store.Shards))
	if refusal := cmp.Or(onEach(shards, func(shard *storeclient.Shard) *client.Problem {
		reply, refusal := read(x.request.Context(), shard, wire.Request{Overview: true, By: x.reader()})
		if refusal != nil {
			return refusal
		}
		for _, view := range reply.Overview.Suspensions {
			if view.Suspension.Name == name {
				named[shard.Number] = view.Suspension
			}
		}
		return nil
	})...); refusal != nil {
		return nil, refusal
	} else if cmp.Or(named...) == nil {
		return nil, fieldProblem(client.CodeInvalidField, "suspension", "names none that is in force")
	}
	now := order.TimeOf(time.Now())
	for _, o := range orders {
		if suspension := named[s.Store.Owner(o.Spec.Key).Number]; suspension != nil && suspension.HasStopped(o, now) {
			if !suspension.Passed(o) {
				o = new(*o)
				o.Rehearsal = nil
			}
			stopped = append(stopped, o)
		}
	}
	return stopped, nil
}

// suspensionsOf sums up each shard's overview, which may be nil. counted means that they have the counts.
func suspensionsOf(overviews []*wire.Overview, counted bool) (all []client.Suspension) {
	var firsts []*order.Suspension
	for shard, overview := range overviews {
		for _, view := range cmp.Or(overview, &wire.Overview{}).Suspensions {
			s := view.Suspension
			at := slices.IndexFunc(firsts, func(first *order.Suspension) bool { return first.Name == s.Name && first.CoversAs(s) })
			if at < 0 {
				at, firsts = len(all), append(firsts, s)
				all = append(all, client.Suspension{
					Name: s.Name, ChainID: s.ChainID, Contract: s.Contract, Selector: s.Selector, Prefix: s.Prefix,
					Set: &client.Change{By: s.Set.By, At: s.Set.At.Std()}, SetIn: make([]uint64, len(overviews)),
				})
			}
			sum := &all[at]
			if sum.SetIn[shard], sum.Lifting = s.SetIn, sum.Lifting || s.LiftedBy != ""; counted {
				n := cmp.Or(sum.Stopped, &client.Stopped{})
				sum.Stopped = &client.Stopped{
					Covered: n.Covered + view.Covered, Due: n.Due + view.Stopped + view.Failing, WouldHaveGone: n.WouldHaveGone + view.Stopped, Passed: n.Passed + view.Passed,
					Runs: n.Runs + view.Runs, Failing: n.Failing + view.Failing, Dependents: n.Dependents + view.Dependents,
				}
			}
		}
	}
	for i := range all {
		if shard := slices.Index(all[i].SetIn, 0); shard >= 0 && !all[i].Lifting {
			all[i].Trouble = fmt.Sprintf("shard %d lacks it, or does not answer; add it again, or lift it again", shard)
		}
	}
	return all
}
