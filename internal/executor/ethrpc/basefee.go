package ethrpc

import (
	"bytes"

	"github.com/ethereum/go-ethereum/common"
	"github.com/holiman/uint256"
	"github.com/valyala/fastjson"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/chain/endpoint"
	"github.com/kestrel-perps/kestrel/internal/order"
)

// go-ethereum shows a base fee of zero to a call that names no price, and a condition must not see a price. So a plain call
// proves nothing alone: a condition has a value only if a call that saw the block's base fee gave it.

// highPrice is above any base fee, and paidFunds pays for any gas at that price.
const highPrice, paidFunds = 1e15, `"0x100000000000000000000000000000000"`

// baseFeeProbe is creation code that returns the base fee that it sees.
var baseFeeProbe = order.Call{To: chain.Creation, Data: common.FromHex("4860005260206000f3")}

const probeGas = 1_000_000

// proofs is a set of ways to show a condition its block's base fee. Each needs something that some endpoint refuses.
type proofs uint8

const (
	// byOverrides gives address zero the funds to pay the base fee.
	byOverrides proofs = 1 << iota
	// bySimulation runs it with no price, in a coming block that has the same base fee.
	bySimulation
	// byProbe finds that the node shows the base fee to plain calls.
	byProbe
	// byPayer sends it from an account that has funds.
	byPayer

	everyProof = byOverrides | bySimulation | byProbe | byPayer
)

// feeTrial is one endpoint's answers for one condition. Those that it has not given are Unknown.
type feeTrial struct {
	query *chain.Query
	plain chain.Answer
	// paid had the base fee for its price. blind had a price, and no base fee.
	paid, blind                chain.Answer
	simulated, probed, byPayer chain.Answer
	// asked are the proofs that have had a request of their own.
	asked proofs
}

// verdict returns the condition's value, and the proof that it needs beyond a call that has a price. It returns false if nothing shows a value.
func (t *feeTrial) verdict() (_ chain.Answer, needs proofs, shown bool) {
	given := func(a *chain.Answer) bool { return a.Status != chain.Unknown }
	alike := func(a, b *chain.Answer) bool { return given(a) && given(b) && endpoint.Alike(t.query, a, b) }
	// These two see another sender or another block, so they only settle what overrides cannot.
	byPayer, simulated := !given(&t.paid), !given(&t.paid) || given(&t.blind)
	switch {
	case alike(&t.paid, &t.plain), byPayer && alike(&t.byPayer, &t.plain):
		return t.plain, 0, true
	case given(&t.paid) && alike(&t.blind, &t.plain): // A price changes nothing, so the base fee did.
		return t.paid, byOverrides, true
	case alike(&t.probed, &t.plain): // A balancer may have sent the probe to another node, so overrides come first.
		return t.plain, byProbe, true
	case simulated && alike(&t.simulated, &t.plain):
		return t.plain, byOverrides | bySimulation, true
	case simulated && alike(&t.simulated, &t.paid):
		return t.paid, byOverrides | bySimulation, true
	}
	return chain.Answer{Detail: endpoint.BaseFeeUnread, Limit: chain.NoMethod}, everyProof, false
}

func (t *feeTrial) isPriced() bool {
	return t.paid.Status != chain.Unknown || t.byPayer.Status != chain.Unknown
}

// keep takes an answer, unless it is Unknown.
func keep(kept *chain.Answer, a chain.Answer) {
	if a.Status != chain.Unknown {
		*kept = a
	}
}

func isCondition(q *chain.Query) bool {
	return q.Kind == chain.Call && q.From == common.Address{} && q.Words != 0
}

func under(fees chain.Fees, q *chain.Query) *chain.Query {
	other := *q
	other.Fees = fees
	return &other
}

func (r *request) paid(q *chain.Query, at order.BlockRef) {
	r.method("eth_call").call(q)
	r.buf = bytes.TrimSuffix(r.buf, []byte("}"))
	if q.Fees == chain.Paid {
		r.text(`,"maxPriorityFeePerGas":"0x0","maxFeePerGas":`)
	} else {
		r.text(`,"gasPrice":`)
	}
	r.quantity(highPrice).text("}").pin(at.Hash)
	if r.text(",{").hex(q.From[:]).text(`:{"balance":` + paidFunds + "}}"); q.Fees == chain.PaidWithoutBaseFee {
		r.text(`,{"baseFeePerGas":"0x0"}`)
	}
}

// simulatedCondition runs the probe after the condition, since a node may ignore the override. It leaves a block empty, as series does.
func (r *request) simulatedCondition(q *chain.Query, head *chain.Head) {
	block := func(after uint64) *request {
		r.text(`{"blockOverrides":{"number":`).quantity(head.Number + after).text(`,"time":`).quantity(head.Time + after)
		return r.text(`,"baseFeePerGas":`).quantity(head.BaseFee).text(`},"calls":[`)
	}
	r.method("eth_simulateV1").text(`{"blockStateCalls":[`)
	block(1).text("]},")
	block(2).call(q).text(",").call(&chain.Query{Call: baseFeeProbe, Gas: probeGas}).text("]}]}").pin(head.Hash)
}

func (d *decoder) simulatedCondition(result *fastjson.Value, q *chain.Query, head *chain.Head) chain.Answer {
	call, probe := result.Get("1", "calls", "0"), result.Get("1", "calls", "1")
	a := chain.Answer{Status: chain.Reverted}
	if d.uint64(call.Get("status")) == 1 {
		a = chain.Answer{Status: chain.Answered, Data: d.window(call.Get("returnData"), q)}
	}
	if !sawBaseFee(d.bytes(probe.Get("returnData")), head) || d.err != nil {
		return chain.Answer{}
	}
	return a
}

func sawBaseFee(probed []byte, head *chain.Head) bool {
	return bytes.Equal(probed, uint256.NewInt(head.BaseFee).PaddedBytes(common.HashLength))
}
