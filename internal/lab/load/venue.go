package load

import (
	"context"
	"math"
	"math/big"
	"slices"
	"time"

	"github.com/kestrel-perps/kestrel/client"
	"github.com/kestrel-perps/kestrel/internal/lab/perps"
)

// The kinds of resting order that only the venue has.
const (
	// Taken is a Near stop whose position a rival has closed first, so that a precondition is false.
	Taken Kind = "taken"
	// Hostile is a Near stop that skips its simulation, and then burns its gas or reverts with 100 KB.
	Hostile Kind = "hostile"
	// Exposed, Sound and Drifting each rest on their own position's health. Crash fires the first, and Drift the last.
	Exposed  Kind = "exposed"
	Sound    Kind = "sound"
	Drifting Kind = "drifting"
)

// One in so many of a troubled load's Near stops is Taken, one Hostile, and one in so many positions is Exposed.
const takenEvery, hostileEvery, exposedEvery = 10, 500, 80

// troubledKind is the kind of a troubled load's nth Near stop.
func troubledKind(n int) Kind {
	switch {
	case n%takenEvery == takenEvery-1:
		return Taken
	case n%hostileEvery == 0:
		return Hostile
	}
	return Near
}

// SoundOf is how many of the first positions are Sound.
func SoundOf(positions int) int { return positions - (positions+exposedEvery-1)/exposedEvery }

// burntGas is what a Burnt trade uses, besides its transaction.
const burntGas = 145_000

// onVenue moves a trade to the venue. Its preconditions read the price and the position's health, as a liquidation's would.
func (t *ticket) onVenue(order *client.Request) {
	switch least := t.between(0.3, 0.5); {
	case t.config.Burnt:
		order.Data = perps.Heavy(order.Data, burntGas)
	case t.config.Enforced:
		order.To, order.Preconditions[1] = perps.VenueAddress, t.health(client.Gte, least)
		order.Data, order.Preconditions[1].Enforced = perps.IfHealthy(order.Data, int64(least)), true
	default:
		order.To, order.Preconditions[1] = perps.VenueAddress, t.health(client.Gte, least)
	}
	switch t.kind {
	case Taken, Closed:
		order.Preconditions[1].Op = client.Lt
	case Hostile:
		order.Data, order.Simulate = perps.Trap(perps.KeyHash(order.Key), t.IntN(2) == 0), new(false)
	}
}

// cappedEvery is how many trades there are for each that has a max_fee.
const cappedEvery = 10

// asUsersDo leaves the gas limit to Kestrel, unless the load asks for limits. A Hostile call needs one to reach the chain.
func (t *ticket) asUsersDo(order *client.Request, gas uint64) {
	if order.GasLimit = 0; t.config.GasLimits || t.kind == Hostile {
		order.GasLimit = gas
	}
	if t.IntN(cappedEvery) == 0 && t.config.MaxFee > 0 {
		order.MaxFee = client.Big(new(big.Int).SetUint64(t.config.MaxFee))
	}
}

func (t *ticket) health(op client.Op, value uint64) client.Condition {
	return client.Condition{To: perps.VenueAddress, Data: perps.Health(t.address(), t.market), Op: op, Signed: true, Value: client.Int(int64(value))}
}

// Trades returns a trade for the position of each of the first stops that Rest submits, sorted by market.
func (g *Generator) Trades(count int) [][]byte {
	var byMarket [perps.Markets][][]byte
	for n := range uint64(count) {
		t := g.exchange.draw(n)
		trade := t.trade(t.key(), t.size(), 0)
		if t.config.Enforced || t.config.Burnt {
			trade = t.order().Data
		}
		byMarket[t.market] = append(byMarket[t.market], trade)
	}
	return slices.Concat(byMarket[:]...)
}

// RestPositions submits orders that each rest on a trigger of their own. The first is Drifting. Those that the
// cluster refuses are only counted.
func (g *Generator) RestPositions(ctx context.Context, total int) error {
	for first := 0; first < total && ctx.Err() == nil; first += BurstBatch {
		orders := make([]client.Request, min(BurstBatch, total-first))
		for i := range orders {
			orders[i] = *g.position(first + i)
		}
		patient, giveUp := context.WithTimeout(ctx, g.config.Patience)
		refusal := g.submitBatch(patient, time.Now(), orders)
		giveUp()
		if refusal != nil || g.Counts().Refused > 0 {
			break
		}
	}
	return ctx.Err()
}

// position spreads the healths of Sound ones from just beyond the crash to far from it.
func (g *Generator) position(n int) *client.Request {
	t := g.exchange.draw(uint64(n))
	kind, level := Sound, t.between(0.3, crashTo-0.01)
	switch {
	case n == 0:
		kind, level = Drifting, t.between(0.7, 0.8)
	case n%exposedEvery == 0:
		kind, level = Exposed, t.between(crashTo+0.01, 0.99)
	}
	t.kind = kind
	order := t.order()
	order.Trigger = new(t.health(client.Lte, level))
	order.Preconditions[1].Value = client.Int(math.MinInt64)
	return order
}

// Drift returns the call to the perps contract that fires the Drifting order, and moves no price.
func (g *Generator) Drift() []byte {
	t := g.exchange.draw(0)
	return t.trade("the trader's own", 1, 0)
}
