package load

import (
	"context"

	"github.com/kestrel-perps/kestrel/client"
)

// The kinds of stop that fire and cannot run. They rest at the prices of Boom, and Rebound or Crash fires them all.
const (
	// Closed has lost its position, so that a precondition is false.
	Closed Kind = "closed"
	// Gapped has a limit in its call that the price has passed for good. Every other one states it as a precondition too.
	Gapped Kind = "gapped"
	// Bounded and Limited are Gapped until their Comeback. Only Bounded has the precondition.
	Bounded Kind = "bounded"
	Limited Kind = "limited"
)

// One stale stop in so many is Bounded, and another Limited.
const comebackEvery = 200

// Prices and limits, as multiples of the initial prices. Each limit lies up to limitSpread under the price that meets it.
const (
	boomTo, gappedTo, limitedTo, boundedTo = 1.3, 1.15, 1.06, 1.03
	limitSpread                            = 0.02
)

// Boom returns the call to the perps contract that must come before RestStale.
func Boom() []byte { return setPrices(0, Markets, boomTo) }

// Comeback returns the call that lifts every price to the limits of the Bounded stops, or to those of the Limited ones too.
func Comeback(kind Kind) []byte {
	if kind == Bounded {
		return setPrices(0, Markets, boundedTo)
	}
	return setPrices(0, Markets, limitedTo)
}

// RestStale submits stops of which half are Closed, and half will be past their limits when they fire.
func (g *Generator) RestStale(ctx context.Context, total int) error {
	return g.rest(ctx, total, g.staleStop)
}

func (g *Generator) staleStop(n int) *client.Request {
	t, metAt := g.exchange.draw(uint64(n)), gappedTo
	switch t.kind = Gapped; {
	case n%2 == 0:
		t.kind = Closed
	case n%comebackEvery == 1:
		t.kind, metAt = Bounded, boundedTo
	case n%comebackEvery == 3:
		t.kind, metAt = Limited, limitedTo
	}
	order := t.order()
	order.Trigger = new(t.price(client.Lte, t.between(gappedTo+0.05, boomTo-0.01)))
	if t.kind == Closed {
		return order
	}
	limit := t.between(metAt-limitSpread, metAt)
	if order.Data = t.trade(order.Key, -1-t.Int64N(maxSize), limit); n%4 == 1 {
		order.Preconditions[0] = t.price(client.Gte, limit)
	}
	return order
}
