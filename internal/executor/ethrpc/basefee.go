package ethrpc

import (
	"bytes"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/chain/endpoint"
	"github.com/kestrel-perps/kestrel/internal/order"
)

// go-ethereum shows a base fee of zero to a call that names no price, and a condition must not see a price. So a plain call
// proves nothing alone: a condition has a value only if a call that saw the block's base fee gave it, in that very block.
// A simulation runs in a later one, and a probe of what plain calls see may reach another node of a load balancer.

// highPrice is above any base fee, and paidFunds pays for any gas at that price.
const highPrice, paidFunds = 1e15, `"0x100000000000000000000000000000000"`

// proofs is a set of ways to show a condition its block's base fee. Each needs something that some endpoint refuses.
type proofs uint8

const (
	// byOverrides gives address zero the funds to pay the base fee.
	byOverrides proofs = 1 << iota
	// byHeader finds that the block has no base fee.
	byHeader
	// byPayer sends it from an account that has funds.
	byPayer

	everyProof = byOverrides | byHeader | byPayer
)

// feeTrial is one endpoint's answers for one condition. Those that it has not given are Unknown.
type feeTrial struct {
	query *chain.Query
	plain chain.Answer
	// paid had the base fee for its price. blind had a price, and no base fee.
	paid, blind chain.Answer
	// byPayer had a price too, and came from payer.
	byPayer chain.Answer
	payer   common.Address
	// feeless means that the block has no base fee.
	feeless bool
	// asked are the proofs that have had a request of their own.
	asked proofs
}

// verdict returns the condition's value, and the proof that it needs beyond a paid call. It returns false if nothing shows a value.
func (t *feeTrial) verdict() (_ chain.Answer, needs proofs, shown bool) {
	given := func(a *chain.Answer) bool { return a.Status != chain.Unknown }
	likePlain := func(a *chain.Answer) bool { return given(a) && given(&t.plain) && endpoint.Alike(t.query, a, &t.plain) }
	switch {
	case likePlain(&t.paid):
		return t.plain, 0, true
	case t.feeless:
		return t.plain, byHeader, true
	case !given(&t.paid) && likePlain(&t.byPayer): // That is another sender, so it only settles what overrides cannot.
		return t.plain, byPayer, true
	case given(&t.paid) && likePlain(&t.blind): // A price changes nothing, so the base fee did.
		return t.paid, byOverrides, true
	}
	ran := func(a *chain.Answer) bool { return given(a) && a.Limit == 0 }
	return chain.Answer{Detail: endpoint.BaseFeeUnread, Limit: chain.NoMethod, Valueless: ran(&t.paid) && ran(&t.blind)}, everyProof, false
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
