package load

import (
	"context"
	"sync"

	"github.com/kestrel-perps/kestrel/client"
	"github.com/kestrel-perps/kestrel/internal/lab/perps"
)

// The kinds of Near stop that something else happens to, once they have fired.
const (
	// Contested is one whose position a rival tries to take.
	Contested Kind = "contested"
	// Withdrawn is cancelled, and Revised gets another size and level. Either may come too late.
	Withdrawn Kind = "withdrawn"
	Revised   Kind = "revised"
)

// churnedKind is the kind of a churned load's nth Near stop. The rival tries an eighth, since it is late for some.
func churnedKind(n int) Kind {
	switch {
	case n%8 == 7:
		return Contested
	case n%100 == 0:
		return Withdrawn
	case n%20 == 2:
		return Revised
	}
	return Near
}

// RivalGas is a little less than each of RivalTrades uses.
const RivalGas = 70_000

// RivalTrades returns a call to the perps contract for each Contested stop, which makes its precondition on health false for good.
func (g *Generator) RivalTrades() (calls [][]byte) {
	for n, order := range g.Rested(Contested) {
		t := g.exchange.draw(uint64(n))
		calls = append(calls, perps.Execute(perps.KeyHash("the rival of "+order.Key), t.address(), t.market, 1, 0))
	}
	return calls
}

// SecondThoughts returns what cancels every Withdrawn stop and revises every Revised one, all at once.
// That returns how many revisions were in time.
func (g *Generator) SecondThoughts() func(context.Context) int {
	var acts []func(context.Context)
	for _, order := range g.Rested(Withdrawn) {
		acts = append(acts, func(ctx context.Context) { _, _ = g.client.Cancel(ctx, order.Key) }) // The audit judges the answer.
	}
	for n, order := range g.Rested(Revised) {
		t := g.exchange.draw(uint64(n))
		order.Revision, order.Data = 1, t.trade(order.Key, maxSize+1, 0)
		order.Trigger = new(t.price(client.Lte, t.between(crashTo+0.01, crashTo+0.04)))
		acts = append(acts, func(ctx context.Context) { g.submit(ctx, order) })
	}
	return func(ctx context.Context) int {
		patient, giveUp := context.WithTimeout(ctx, g.config.Patience)
		defer giveUp()
		var traders sync.WaitGroup
		before := g.Counts()
		for _, act := range acts {
			traders.Go(func() { act(patient) })
		}
		traders.Wait()
		after := g.Counts()
		return after.Saved + after.Repeated - before.Saved - before.Repeated
	}
}
