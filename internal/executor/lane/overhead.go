package lane

import (
	"fmt"
	"math"

	"github.com/kestrel-perps/kestrel/internal/executor/check"
	"github.com/kestrel-perps/kestrel/internal/executor/slot"
	"github.com/kestrel-perps/kestrel/internal/order"
)

// A member is priced as if it rode alone, since all its company may be left out or skipped.

// overhead returns what a member's max_fee must cover beside its call, with a rollup's fees, or nil if that covers only the call.
func (l *Lane) overhead(terms *check.Carriage, p *check.Passage) *order.Overhead {
	if !p.Spec.CountsOverhead {
		return nil
	}
	overhead, bytes := terms.Overhead(p)
	overhead.Fee.AddUint64(&overhead.Fee, l.view.Surcharge.Most(bytes, p.Result.Gas+overhead.Gas+l.view.MarkGas))
	return &overhead
}

// amplyPaid reports whether a member's max_fee would allow ampleRise times the price that it may meet, or else the chain's ceiling.
func (l *Lane) amplyPaid(terms *check.Carriage, p *check.Passage) bool {
	price, ceiling := max(l.view.PriceToMeet(), l.view.Prices.Foreseen), l.view.Ceilings.Call
	allowed := l.overhead(terms, p).PriceWithin(&p.Spec.MaxFee, p.Result.Gas+l.view.MarkGas)
	return !allowed.LtUint64(ceiling) || allowed.Uint64()/check.AmpleRise >= price
}

// pricedOut returns why a member that has passed cannot be signed at the market's price, or nil.
func (c *carrying) pricedOut(p *check.Passage) *slot.Delay {
	if !p.Spec.CountsOverhead {
		_, why := c.view.First(p.Item, p.Result.Gas, math.MaxUint64)
		return why
	}
	overhead, bytes := c.terms.Overhead(p)
	alone := *p.Item
	alone.Spec = &order.Spec{Call: order.Call{Data: make([]byte, bytes)}, Priority: p.Spec.Priority, MaxFee: order.AsLimit(order.Less(&p.Spec.MaxFee, &overhead.Fee))}
	_, why := c.view.First(&alone, p.Result.Gas+overhead.Gas, math.MaxUint64)
	if why != nil && why.Needs != 0 {
		why.Detail += fmt.Sprintf("; beside its call, its max_fee must cover %d gas for the guard and %s wei for update calls", overhead.Gas, overhead.Fee.Dec())
	}
	return why
}
