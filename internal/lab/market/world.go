package market

import (
	"math"
	"math/rand/v2"
)

const (
	// warmUp is how many slots are played before the shape's event, at least.
	warmUp = 100
	// longestSpike ends one on a chain whose full blocks cannot lift the fee that far.
	longestSpike = 100_000
	// leastTx is the gas of the smallest transaction.
	leastTx = 21_000
)

// World is a market during one run. A copy runs on by itself. Each slot takes one Open and then, if it has a block,
// one Seal or Pass.
type World struct {
	Rules
	Spec
	price
	// Slot is the next to be opened.
	Slot int
	// Bids are the outside bids for the block that is open.
	Bids Bids

	demand
	event     int // the slot of the shape's event, in which a spike begins too
	spikeEnds int // slots after the event
	wander    float64
	waiting   [bands]float64
	edge      float64 // the base fee, as a place among the bands
	heat      float64 // others tip more while blocks leave them out
	// rushed is the open block's gas that does not mind the price, and passed that which the last slot left to the next.
	rushed, passed float64
}

// New returns a market that has run for a while without the sender, and is about to open slot -spec.Lead.
// The spec must be valid.
func New(rules Rules, spec Spec) World {
	r := rand.New(rand.NewPCG(spec.Seed, 1))
	w := World{Rules: rules, heat: 1, Slot: -warmUp}
	w.demand = draw(&rules, &spec, r)
	w.Spec = spec
	if rules.Floor != 0 {
		w.BaseFee = uint64(w.firstFee)
	}
	if spec.Spike && rules.Floor != 0 {
		drain := float64(rules.Stops) * float64(rules.OrderGas) / float64(rules.Limit)
		passes, ends := w.trySpike()
		w.event, w.spikeEnds = int(r.Float64()*drain)-passes, ends
	}
	for w.Slot = min(w.event-warmUp, -spec.Lead); w.Slot < -spec.Lead; {
		if w.Open() {
			w.Seal(0)
		}
	}
	return w
}

// trySpike plays a spike on a copy, and returns how many slots after its start it passes the ceiling, and ends.
func (w World) trySpike() (passes, ends int) {
	w.spikeEnds = math.MaxInt
	for above := 0; above < w.SpikeBlocks && w.Slot < longestSpike; {
		if !w.Open() {
			continue
		}
		if w.Slot > 0 && w.BaseFee > w.Ceiling {
			if above++; above == 1 {
				passes = w.Slot - 1
			}
		}
		w.Seal(0)
	}
	return passes, w.Slot
}

// Open lets the next slot's outside demand arrive, and reports whether the slot has a block.
func (w *World) Open() bool {
	const scatter = 0x9e3779b97f4a7c15
	since := w.Slot - w.event
	w.Slot++
	r := rand.New(rand.NewPCG(w.Seed^scatter, uint64(since)*scatter))
	blockTime := w.BlockTime.Seconds()
	fading := math.Exp(-blockTime / w.span)
	w.wander = w.wander*fading + 0.2*math.Sqrt(1-fading*fading)*r.NormFloat64()
	careful, gas := w.level(w.Shape, float64(since)*blockTime, w.wander)
	careful *= math.Exp(w.noise*r.NormFloat64() - w.noise*w.noise/2)
	if since >= 0 && since < w.spikeEnds {
		gas = 1.5 * float64(w.Limit)
	}

	gas += w.passed
	w.rushed, w.passed = gas, 0

	w.edge = min(bands-1, math.Log(w.felt(w.BaseFee)/w.felt(w.Floor))/math.Log(bandRatio))
	for i := range w.waiting {
		w.waiting[i] = w.waiting[i]*w.keep + careful*w.mix[i]
		gas += w.waiting[i] * w.able(i)
	}
	w.Bids = Bids{Gas: uint64(min(gas, maxFee)), Median: w.MinTip + uint64(w.tipShare*w.heat*w.felt(w.BaseFee))}
	return r.Float64() >= w.Missed
}

// felt is the price by which others judge a base fee. On a chain without one it is ten times the least tip.
func (r *Rules) felt(baseFee uint64) float64 {
	if r.Floor == 0 {
		return 10 * float64(r.MinTip)
	}
	return float64(baseFee)
}

// able is the part of a band that can pay the base fee.
func (w *World) able(band int) float64 { return min(1, max(0, float64(band+1)-w.edge)) }

// Seal fills the rest of the open block with outside gas, returns how much, and moves the base fee.
func (w *World) Seal(ours uint64) (others uint64) {
	others = min(w.Bids.Gas, w.Limit-min(ours, w.Limit))
	if others < leastTx {
		others = 0
	}
	for i := range w.waiting {
		w.waiting[i] *= 1 - w.able(i)*float64(others)/float64(max(1, w.Bids.Gas))
	}
	if ours+w.Bids.Gas > w.Limit {
		w.heat = min(4, w.heat*1.2)
	} else {
		w.heat = max(1, w.heat*0.7)
	}
	w.price = w.after(&w.Rules, ours+others)
	return others
}

// Pass leaves the open block's bids to the next slot.
func (w *World) Pass() { w.passed, w.unpaid = w.rushed, w.unpaid+w.BlockTime }

// FeeAfter is the base fee that would follow the open block, if it held this much gas in all.
func (w *World) FeeAfter(used uint64) uint64 { return w.after(&w.Rules, used).BaseFee }

// Bids is the outside gas that can pay a block's base fee. Its tips are spread around a median.
type Bids struct{ Gas, Median uint64 }

// Ahead is the outside gas that tips more than tip.
func (b Bids) Ahead(tip uint64) uint64 {
	ratio := float64(tip) / float64(max(1, b.Median))
	return uint64(float64(b.Gas) / (1 + ratio*ratio))
}

// TipAt is the tip that leaves this much outside gas ahead.
func (b Bids) TipAt(depth uint64) uint64 {
	return uint64(min(float64(b.Median)*math.Sqrt(max(0, float64(b.Gas)/float64(max(1, depth))-1)), maxFee))
}
