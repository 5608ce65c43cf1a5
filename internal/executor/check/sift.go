package check

import (
	"cmp"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// A sift reads conditions as views and rehearses calls in the lens, hundreds to a call. That can differ from what a check finds,
// so nothing is signed on it. All of a guarded order's reads follow all of its updates, as in a carrier. See journal/blocked-stops.md.

// A call that gives no limit is rehearsed with usualRehearsalGas, and none with over mostRehearsalGas.
const usualRehearsalGas, mostRehearsalGas = 4_000_000, 16_000_000

// View adds a read of a probe's call through the lens. The plan must have a ViewGas.
func (p *Plan) View(probe *wire.SiftProbe) int {
	if probe.Updated && len(probe.Behind) == 0 {
		return p.probe(&probe.Probe, []order.Feed{*probe.Probe.Append})
	}
	return p.probe(&probe.Probe, probe.Behind)
}

// Glimpse returns a probe's value from the answer to its View.
func Glimpse(probe *order.Probe, answer *chain.Answer) wire.Glimpse {
	word, lack := Word(probe, answer)
	reverted := answer.Status == chain.Reverted && answer.Limit == 0 && answer.RevertData != ""
	return wire.Glimpse{Valued: answer.Status == chain.Answered && lack == "", Reverted: reverted, Value: word, Behind: answer.Behind}
}

// Sieve is the reads of one stop.
type Sieve struct{ check Check }

// Sieve adds the reads of a stop's conditions.
func (p *Plan) Sieve(o *wire.SiftOrder) Sieve {
	c := Check{spec: o.Spec, run: -1, reads: make([]int, len(o.Spec.Preconditions))}
	if o.Spec.Trigger != nil { // A leader of version 8 also sifts suspended orders, which may have none.
		c.reads = append(c.reads, 0)
	}
	behind := o.Spec.UpdatedFeeds()
	for i := range c.reads {
		c.reads[i] = p.probe(&c.conditionAt(i).Probe, behind)
	}
	return Sieve{c}
}

// Conditions passes if they all hold. The trigger is judged first.
func (s *Sieve) Conditions(answers []chain.Answer) wire.Sifting {
	c, found := &s.check, wire.Sifting{Outcome: wire.SiftPasses}
	for place := range c.reads {
		i := (place + len(c.reads) - 1) % len(c.reads)
		answer := &answers[c.reads[i]]
		glimpse, verdict := Glimpse(&c.conditionAt(i).Probe, answer), c.condition(i, answer)
		switch {
		case !glimpse.Valued && (!glimpse.Reverted || place == 0):
			found.Outcome = min(found.Outcome, lacking(answer))
		case !verdict.Passed:
			return wire.Sifting{Outcome: wire.SiftUntrue, Condition: place, Glimpse: glimpse, Failure: verdict.Failure}
		case place == 0:
			found.Glimpse = glimpse
		}
	}
	return found
}

// lacking is the outcome for an answer that gives no verdict.
func lacking(answer *chain.Answer) wire.SiftOutcome {
	if answer.Status == chain.Unknown && answer.Limit == 0 {
		return wire.SiftUnknown
	}
	return wire.SiftUnfit
}

// simulates reports whether an order's check runs its call.
func simulates(spec *order.Spec) bool { return !spec.SkipSimulate || spec.GasLimit == 0 }

// Rehearse adds the run of a stop's call, if its check would have one and a lane would send it.
func (p *Plan) Rehearse(s *Sieve, o *wire.SiftOrder) {
	spec := o.Spec
	if gas := min(cmp.Or(spec.GasLimit, usualRehearsalGas), mostRehearsalGas); simulates(spec) && o.From != (common.Address{}) {
		run := chain.Query{Kind: chain.Call, From: o.From, Guard: o.Guard, Call: spec.Call, Gas: gas, ViewGas: uint32(gas), Append: spec.Append}
		run.Behind(spec.UpdatedFeeds()...)
		s.check.run = p.Add(run)
	}
}

// hasItsGas reports whether a call that runs out of gas in a rehearsal would in its check. In a carrier, its conditions warm the storage for it.
func hasItsGas(spec *order.Spec) bool {
	return spec.GasLimit != 0 && spec.GasLimit <= mostRehearsalGas && !spec.Guarded
}

// By returns the endpoints on whose answers the stop's result rests, as chain.Answer does, and whether three or more take turns.
func (s *Sieve) By(answers []chain.Answer) (by uint64, third bool) {
	for _, at := range s.check.answers() {
		if at >= 0 {
			by, third = by|answers[at].By, third || answers[at].Third
		}
	}
	return by, third
}

// Result reads the stop's part of the plan's answers.
func (s *Sieve) Result(answers []chain.Answer) wire.Sifting {
	c, found := &s.check, s.Conditions(answers)
	if found.Outcome != wire.SiftPasses || !simulates(c.spec) {
		return found
	}
	run := &chain.Answer{}
	if c.run >= 0 {
		run = &answers[c.run]
	}
	switch found.Glimpse.Behind = found.Glimpse.Behind || run.Behind; {
	case run.Status == chain.Answered:
	case run.Status == chain.Reverted && (run.Limit == 0 || hasItsGas(c.spec)):
		found.Outcome, found.Failure = wire.SiftReverts, failed(order.SimulationReverted, "%s", run.Detail).with(run).Failure
	default:
		found.Outcome = lacking(run)
	}
	return found
}
