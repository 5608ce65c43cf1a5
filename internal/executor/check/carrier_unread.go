package check

import (
	"cmp"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/params"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/contracts"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// A view that reverts is an answer. One that lacks gas, writes or returns too little is none, and the guard's record of a condition
// is the same for all four. Its record of a member's call tells them apart, so the order's next check also runs that view as a member.

// viewRun is such a run. The view is its last member.
type viewRun struct {
	*simulation
	// condition is as a wire.Item's Unread.
	condition int
}

// runView adds the run of the view that a rider's last check left unread, or returns nil if there is none.
func (p *Plan) runView(terms *Carriage, signer common.Address, r *Rider) *viewRun {
	if r.Unread < 1 {
		return nil
	}
	conditions := r.views()
	if r.Unread > len(conditions)+len(r.member.Postconditions) {
		return nil
	}
	s := &simulation{carrier: contracts.Carrier{Opened: terms.Manifest.Opened, Reserve: terms.Manifest.Reserve}}
	add := func(ticket uint32, m contracts.Member) {
		m.Ticket, m.Until, m.Needs = contracts.Ticket{Series: unusedSeries, Number: ticket}, r.member.Until, r.needs(&s.carrier)
		s.carrier.Members = append(s.carrier.Members, m)
	}
	if r.Unread > len(conditions) { // A postcondition is read after the call.
		call := r.member.Call
		call.Gas = cmp.Or(r.Spec.GasLimit, r.most)
		add(0, contracts.Member{Call: call, Value: r.member.Value})
	}
	add(1, contracts.Member{Call: slices.Concat(conditions, r.member.Postconditions)[r.Unread-1].Call})
	p.addRun(s, terms, signer, terms.Cap)
	return &viewRun{s, r.Unread}
}

// explain returns the result of a member whose condition the guard could not read. v may be nil.
func (v *viewRun) explain(unread Result, name string, answer func(at int) *chain.Answer) Result {
	if v == nil || v.condition != unread.Unread {
		return unread
	}
	run, last := answer(v.query), len(v.carrier.Members)-1
	all := v.reports(run)
	noAnswer := func(reports []contracts.Report) bool {
		const guardsGas = params.ColdSloadCostEIP2929 + ownGasEach // A member's record counts the reading of its ticket too.
		report := &reports[last]
		return report.Outcome != contracts.Reverted || v.carrier.Members[last].Call.MayHaveRunOut(report.GasUsed-min(report.GasUsed, guardsGas))
	}
	if all == nil || slices.ContainsFunc(all, noAnswer) {
		return unread
	}
	data := all[0][last].Data
	result := viewReverted(name, cmp.Or(chain.RevertReason(data), bareRevert))
	result.Failure.RevertData, result.Unread = wholeRevertData(data), unread.Unread
	if run.Agreed && unread.Support == wire.Confirmed {
		result.Support = wire.Confirmed
	}
	return result
}
