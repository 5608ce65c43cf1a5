package load

import (
	"context"
	"iter"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kestrel-perps/kestrel/client"
)

const (
	// crashTo is the share of its initial price at which Crash leaves each market.
	crashTo = 0.85
	// restWriters is how many batches Rest has in flight.
	restWriters = 8
)

// Crash returns the call to the perps contract that fires every Near order on a chain, and no Far one.
func Crash() []byte { return setPrices(0, Markets, crashTo) }

// Rebound returns the call that undoes Crash.
func Rebound() []byte { return setPrices(0, Markets, 1) }

// Rest submits total stop-losses, of which near are Near and the others Far, as fast as the cluster takes them.
func (g *Generator) Rest(ctx context.Context, total, near int) error {
	return g.rest(ctx, total, func(n int) *client.Request { return g.stop(n, near) })
}

func (g *Generator) rest(ctx context.Context, total int, nth func(int) *client.Request) error {
	g.rested, g.resting = total, nth
	writers, ctx := errgroup.WithContext(ctx)
	writers.SetLimit(restWriters)
	for first := 0; first < total && ctx.Err() == nil; first += BurstBatch {
		writers.Go(func() error {
			orders := make([]client.Request, min(BurstBatch, total-first))
			for i := range orders {
				orders[i] = *nth(first + i)
			}
			patient, giveUp := context.WithTimeout(ctx, g.config.Patience)
			defer giveUp()
			return g.submitBatch(patient, time.Now(), orders)
		})
	}
	return writers.Wait()
}

// Rested yields the number and the order of each stop of some kinds that the generator has rested.
func (g *Generator) Rested(kinds ...Kind) iter.Seq2[int, *client.Request] {
	return func(yield func(int, *client.Request) bool) {
		for n := range g.rested {
			if order := g.resting(n); slices.Contains(kinds, KindOf(order.Key)) && !yield(n, order) {
				return
			}
		}
	}
}

func (g *Generator) stop(n, near int) *client.Request {
	t := g.exchange.draw(uint64(n))
	level := t.between(crashTo-0.25, crashTo-0.05)
	if t.kind = Far; n < near {
		t.kind, level = Near, t.between(crashTo+0.05, 0.99)
	}
	if t.kind == Near && g.config.Troubled {
		t.kind = troubledKind(n)
	}
	if t.kind == Near && g.config.Churned {
		t.kind = churnedKind(n)
	}
	order := t.order()
	if order.Trigger = new(t.price(client.Lte, level)); g.config.UrgentStops {
		order.Priority = client.Urgent
	}
	return order
}
