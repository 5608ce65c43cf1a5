package follow

import (
	"cmp"
	"context"
	"time"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/executor/check"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// SiftTimeout bounds all the reads of a sift.
const SiftTimeout = 4 * time.Second

// sifter reads one block for a sift.
type sifter struct {
	source  Source
	at      order.BlockRef
	viewGas uint32
}

// Sift answers a leader's sift at a block. It keeps no state, so any number may run beside a Follower.
func Sift(ctx context.Context, source Source, profile *chain.Profile, at order.BlockRef, ask *wire.Sift) *wire.Sifted {
	answer := &wire.Sifted{ChainID: ask.ChainID, Term: ask.Term, Number: ask.Number, Block: at.Number}
	if at == (order.BlockRef{}) {
		return answer
	}
	s := sifter{source, at, cmp.Or(profile.ViewGas, restingGas)}
	answer.Probes, answer.Orders = s.read(ctx, ask.Probes, ask.Orders, ask.Turn, ask.OfQueue)
	if !ask.OfQueue {
		s.second(ctx, ask, answer.Orders)
	}
	return answer
}

// read asks the endpoint whose turn it is. If it is thrifty, it waits for the conditions, and rehearses only the calls whose conditions hold.
func (s *sifter) read(ctx context.Context, probes []wire.SiftProbe, orders []wire.SiftOrder, turn int, thrifty bool) ([]wire.Glimpse, []wire.Sifting) {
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
	glimpses, found := make([]wire.Glimpse, len(probes)), make([]wire.Sifting, len(orders))
	for i := range probes {
		glimpses[i] = check.Glimpse(&probes[i].Probe, &answers[views[i]])
	}
	for i := range orders {
		found[i] = sieves[i].Result(answers)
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
// have every stop woken and blocked again, for as long as it is wrong.
func (s *sifter) second(ctx context.Context, ask *wire.Sift, found []wire.Sifting) {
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
		var denied []int
		for k, i := range open {
			if found[i] = again[k]; again[k].Outcome != wire.SiftPasses {
				denied = append(denied, i)
			}
		}
		open = denied
	}
}
