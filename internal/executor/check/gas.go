package check

import (
	"cmp"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/params"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

const (
	// spareSlots is how many storage slots may be empty when a call runs, though they were not when it was checked.
	spareSlots = 2
	// maxSlotPrice bounds what an endpoint can make us believe of a slot. Under Amsterdam one costs about half of it.
	maxSlotPrice = 200_000
	// maxSlack is how many times the limit that it needs a call may be given, to save it a second check.
	maxSlack = 2
	// climb is how many times a limit is raised when the call does something else with it than with all the gas.
	climb = 4
)

// Gas chooses gas limits for the block after Head.
type Gas struct {
	Head *chain.Head
	// Most is the highest limit that policy allows.
	Most uint64
	// SlotPrice is what the chain charges for filling an empty storage slot, or zero if that is not known.
	SlotPrice uint64
	// CallPrice is the least that a transaction without value costs, or zero for params.TxGas.
	CallPrice uint64
}

func (g Gas) ample() uint64 { return min(g.Most, g.Head.GasLimit) }

// IsAll reports whether a limit is all the gas there is.
func (g Gas) IsAll(limit uint64) bool { return limit >= g.ample() }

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

// Trial is what is known of one call's gas.
type Trial struct {
	// Data is the whole of the call's, with what is appended.
	Data                []byte
	Estimate            uint64
	HasMaxFee, HasValue bool
	// Tried is a limit that the call was simulated with, or zero. Own means that it was chosen for this
	// very order, and not for the last one that called the same function.
	Tried uint64
	Own   bool
	// Ample and Limited are the call's runs in a coming block, with all the gas there is and with Tried.
	// Each is nil if it was not made.
	Ample, Limited *chain.Run
	// Lone means that only one of several endpoints made them.
	Lone bool
	// Unanswered, unless nil, is the answer that should have held a run.
	Unanswered *chain.Answer
}

// RunsNoCode reports whether a call's estimate is the price of a bare transaction. No gas can change what that does.
func (g Gas) RunsNoCode(t Trial) bool {
	bare := cmp.Or(g.CallPrice, params.TxGas)
	if t.HasValue {
		bare = params.TxGas
	}
	return len(t.Data) == 0 && t.Estimate == bare
}

// Obstacle returns why no limit can be chosen for a call now, or nothing.
func (g Gas) Obstacle(t Trial) string {
	switch {
	case g.RunsNoCode(t):
	case t.Unanswered != nil:
		return "its gas limit could not be tried with eth_simulateV1: " + t.Unanswered.Detail
	case g.usedAll(t) && t.Limited != nil && t.Tried < g.ample() && *t.Limited == chain.Run{Succeeded: true, GasUsed: t.Tried}:
		return "the chain charges for the whole gas limit, so no simulation shows what the call needs; give gas_limit"
	}
	return ""
}

func (g Gas) usedAll(t Trial) bool {
	return t.Ample != nil && *t.Ample == chain.Run{Succeeded: true, GasUsed: g.ample()}
}

// Limit returns the gas limit of a call that has no Obstacle, and whether it may be signed. If not, the limit is the one to
// try next. A call may succeed and skip its work when gas is short, so it gets all there is unless its runs show that less does the same.
func (g Gas) Limit(t Trial) (limit uint64, sign bool) {
	least := g.Margin(t.Estimate, t.Data)
	switch {
	case g.RunsNoCode(t):
		return t.Estimate, true
	case t.Ample == nil || !t.Ample.Succeeded:
		return max(g.ample(), t.Estimate), true
	case g.usedAll(t) && least < g.ample() && (t.Tried == 0 || t.Tried == g.ample() && !t.Own): // The chain may charge for it all.
		return least, false
	case t.Lone, t.Ample.Floored: // Neither shows that less does the same.
		return max(g.ample(), t.Estimate), true
	}
	need := max(t.Estimate, min(t.Ample.GasUsed, g.ample()))
	margin := g.Margin(need, t.Data)
	switch limit = max(margin, least); {
	case limit >= g.ample():
		return limit, true
	case t.Own && t.Tried == g.ample():
		return t.Tried, true
	case t.Tried == 0:
		return limit, false
	case *t.Limited != *t.Ample && t.Own:
		return max(limit, min(climb*t.Tried, g.ample())), false
	case *t.Limited != *t.Ample,
		t.Tried < margin-(margin-need)/4, // It may have less than the whole margin, or it would chase small changes.
		!t.Own && (t.Tried > maxSlack*limit || t.HasMaxFee && t.Tried > limit):
		return limit, false
	}
	return t.Tried, true
}

// Sizing is the runs that choose the gas limits of a batch. They share the check's round trip. Each call has
// its own, since in a shared one it would see the effects of orders that may never run.
type Sizing struct {
	Gas
	// Start is the next block's timestamp.
	Start uint64
}

// Pair is the indexes of the answers for a call's two runs. limited is -1 if there is no limit to try.
type Pair struct{ ample, limited int }

// Compare reports whether both runs were made, if only by one endpoint, and whether they show that the limit does what all the gas does.
func (p *Pair) Compare(answers []chain.Answer) (made, alike bool) {
	ample, limited := answers[p.ample].Runs, answers[p.limited].Runs
	made = len(ample) > 0 && len(limited) > 0
	return made, made && ample[0] == limited[0] && !ample[0].Floored
}

// Add runs an item's call with all the gas there is, and with the limit tried, in a coming block.
func (s *Sizing) Add(p *Plan, from common.Address, item *wire.Item) *Pair {
	price := s.Head.BaseFee // A contract may take another path where gas is free.
	if p.Price != nil {
		price = max(price, p.Price(&order.Spec{}, 0)) // That is the market's, which the order waits for if it cannot pay it.
	}
	run := func(gas uint64, ample bool) int {
		call := chain.Query{From: from, Call: item.Spec.Call, Append: item.Spec.Append, Gas: gas, Price: price}
		series := chain.Series{Calls: []chain.Query{call}, Start: s.Start, BlockGas: s.Head.GasLimit, BaseFee: s.Head.BaseFee, Ample: ample, AllGas: s.ample()}
		return p.Add(chain.Query{Kind: chain.Simulate, Series: &series})
	}
	at := &Pair{ample: run(s.ample(), true), limited: -1}
	if item.Gas != 0 {
		at.limited = run(min(item.Gas, s.ample()), false)
	}
	return at
}

// Fill completes a trial from the answers for a call's runs. of is its check.
func (s *Sizing) Fill(t *Trial, at *Pair, of *Check, answers []chain.Answer) {
	run := func(at int) *chain.Run {
		if at < 0 {
			return nil
		}
		answer := &answers[at]
		if answer.Status != chain.Answered || answer.Short {
			t.Unanswered = answer
			return nil
		}
		t.Lone = t.Lone || answer.Alone && of.run >= 0 && !answers[of.run].Alone
		return &answer.Runs[0]
	}
	t.Tried, t.Ample, t.Limited = min(t.Tried, s.ample()), run(at.ample), run(at.limited)
	if t.Ample == nil || t.Limited == nil {
		return
	}
	// A skipped trade uses less gas, so the worst of several endpoints' runs could hide it.
	switch ample, limited := answers[at.ample].Voices, answers[at.limited].Voices; {
	case unanimous(ample) && unanimous(limited) && len(ample) == len(limited):
	case eachAlike(ample, limited):
		t.Limited = t.Ample
	default:
		t.Limited = &chain.Run{}
	}
}

func unanimous(voices []chain.Voice) bool {
	return !slices.ContainsFunc(voices, func(v chain.Voice) bool { return v.Run != voices[0].Run })
}

// eachAlike reports whether every endpoint that made both runs made them alike, and those are all or at least two.
func eachAlike(ample, limited []chain.Voice) bool {
	pairs := 0
	for _, a := range ample {
		if i := slices.IndexFunc(limited, func(l chain.Voice) bool { return l.Source == a.Source }); i >= 0 {
			if limited[i] != a {
				return false
			}
			pairs++
		}
	}
	return pairs >= min(max(len(ample), len(limited)), 2)
}
