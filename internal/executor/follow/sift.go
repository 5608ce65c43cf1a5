package follow

import (
	"cmp"
	"context"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/executor/check"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/policy"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// sifter reads one block for a sift.
type sifter struct {
	source  Source
	at      order.BlockRef
	viewGas uint32
}

// opinion is what some endpoints have found of a stop. by and third are as in a chain.Answer.
type opinion struct {
	wire.Sifting
	by    uint64
	third bool
}

// Sift answers a leader's sift, unless the chain's head is zero for want of a current one. It keeps no state, so any number may run beside a Follower.
func Sift(ctx context.Context, source Source, profile *chain.Profile, rules *policy.Rules, head order.BlockRef, ask *wire.Sift) *wire.Sifted {
	at := cmp.Or(ask.At, head)
	answer := &wire.Sifted{ChainID: ask.ChainID, Term: ask.Term, Number: ask.Number, Block: at.Number}
	if head == (order.BlockRef{}) {
		return answer
	}
	s := sifter{source, at, cmp.Or(profile.ViewGas, restingGas)}
	answer.Feeds = s.testFeeds(ctx, rules, ask.Feeds, ask.From)
	glimpses, found := s.read(ctx, ask.Probes, ask.Orders, ask.Turn, ask.OfQueue)
	answer.Probes, answer.Orders = glimpses, make([]wire.Sifting, len(found))
	for i := range found {
		answer.Orders[i] = found[i].Sifting
	}
	if !ask.OfQueue {
		s.second(ctx, ask, found, answer.Orders)
	}
	return answer
}

// read asks the endpoint whose turn it is. If it is thrifty, it waits for the conditions, and rehearses only the calls whose conditions hold.
func (s *sifter) read(ctx context.Context, probes []wire.SiftProbe, orders []wire.SiftOrder, turn int, thrifty bool) ([]wire.Glimpse, []opinion) {
	plan, views, sieves := check.Plan{ViewGas: s.viewGas}, make([]int, len(probes)), make([]check.Sieve, len(orders))
	for i := range probes {
		views[i] = plan.View(&probes[i])
	}
	for i := range orders {
		sieves[i] = plan.Sieve(&orders[i])
	}
	var answers []chain.Answer
	if thrifty {
		answers = s.ask(ctx, plan.Queries, turn)
	}
	for i := range orders {
		if !thrifty || sieves[i].Conditions(answers).Outcome == wire.SiftPasses {
			plan.Rehearse(&sieves[i], &orders[i])
		}
	}
	answers = append(answers, s.ask(ctx, plan.Queries[len(answers):], turn)...)
	glimpses, found := make([]wire.Glimpse, len(probes)), make([]opinion, len(orders))
	for i := range probes {
		glimpses[i] = check.Glimpse(&probes[i].Probe, &answers[views[i]])
	}
	for i := range orders {
		found[i].Sifting = sieves[i].Result(answers)
		found[i].by, found[i].third = sieves[i].By(answers)
	}
	return glimpses, found
}

func (s *sifter) ask(ctx context.Context, queries []chain.Query, turn int) []chain.Answer {
	if len(queries) == 0 {
		return nil
	}
	for i := range queries {
		queries[i].Turn = turn
	}
	return s.source.Read(ctx, s.at, queries)
}

// second has each pass repeated by the next endpoint, or else by the one after it. Otherwise one that passes everything would
// have every stop woken and blocked again, for as long as it is wrong. None seconds itself, but a pass stands if no other answers in its place.
func (s *sifter) second(ctx context.Context, ask *wire.Sift, first []opinion, found []wire.Sifting) {
	const others = 2
	var open []int
	for i := range found {
		if found[i].Outcome == wire.SiftPasses {
			open = append(open, i)
		}
	}
	for other := 1; other <= others && len(open) > 0; other++ {
		orders := make([]wire.SiftOrder, len(open))
		for k, i := range open {
			orders[k] = ask.Orders[i]
		}
		_, again := s.read(ctx, nil, orders, ask.Turn+other, false)
		var unseconded []int
		for k, i := range open {
			isOthers := again[k].by&first[i].by == 0
			if isOthers {
				found[i] = again[k].Sifting
			}
			if first[i].third && (!isOthers || found[i].Outcome != wire.SiftPasses) {
				unseconded = append(unseconded, i)
			}
		}
		open = unseconded
	}
}
