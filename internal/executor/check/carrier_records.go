package check

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/holiman/uint256"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/contracts"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// simulation is one run of a carrier.
type simulation struct {
	carrier contracts.Carrier
	// query is the index of its answer.
	query   int
	decoded map[*chain.Answer][][]contracts.Report
	riders  []*Rider
	// updates has the records of those in each answer.
	updates map[*chain.Answer][]contracts.Report
	// isReading means that it only reads enforced conditions.
	isReading bool
}

// reports returns the members' records in an answer, and then those in each of its voices. It returns nil if any is missing.
func (s *simulation) reports(answer *chain.Answer) [][]contracts.Report {
	all, known := s.decoded[answer]
	if known || answer.Status != chain.Answered {
		return all
	}
	decode := func(records []byte) []contracts.Report {
		reports, _ := contracts.ReportsOfCall(records) // Each gives nil for what is malformed.
		reports, _ = s.carrier.MemberReports(reports)
		return reports
	}
	all = append(all, decode(answer.Data))
	for _, voice := range answer.Voices {
		if voice.Records == string(answer.Data) {
			all = append(all, all[0])
		} else {
			all = append(all, decode([]byte(voice.Records)))
		}
	}
	if slices.ContainsFunc(all, func(reports []contracts.Report) bool { return reports == nil }) {
		all = nil
	}
	if s.decoded == nil {
		s.decoded = map[*chain.Answer][][]contracts.Report{}
	}
	s.decoded[answer] = all
	return all
}

// seat is a member's place in a simulation.
type seat struct {
	*simulation
	place int
}

// unreached reports whether any endpoint ran out of gas before the member.
func (s seat) unreached(answer *chain.Answer) bool {
	return slices.ContainsFunc(s.reports(answer), func(reports []contracts.Report) bool { return reports[s.place].Outcome == contracts.NotReached })
}

// asRun returns the member's part of an answer, in the form of a plain call's run.
func (s seat) asRun(answer *chain.Answer) chain.Answer {
	all := s.reports(answer)
	own := chain.Answer{Detail: answer.Detail, Short: answer.Short, Runs: []chain.Run{{Succeeded: all != nil}}}
	for i, reports := range all {
		run, worst := chain.Run{Succeeded: reports[s.place].Outcome == contracts.Succeeded, GasUsed: reports[s.place].GasUsed}, &own.Runs[0]
		own.Status, worst.Succeeded, worst.GasUsed = chain.Answered, worst.Succeeded && run.Succeeded, max(worst.GasUsed, run.GasUsed)
		if i > 0 {
			own.Voices = append(own.Voices, chain.Voice{Source: answer.Voices[i-1].Source, Run: run})
		}
	}
	return own
}

// result judges the member by its record. view may be nil.
func (s seat) result(spec *order.Spec, view *viewRun, answers func(at int) *chain.Answer) Result {
	answer := answers(s.query)
	all := s.reports(answer)
	switch {
	case all == nil || s.place >= len(all[0]):
		return unknown("its carrier could not be simulated: %s", cmp.Or(answer.Detail, contracts.ErrMalformed.Error()))
	case s.unreached(answer):
		return Unfit(answer, tooLittleGas)
	}
	report := s.meaning(spec, all[0][s.place])
	switch {
	case s.isReading && report.Outcome == contracts.Refused:
		return Result{Passed: true}
	case report.Outcome == contracts.Succeeded, report.Outcome == contracts.Reverted && spec.SkipSimulate && spec.GasLimit != 0:
		cheapest := slices.MinFunc(all, func(a, b []contracts.Report) int { return cmp.Compare(a[s.place].GasUsed, b[s.place].GasUsed) })
		return Result{Passed: true, Gas: spec.GasLimit, LeastGas: cheapest[s.place].GasUsed}
	case report.Outcome == contracts.UpdateFailed:
		return s.updateFailed(answer)
	}
	result := s.failure(spec, report)
	switch {
	case s.inCompany(answer), s.mayLackGas(report):
		result.InCompany = result.Failure.Reason != order.Undecided || result.Unread != 0
	case answer.Agreed && (report.Outcome == contracts.ConditionFalse || result.Unread != 0 || report.Outcome == contracts.NoCode):
		result.Support = wire.Confirmed
	}
	if result.Unread != 0 && !result.InCompany {
		condition, name, _ := conditionOf(spec, report)
		result = view.explain(result, name, answers)
		result.TriggerFalse = condition == spec.Trigger && result.Failure.Reason != order.Undecided
	}
	return s.riders[s.place].withSource(result, report)
}

// meaning returns a record as if the member had had all of its order's conditions, and no others.
func (s seat) meaning(spec *order.Spec, report contracts.Report) *contracts.Report {
	if !s.isReading {
		report.Outcome = spec.Meaning(report.Outcome, report.Index)
	}
	if report.Outcome == contracts.ConditionFalse || report.Outcome == contracts.ConditionUnread {
		report.Index = spec.Place(report.Index, s.isReading)
	}
	return &report
}

const (
	bareRevert   = "execution reverted"
	tooLittleGas = "a carrier has too little gas to read its conditions and give its call the whole limit"
)

// wholeRevertData returns a record's data, unless the guard may have cut it. A part would not decode.
func wholeRevertData(data []byte) string {
	if len(data) >= contracts.MaxCopy {
		return ""
	}
	return string(data)
}

func (s seat) failure(spec *order.Spec, report *contracts.Report) (result Result) {
	switch report.Outcome {
	case contracts.Reverted:
		bare := bareRevert
		if report.GasUsed >= s.carrier.Members[s.place].Call.Gas {
			bare = "out of gas"
		}
		result = failed(order.SimulationReverted, "%s", cmp.Or(chain.RevertReason(report.Data), bare))
		result.Failure.RevertData = wholeRevertData(report.Data)
		return result
	case contracts.ConditionFalse, contracts.ConditionUnread, contracts.PostconditionFalse, contracts.PostconditionUnread:
		return judgeCondition(spec, report)
	case contracts.NoCode:
		return unknown("there is no code at %s, and the guard calls only contracts", spec.Call.To)
	case contracts.TicketUsed:
		return unknown("the guard shows that an earlier try of it has run")
	case contracts.SetWon:
		return unknown("the guard shows that an order of its oco set has run")
	case contracts.PrerequisiteUnmet:
		return unknown("the checked block does not show the order that it must follow")
	case contracts.TimePassed:
		return unknown("its time has passed by the chain's clock")
	default:
		return unknown("the guard refuses it, with outcome %d", report.Outcome)
	}
}

// conditionOf returns the condition that a record names, or nil, with its name and its number as in a wire.Verdict's Unread.
func conditionOf(spec *order.Spec, report *contracts.Report) (_ *order.Condition, name string, number int) {
	conditions, list, index, before := spec.Preconditions, "preconditions", report.Index, 0
	if spec.Trigger != nil {
		before++
	}
	if report.Outcome == contracts.PostconditionFalse || report.Outcome == contracts.PostconditionUnread {
		conditions, list, before = spec.Postconditions, "postconditions", before+len(spec.Preconditions)
	} else {
		index -= before
	}
	switch {
	case index >= len(conditions):
		return nil, "", 0
	case index < 0:
		return spec.Trigger, "trigger", 1
	}
	return &conditions[index], fmt.Sprintf("%s[%d]", list, index), before + index + 1
}

func judgeCondition(spec *order.Spec, report *contracts.Report) (result Result) {
	switch condition, name, number := conditionOf(spec, report); {
	case condition == nil:
		return unknown("%s", contracts.ErrMalformed)
	case report.Outcome == contracts.ConditionUnread || report.Outcome == contracts.PostconditionUnread:
		const causes = "its call reverts, writes, runs out of its view_gas or returns too few bytes"
		result = unknown("%s cannot be read by the guard: %s", name, cmp.Or(chain.RevertReason(report.Data), causes))
		result.Unread = number
	default:
		result = untrue(order.PreconditionFailed, name, condition, new(uint256.Int).SetBytes(report.Data))
		result.TriggerFalse = condition == spec.Trigger
	}
	return result
}
