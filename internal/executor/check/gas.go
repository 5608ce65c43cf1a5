package check

import (
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/params"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/order"
)

const (
	// spareSlots is how many storage slots may be empty when a call runs, though they were not when it was checked.
	spareSlots = 2
	// maxSlotPrice bounds what an endpoint can make us believe of a slot. Under Amsterdam one costs about half of it.
	maxSlotPrice = 200_000
	// unsimulatedMargin is the least that is added for a call whose next block could not be simulated.
	unsimulatedMargin = 200_000
	// maxSlack is how many times the limit that it needs a call may be given, to save it a second check.
	maxSlack = 2
	// climb is how many times a limit is raised when the call does something else with it than with all the gas.
	climb = 4
	// seriesLength bounds a simulation, whose calls share a node's cap on gas and lie a second apart.
	seriesLength = 16
)

// Gas chooses gas limits for the block after Head.
type Gas struct {
	Head *chain.Head
	// Most is the highest limit that policy allows.
	Most uint64
	// SlotPrice is what the chain charges for filling an empty storage slot, or zero if that is not known.
	SlotPrice uint64
}

func (g Gas) ample() uint64 { return min(g.Most, g.Head.GasLimit) }

// Estimate returns the gas that a passed check's call needs. One endpoint's high estimate does not put it past what is allowed.
func (g Gas) Estimate(result *Result) uint64 { return min(result.Gas, max(g.ample(), result.LeastGas)) }

// Margin returns a limit for a call that needs so much gas now.
func (g Gas) Margin(need uint64, data []byte) uint64 {
	if need == params.TxGas {
		return need
	}
	bounded, slot := min(need, g.ample()), min(max(g.SlotPrice, params.SstoreSetGas), maxSlotPrice)
	limit := bounded + bounded/4
	if len(data) > 0 {
		limit += spareSlots * slot
	}
	return max(need, min(limit, g.ample()))
}

// Unsimulated returns a limit for a call of which only the estimate is known. An order with a
// max_fee gets no more than Margin, since more gas would lower the price that it can offer.
func (g Gas) Unsimulated(estimate uint64, data []byte, hasMaxFee bool) uint64 {
	limit := g.Margin(estimate, data)
	if hasMaxFee || estimate == params.TxGas || limit >= g.ample() {
		return limit
	}
	return min(limit+max(estimate, unsimulatedMargin), g.ample())
}

// Trial is what is known of one call's gas.
type Trial struct {
	Data      []byte
	Estimate  uint64
	HasMaxFee bool
	// Tried is a limit that the call was simulated with, or zero. Own means that it was chosen for this
	// very order, and not for the last one that called the same function.
	Tried uint64
	Own   bool
	// Ample and Limited are the call's runs in a coming block, with all the gas there is and with Tried.
	// Either is nil if it is unknown.
	Ample, Limited *chain.Run
}

// Limit returns a call's gas limit, and whether it may be signed. If not, the limit is the one to try next.
func (g Gas) Limit(t Trial) (limit uint64, sign bool) {
	// A call may fail only because of those before it in its series. A chain that charges the limit reports that as used.
	if t.Ample == nil || !t.Ample.Succeeded || t.Ample.GasUsed >= g.ample()/2 && t.Estimate < g.ample()/4 || t.Tried != 0 && t.Limited == nil {
		return max(g.Unsimulated(t.Estimate, t.Data, t.HasMaxFee), g.ownTried(t)), true
	}
	need := max(t.Estimate, min(t.Ample.GasUsed, g.ample()))
	limit = g.Margin(need, t.Data)
	switch {
	case limit >= g.ample() || need == params.TxGas:
		return limit, true
	case t.Own && t.Tried == g.ample():
		return t.Tried, true
	case t.Tried == 0:
		return limit, false
	case *t.Limited != *t.Ample && t.Own:
		return max(limit, min(climb*t.Tried, g.ample())), false
	case *t.Limited != *t.Ample,
		t.Tried < limit-(limit-need)/4, // It may have less than the whole margin, or it would chase small changes.
		!t.Own && (t.Tried > maxSlack*limit || t.HasMaxFee && t.Tried > limit):
		return limit, false
	}
	return t.Tried, true
}

func (g Gas) ownTried(t Trial) uint64 {
	if t.Own {
		return t.Tried
	}
	return 0
}

// Sizing is the simulations that choose the gas limits of a batch. They share the check's round trip.
type Sizing struct {
	Gas
	series []series
	count  int
}

// series is some calls, and the indexes of the answers for their two simulations.
type series struct {
	ample, limited     *chain.Series
	ampleAt, limitedAt int
}

// Add simulates a call with all the gas there is, and with the limit tried, in blocks from the timestamp start on.
// It returns the call's place.
func (s *Sizing) Add(p *Plan, from common.Address, call order.Call, tried, start uint64) int {
	if s.count%seriesLength == 0 {
		next := series{ample: &chain.Series{Start: start}, limited: &chain.Series{Start: start}}
		next.ampleAt = p.Add(chain.Query{Kind: chain.Simulate, Series: next.ample})
		next.limitedAt = p.Add(chain.Query{Kind: chain.Simulate, Series: next.limited})
		s.series = append(s.series, next)
	}
	last, query := &s.series[len(s.series)-1], chain.Query{From: from, Call: call, Gas: s.ample()}
	last.ample.Calls = append(last.ample.Calls, query)
	if tried != 0 {
		query.Gas = min(tried, query.Gas)
	}
	last.limited.Calls = append(last.limited.Calls, query)
	s.count++
	return s.count - 1
}

// Fill completes a trial from the answers for the call at a place.
func (s *Sizing) Fill(t *Trial, place int, answers []chain.Answer) {
	at := place % seriesLength
	ample, limited := answers[s.series[place/seriesLength].ampleAt].Runs, answers[s.series[place/seriesLength].limitedAt].Runs
	if ample != nil {
		t.Ample = &ample[at]
	}
	if limited != nil {
		t.Limited = &limited[at]
	}
	t.Tried = min(t.Tried, s.ample())
}

// Unsupported reports whether the endpoints cannot simulate at all.
func (s *Sizing) Unsupported(answers []chain.Answer) bool {
	return len(s.series) > 0 && answers[s.series[0].ampleAt].Limit == chain.NoMethod
}
