package market

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
)

// Shape says how outside demand moves around slot 0, in which the sender's orders begin.
type Shape string

// The shapes.
const (
	Empty   Shape = "empty"   // nobody else uses the chain
	Steady  Shape = "steady"  // demand varies only from slot to slot
	Drift   Shape = "drift"   // it also wanders over minutes
	Surge   Shape = "surge"   // the crash that fires the stops excites everyone
	Fade    Shape = "fade"    // a crowd leaves just as the orders begin
	Waves   Shape = "waves"   // a crowd comes and goes
	Cliff   Shape = "cliff"   // nearly everyone has about the same limit
	Patient Shape = "patient" // those who are priced out wait ten minutes
	Rival   Shape = "rival"   // another keeper sends at any price
)

// Shapes lists all but Empty.
var Shapes = []Shape{Steady, Drift, Surge, Fade, Waves, Cliff, Patient, Rival}

// Spec names one history of outside demand.
type Spec struct {
	// Seed draws the level, the first base fee, the tips, the patience, the noise and the missed slots.
	Seed uint64 `json:"seed" toml:"seed"`
	// Shape is Steady if it is left out.
	Shape Shape `json:"shape,omitempty" toml:"shape,omitempty"`
	// Elasticity is how readily others leave: twice the price leaves 2^-Elasticity of them. Zero draws it from 0.03 to 1.5.
	Elasticity float64 `json:"elasticity,omitempty" toml:"elasticity,omitempty"`
	// Spike makes others lift the base fee past the ceiling for SpikeBlocks, and then leave. It passes the ceiling
	// before a cascade that begins in slot 0 can have drained. It does nothing on a chain without a base fee.
	Spike bool `json:"spike,omitempty" toml:"spike,omitempty"`
	// Lead is how many slots are played before slot 0.
	Lead int `json:"lead,omitempty" toml:"lead,omitempty"`
}

const (
	maxElasticity = 10
	maxLead       = 1_000_000
)

// Validate names every field that no market can have.
func (s Spec) Validate() error {
	var problems []error
	if s.Shape != "" && s.Shape != Empty && !slices.Contains(Shapes, s.Shape) {
		problems = append(problems, fmt.Errorf("the market's shape is %q: use %s or one of %v", s.Shape, Empty, Shapes))
	}
	if !(s.Elasticity >= 0 && s.Elasticity <= maxElasticity) {
		problems = append(problems, fmt.Errorf("the market's elasticity must be from 0 to %d", maxElasticity))
	}
	if s.Lead < 0 || s.Lead > maxLead {
		problems = append(problems, fmt.Errorf("the market's lead must be from 0 to %d slots", maxLead))
	}
	return errors.Join(problems...)
}

// Outside gas waits in bands, by the most that it will pay. The top band pays anything.
const bands, bandRatio = 56, 1.3

// demand is what a seed draws once.
type demand struct {
	firstFee float64
	usual    float64        // gas a slot at the first fee
	mix      [bands]float64 // each band's part of it
	keep     float64        // the part that waits another slot
	tipShare float64        // the median tip over the base fee
	noise    float64
	// The crowd of a shape wants crowd gas a slot, for about span seconds.
	crowd, span float64
}

// between draws evenly on a logarithmic scale.
func between(r *rand.Rand, low, high float64) float64 { return low * math.Pow(high/low, r.Float64()) }

// draw fills in what the spec leaves to its seed.
func draw(rules *Rules, spec *Spec, r *rand.Rand) demand {
	floor, target, blockTime := rules.felt(rules.Floor), float64(rules.Target), rules.BlockTime.Seconds()
	spec.Shape, spec.Elasticity = cmp.Or(spec.Shape, Steady), cmp.Or(spec.Elasticity, between(r, 0.03, 1.5))
	d := demand{
		firstFee: floor, usual: target * between(r, 0.3, 1), tipShare: between(r, 0.02, 0.2), keep: math.Exp(-blockTime / between(r, 2, 30)),
		noise: between(r, 0.1, 0.4), crowd: float64(rules.Limit) * between(r, 0.2, 1), span: between(r, 60, 300),
	}
	switch {
	case spec.Shape == Empty:
		d.usual = 0
	case rules.Backlogged():
		d.usual /= 6
	case rules.Floor == 0: // No fee follows their demand.
	case rules.Name == Ethereum.Name: // It has no floor to speak of, so others always use the whole target.
		d.firstFee, d.usual = between(r, 0.3, 10)*gwei, target
	case r.IntN(2) == 0:
		d.firstFee, d.usual = floor*between(r, 1, 5), target
	}
	paying := func(price float64) float64 { return math.Pow(price/d.firstFee, -spec.Elasticity) }
	if edge := d.firstFee * between(r, 2, 8); spec.Shape == Cliff {
		paying = func(price float64) float64 { return (1 + math.Pow(d.firstFee/edge, 4)) / (1 + math.Pow(price/edge, 4)) }
	} else if spec.Shape == Patient {
		d.keep = math.Exp(-blockTime / 600)
	}
	for i := range d.mix {
		low := floor * math.Pow(bandRatio, float64(i))
		if d.mix[i] = paying(low); i < bands-1 {
			d.mix[i] -= paying(low * bandRatio)
		}
	}
	return d
}

// level is the gas that arrives in a slot, t seconds after the shape's event: that which minds the price, and that
// which does not.
func (d *demand) level(shape Shape, t, wander float64) (careful, rushed float64) {
	switch {
	case shape == Drift:
		return d.usual * math.Exp(wander), 0
	case shape == Surge && t >= 0:
		return d.usual + d.crowd*math.Exp(-t/d.span), 0
	case shape == Fade && t < 0 && t > -d.span:
		return d.usual + d.crowd, 0
	case shape == Waves && t >= 0 && int(2*t/d.span)%2 == 1:
		return d.usual + d.crowd/2, 0
	case shape == Rival && t >= 0 && t < d.span/2:
		return d.usual, d.crowd
	}
	return d.usual, 0
}
