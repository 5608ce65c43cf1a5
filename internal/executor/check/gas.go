package check

import (
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/params"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/wire"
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
	// seriesGas is go-ethereum's cap. It silently gives a later call only what the earlier ones left.
	seriesGas = 50_000_000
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
	// very order, and not for the last one that called the same function. Such a call is simulated alone.
	Tried uint64
	Own   bool
	// Ample and Limited are the call's runs in a coming block, with all the gas there is and with Tried.
	// Both are nil if the endpoints cannot simulate.
	Ample, Limited *chain.Run
	// Unanswered means that they can, but did not.
	Unanswered bool
}

// Limit returns a call's gas limit, and whether it may be signed. If not, the limit is the one to try next.
func (g Gas) Limit(t Trial) (limit uint64, sign bool) {
	switch {
	case t.Unanswered, t.Ample != nil && !t.Ample.Succeeded && !t.Own: // That may be the doing of another call in its series.
		return max(g.Margin(t.Estimate, t.Data), g.ownTried(t)), false
	case t.Ample == nil || !t.Ample.Succeeded,
		t.Ample.GasUsed >= g.ample()/2 && t.Estimate < g.ample()/4: // A chain that charges the limit reports that as used.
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
	places []place
	// shared is the series that calls with a guessed limit join.
	shared *series
}

// series is some calls, and the indexes of the answers for their two simulations.
type series struct {
	ample, limited     *chain.Series
	ampleAt, limitedAt int
}

type place struct {
	*series
	index int
}

// Add simulates an item's call with all the gas there is, and with the limit tried, in blocks from the
// timestamp start on. It returns the call's place.
func (s *Sizing) Add(p *Plan, from common.Address, item *wire.Item, start uint64) int {
	in := s.shared
	if item.OwnGas || in == nil || len(in.ample.Calls) == seriesLength {
		in = &series{ample: &chain.Series{Start: start}, limited: &chain.Series{Start: start}}
		in.ampleAt = p.Add(chain.Query{Kind: chain.Simulate, Series: in.ample})
		in.limitedAt = p.Add(chain.Query{Kind: chain.Simulate, Series: in.limited})
	}
	if !item.OwnGas {
		s.shared = in
	}
	s.places = append(s.places, place{in, len(in.ample.Calls)})
	query := chain.Query{From: from, Call: item.Spec.Call, Append: item.Spec.Append, Gas: s.ample()}
	in.ample.Calls = append(in.ample.Calls, query)
	if item.Gas != 0 {
		query.Gas = min(item.Gas, query.Gas)
	}
	in.limited.Calls = append(in.limited.Calls, query)
	return len(s.places) - 1
}

// Fill completes a trial from the answers for the call at a place.
func (s *Sizing) Fill(t *Trial, place int, answers []chain.Answer) {
	at := s.places[place]
	t.Tried = min(t.Tried, s.ample())
	switch ample, limited := &answers[at.ampleAt], &answers[at.limitedAt]; {
	case ample.Limit == chain.NoMethod:
	case ample.Runs == nil && ample.Limit == 0, limited.Runs == nil && limited.Limit == 0:
		t.Unanswered = true
	default:
		t.Ample, t.Limited = s.run(ample, at.index), s.run(limited, at.index)
	}
}

// run returns what one call of a series did. It failed if the series was refused, or left it short of gas.
func (s *Sizing) run(answer *chain.Answer, index int) *chain.Run {
	if answer.Runs == nil {
		return &chain.Run{}
	}
	needed := s.ample()
	for _, earlier := range answer.Runs[:index] {
		if needed += earlier.GasUsed; needed > seriesGas {
			return &chain.Run{}
		}
	}
	return &answer.Runs[index]
}

// Unsupported reports whether the endpoints cannot simulate at all.
func (s *Sizing) Unsupported(answers []chain.Answer) bool {
	return len(s.places) > 0 && answers[s.places[0].ampleAt].Limit == chain.NoMethod
}
