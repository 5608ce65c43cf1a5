package chain

import (
	"github.com/valyala/fastjson"

	"github.com/kestrel-perps/kestrel/internal/order"
)

func (r *request) query(q *Query, at order.BlockRef, estimateByNumber bool) {
	switch q.Kind {
	case Call:
		r.method("eth_call").call(q).pin(at.Hash)
	case Estimate:
		if r.method("eth_estimateGas").call(q); estimateByNumber {
			r.text(",").quantity(at.Number)
		} else {
			r.pin(at.Hash)
		}
	case Nonce:
		r.method("eth_getTransactionCount").hex(q.From[:]).pin(at.Hash)
	case Balance:
		r.method("eth_getBalance").hex(q.From[:]).pin(at.Hash)
	case Tip:
		r.method("eth_maxPriorityFeePerGas")
	case Simulate:
		r.series(q.Series, at)
	case SlotPrice:
		r.slotPrice(at)
	default:
		panic("chain: query of no kind")
	}
}

// decode fills in the answer, and returns an error if it is Unknown.
func (a *Answer) decode(q *Query, result *fastjson.Value, refused *refusal) error {
	var d decoder
	switch {
	case refused != nil:
		*a = Answer{Detail: refused.reason()}
		if a.Status, a.Limit = refused.meaning(q); a.Status == Unknown {
			return refused
		}
	case q.Kind == Call:
		*a = Answer{Status: Answered, Data: d.bytes(result)}
	case q.Kind == Simulate:
		*a = Answer{Status: Answered, Runs: d.runs(result, len(q.Series.Calls))}
	default:
		*a = Answer{Status: Answered, Number: d.amount(result)}
	}
	if d.err != nil {
		*a = Answer{Detail: d.err.Error()}
	}
	return d.err
}
