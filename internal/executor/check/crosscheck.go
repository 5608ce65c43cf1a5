package check

import (
	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// CrossCheck is a check that looks for any cause of failure but the order. Its plan must be read from
// two endpoints that agree.
type CrossCheck struct {
	check Check
	moved *movedCheck
	// estimate is the index of an estimate beside a simulation with a gas limit, or -1.
	estimate     int
	otherSenders []otherSender
}

// otherSender is the same call from another address.
type otherSender struct {
	run, balance int
}

// CrossCheck adds the reads that check an order as sent by signer, and as sent by each of others.
func (p *Plan) CrossCheck(spec *order.Spec, signer common.Address, others []common.Address) CrossCheck {
	h := CrossCheck{check: p.Order(spec, signer, spec.GasLimit, nil), estimate: -1}
	if h.check.run < 0 {
		return h
	}
	if spec.GasLimit != 0 {
		h.estimate = p.Add(chain.Query{Kind: chain.Estimate, From: signer, Call: spec.Call, Append: spec.Append, Price: p.Queries[h.check.run].Price})
	}
	for _, other := range others {
		if !spec.Allows(other) {
			continue
		}
		query := p.Queries[h.check.run]
		query.From = other
		h.otherSenders = append(h.otherSenders, otherSender{run: p.Add(query), balance: -1})
		if !spec.Call.Value.IsZero() {
			h.otherSenders[len(h.otherSenders)-1].balance = p.share(sharedRead{kind: chain.Balance, address: other}, chain.Query{Kind: chain.Balance, From: other})
		}
	}
	return h
}

// Check returns its check from the signer.
func (h *CrossCheck) Check() *Check { return &h.check }

// Result reads the cross-check's part of the plan's answers. A failure is Confirmed or Refuted.
func (h *CrossCheck) Result(answers []chain.Answer) Result {
	result := h.check.Result(answers)
	if result.Failure.Reason != order.SimulationReverted {
		result = h.moved.amend(result, true, answers)
		result.Support = wire.Confirmed
		return result
	}
	// A node may have given the call less gas than its limit. An estimate says how much it tried.
	if h.estimate >= 0 && answers[h.check.run].Status != chain.Reverted {
		estimate := &answers[h.estimate]
		if estimate.Status == chain.Unknown || estimate.Status == chain.Answered && estimate.Number.CmpUint64(h.check.gas) <= 0 {
			return unknown("the call ran out of gas, perhaps at a node's own limit")
		}
	}
	result.Support = wire.Confirmed
	for _, w := range h.otherSenders {
		switch run := &answers[w.run]; {
		case run.Status == chain.Answered:
			result.Support = wire.Refuted
			return result
		case run.Status == chain.Reverted || run.Limit == chain.OutOfGas:
		case w.balance >= 0 && answers[w.balance].Status == chain.Answered && answers[w.balance].Number.Lt(&h.check.spec.Call.Value):
		default:
			return unknown("the call could not be simulated from another address: %s", run.Detail)
		}
	}
	return result
}
