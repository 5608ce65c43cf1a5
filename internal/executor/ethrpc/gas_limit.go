package ethrpc

import (
	"context"
	"errors"
	"time"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/chain/quota"
	"github.com/kestrel-perps/kestrel/internal/order"
)

// A gateway may refuse a call of more gas than a block has by silence or a cut connection, as an outage does. So after such a failure
// the endpoint is sounded with a call that asks for as much gas, and uses next to none. See journal/bug-1101-gas-refused-by-silence.md.

// querySounding is queryAtAnyCap, and begins a sounding if a carrier's gas may be why nothing came back.
func (c *Client) querySounding(ctx context.Context, e *remote, at order.BlockRef, queries []*chain.Query, canaries []canary) ([]chain.Answer, error) {
	began := time.Now()
	answers, err := c.queryAtAnyCap(ctx, e, at, queries, canaries)
	abandoned := ctx.Err() != nil && time.Since(began) < soundingPatience/2
	if responded(err) || abandoned || errors.Is(err, errRateLimited) || e.spawn == nil {
		return answers, err
	}
	head, _ := c.Current()
	c.locked(func(now time.Time) {
		if gas := mostCarrierGas(queries); head.GasLimit != 0 && gas > head.GasLimit && !e.gasSounding.running && !now.Before(e.gasSounding.restUntil) {
			e.gasSounding.running = true
			e.spawn(func(life context.Context) { c.soundGas(quota.With(life, quota.KindOf(ctx)), e, at, head.GasLimit, gas) })
		}
	})
	return answers, err
}

// soundGas halves a surplus over a block's gas until the endpoint answers, and keeps carriers and the calls that they share to that.
func (c *Client) soundGas(ctx context.Context, e *remote, at order.BlockRef, blockGas, gas uint64) {
	isSilent := func(gas uint64) bool {
		ctx, cancel := context.WithTimeout(ctx, soundingPatience)
		defer cancel()
		q := hashCanary.query(at)
		q.Gas = gas
		_, err := c.query(ctx, e, at, []*chain.Query{q}, nil)
		return !responded(err) && !errors.Is(err, errRateLimited)
	}
	isLimited := isSilent(gas) && !isSilent(blockGas) // Otherwise it is an outage, or the calls were at fault.
	surplus := (gas - blockGas) / surplusUnit / 2
	for isLimited && surplus > 0 && isSilent(blockGas+surplus*surplusUnit) {
		surplus /= 2
	}
	c.locked(func(now time.Time) {
		if e.gasSounding = (sounding{restUntil: now.Add(soundRest)}); isLimited {
			e.gasSounding.restUntil = now
			e.Budget.Surplus.Halve(2*int(surplus+1), now, now)
			e.Budget.Frames.Halve(2*int(max((blockGas+surplus*surplusUnit)/framesUnit, 1)), now, now)
		}
	})
}

func mostCarrierGas(queries []*chain.Query) (most uint64) {
	for _, q := range queries {
		if q.Carrier {
			most = max(most, q.Gas)
		}
	}
	return most
}
